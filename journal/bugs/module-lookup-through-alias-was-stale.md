# A cell that read a module through an alias of `sys.modules` was stale

**Found by** the independent test of the operator's tools.

**Symptom.** With `from sys import modules` in an earlier cell, or with `pydoc.locate`, a cell that read a local module was restored after an edit of
that module.

**Cause.** Only the cell's own code and the notebook's functions were searched for `sys.modules`. `pydoc.safeimport` returns a loaded module without a
tracked import.

**Fix.** A variable that holds `sys.modules` carries the marker that a function with such a lookup has. `pydoc.safeimport` is observed like
`importlib.import_module`.

**Test.** `test_indirect_lookup_depends_on_the_module` in `tests/notebook/test_repeated_imports.py`.

**Cost.** A reader of such a variable depends on all of the notebook's modules.
