# A local module's `os.chdir` applied twice

**Found by** the independent test of the fixes to imports.

**Symptom.** After a threshold edit, a cell read a file of the same name from the directory above.

**Cause.** The import was repeated in the directory in which its cell ended, and its own change was not undone.

**Fix.** The import is repeated [where it began](chdir-after-import-reran-cell.md), and the restored cells' directory applies again afterwards.

**Test.** `test_import_is_repeated_in_the_directory_where_it_began[inside]` in `tests/notebook/test_repeated_imports.py`.

**The same for `sys.path`.** An entry that the module added appeared twice. A repeated import now drops the occurrences that it adds of an entry which was
already there (`test_repeated_import_adds_its_path_once`). Resetting the whole list was rejected: it would drop a library's vendored packages, and the
path that a module derives from `__file__` in a copy of the project.

**Cost.** A repeated import changes the working directory before and afterwards, and compares two short lists; not measured.
