# A restored `sys.path` entry lost its position

**Found by** the independent test of cells.

**Trigger.** `sys.path.insert(1, directory)`, or an entry whose name contains `site-packages`, and an edit of a later cell.

**Effect.** Another module of the same name was imported.

**Cause.** Entries were saved only as before or after all others, and those with that name were taken for a library's.

**Fix.** Each entry is saved with its index among the others. Only those below this environment's library directories are left out.

**Test.** The `module_path_entry_*` cases in `tests/reruns/cases/settings.toml`.

**Cost.** The saved setting has an index for each entry, and includes entries that it used to omit.
