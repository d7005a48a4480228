# Any new file beside the notebook executed a cell that used joblib

**Found by** the independent test of the clients.

**Symptom.** A later cell wrote a CSV file for each threshold, so every threshold edit executed the expensive cell with `joblib.Parallel`.

**Cause.** The import system of joblib's processes lists their working directory, and all names in that listing were an input.

**Fix.** In a pool's process, that one listing counts only names without a dot or with the suffix of a module. Other processes and directories keep
the full listing, because a search is recognized by system calls that user code can make too.

**Test.** `tests/notebook/test_pool_module_search.py`.

**Cost.** None is known. A new directory or module beside the notebook still executes the cell.

**Still open.** With scikit-learn, `importlib.metadata` lists the directory too, and system calls do not distinguish that from a listing by user code
(`tests/known_bugs/scripts/reruns/new_file_reruns_sklearn_cell.py`). Narrowing every listing of that directory in a pool's process would restore
a stale result for a parallel function that globs `*.csv`, so it was not tried.
