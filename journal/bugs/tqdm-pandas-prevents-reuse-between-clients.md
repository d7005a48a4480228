# Open: `tqdm.pandas()` prevents reuse between Jupyter and `recell run`

**Found by** the independent tests.

**Symptom.** Each client executes the other's pandas cells after an edit. No answer is wrong.

**Cause.** `tqdm.auto` selects another class in each client.

**Why it is open.** No fix was attempted. The two classes do patch pandas differently, and `progress_apply` displays other output in each client. A
lineage covers a whole library, and no record shows which of its attributes a cell used. Ignoring the difference would also ignore a patch that
changes values.

**Test.** `tests/known_bugs/scripts/notebook/tqdm_pandas_prevents_reuse_between_clients.py`, expected to fail.

**Cost.** There is no fix.
