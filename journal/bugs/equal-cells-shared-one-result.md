# Two equal cells shared one sample or directory

**Found by** the independent test of cells.

**Symptom.** In a first run, the second `noise = np.random.normal(...)` or `tempfile.mkdtemp()` was restored from the first.

**Cause.** A cell's key had only its source and its reads.

**Fix.** The key has the number of equal cells above it. A kernel takes that number from the saved notebook, or from the order in which cell ids first
ran.

**Test.** `tests/notebook/test_equal_cells.py`.

**Cost.** A repeated deterministic cell executes once per occurrence. Without cell ids, two adjacent equal cells cannot be told from a cell that runs
again, and still share a result.
