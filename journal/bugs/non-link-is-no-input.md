# A path that became a link, or was read through `/proc/self/cwd`, caused no rerun

**Found by.** Leads of the independent tests of tasks and cells.

**Symptom.** `os.readlink` and `Path.resolve` kept their answers after a file or directory became a link to equal content. A
read of `/proc/self/cwd/in` kept the old content.

**Cause.** Only existing links were recorded, and all of `/proc` is ignored.

**Fix.** Both calls record each component that user code asks about. A path below `/proc/self/cwd` is decoded as a relative
one.

**Attempts and alternatives.** `DirEntry.is_symlink` makes no system call, and the state of a listing has
only one bit of type per name.

An attempt made `list_directory` return a third value for a link, which `hash_listing` encoded as `name//`. The expected failure then
passed for a cell and a task. But a task that listed a directory in which it had written saw a link to a file as a directory, because
`directory_streams.py` tests the value for truth. Comparing it with 1 there corrected that case.

The attempt was not kept. It changes the digest of a listing that contains a link, so saved work with such a listing would run again,
whether or not it called `is_symlink`. The other users of the boolean, among them staged outputs and the assumptions of bundles, were
neither converted nor tested.

The method itself is now hooked, and records the link as `os.path.islink` does. No digest changes.

**Test.** `tests/outputs/test_repeated_runs.py`.

**Cost.** One observation per component. The time was not measured.
