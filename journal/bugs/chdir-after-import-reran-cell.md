# `os.chdir` after an import made its cell execute after every edit

**Found by** the independent test of the fixes to imports.

**Symptom.** A cell with `import settings; os.chdir('data')` was never restored if the module used `Path.cwd()`.

**Cause.** The fix of [repeated-import-used-later-directory](repeated-import-used-later-directory.md) preferred the cell's final directory, where the import gave other data.

**Fix.** An import's record says whether it began before the cell's first `os.chdir`. If so, it is repeated in the initial directory.

**Test.** `test_import_is_repeated_in_the_directory_where_it_began[after]` in `tests/notebook/test_repeated_imports.py`.

**Cost.** Cell records have the new optional field `Import.precedes_chdir`. Older records still prefer the final directory.
