# An edit of a module on a temporary search path was missed

**Found by** an independent test of release 2bb6ceb4.

**Trigger.** A cell imports `wet/config.py` under `%run`, between two `%cd`, or with an entry of `sys.path` that it removes again.

**Effect.** The cell was restored after an edit of that file if an equal `config.py` lay beside the notebook, and otherwise executed in every run.

**Cause.** The read named the module and the cell's final search path, which led to another file.

**Fix.** The read has the search path at the time of the load, and the cell verifies that it leads to the loaded file. Later cells that import the name depend on the digest that the loading cell published. See [the design](../import-records.md).

**Test.** `tests/reruns/regressions/module_from_temporary_search_path_is_stale.py` and `tests/reruns/test_module_identity.py`.
