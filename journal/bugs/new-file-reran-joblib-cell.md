# Any new file beside the notebook executed a cell that used joblib

**Found by** the independent test of the clients.

**Symptom.** A later cell wrote a CSV file for each threshold, so every threshold edit executed the expensive cell with `joblib.Parallel`.

**Cause.** The import system of joblib's processes lists their working directory, and all names in that listing were an input.

**Fix.** In a pool's process, that one listing counts only names without a dot or with the suffix of a module. Other processes and directories keep
the full listing, because a search is recognized by system calls that user code can make too.

**Test.** `tests/notebook/test_pool_module_search.py`.

**Cost.** None is known. A new directory or module beside the notebook still executes the cell.

**scikit-learn.** There `importlib.metadata` lists the directory too, with the system calls of a listing by user code, and so does the import system whenever
the directory has changed. Narrowing every listing in a pool's process would restore a stale result for a parallel function that globs `*.csv`.
The evidence has to come from inside the process. Each process of multiprocessing or loky first unpickles a dictionary from its parent, which now carries
`hooks/pool_process.py`. That makes the two callers open a marker path before their listing. An audit hook was not built: it could not tell when the listing ends,
so an `os.scandir` that was opened earlier could pass for it. The rerun had cost 5.3 s for the smallest `cross_val_score`.

**Still open.** A process that is still starting has no hooks. If the directory changes then, as when another process creates `__pycache__`, all names count.
That happened in 3 of 4 first runs of a test with two processes and a local module, and in none of 9 once `__pycache__` existed.
