# A restored cell's import searched a later cell's directories

**Found by** the independent test of the clients.

**Symptom.** After `import helpers` and `os.chdir('data')`, a threshold edit ended with ModuleNotFoundError. If that directory, or a later entry of
`sys.path`, had a module of the same name, `--from-cell` used it.

**Cause.** The imports of restored cells were repeated under the working directory and `sys.path` of the last restored cell.

**Fix.** Each local module is imported under the settings from the end or the start of its own cell, whichever finds the recorded source. If that
directory no longer exists, the present one stays.

**Test.** `test_import_uses_the_paths_of_its_cell` in `tests/notebook/test_repeated_imports.py`.

**Cost.** Up to three further searches for each module that is not loaded yet. They were not timed.
