# A local module's `os.chdir` applied twice

**Found by** the independent test of the fixes to imports.

**Symptom.** After a threshold edit, a cell read a file of the same name from the directory above.

**Cause.** The import was repeated in the directory in which its cell ended, and its own change was not undone.

**Fix.** The import is repeated [where it began](chdir-after-import-reran-cell.md), and the restored cells' directory applies again afterwards.

**Test.** `test_import_is_repeated_in_the_directory_where_it_began[inside]` in `tests/notebook/test_repeated_imports.py`.

**Still open.** An entry that the module appends to `sys.path` appears twice (`test_repeated_import_adds_its_path_once`).

**Cost.** A repeated import changes the working directory before and afterwards; not measured.

**Attempts.** None is recorded for what remains open.
