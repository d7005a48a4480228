# A file that a library read at import was no input of its tasks

**Found by** the review of the manual's limits.

**Symptom.** After an edit of the library's file in `~/.config`, its tasks were reused, and new ones had the old setting.

**Cause.** The fork server imports libraries once, outside any observation.

**Fix.** It records the files below `~/.*` and the XDG directories that a package opens or probes at import. They are inputs of the tasks that use the package, if the client has the worker's HOME. A change replaces the fork server. Dask, fsspec and matplotlib are exempt, because tasks adopt the client's configuration. Reads by compiled code are not seen.

**Test.** `test_file_that_a_library_reads_at_import_is_an_input` in `tests/execution/test_preloaded_libraries.py`.

**Cost.** Those files are hashed before each batch and after each task.

**Listings.** A directory that the import lists, or finds absent as Zarr does, is an input by its names. It is recorded relative to the home directory:
Zarr joins the path itself, so a colleague would otherwise check the author's directory. The test is `test_directory_that_a_library_lists_at_import_is_an_input`.
