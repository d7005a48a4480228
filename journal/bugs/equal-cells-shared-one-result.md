# Two equal cells shared one sample or directory

**Found by** the independent test of cells.

**Symptom.** In a first run, the second `noise = np.random.normal(...)` or `tempfile.mkdtemp()` was restored from the first.

**Cause.** A cell's key had only its source and its reads.

**Fix.** The key has the number of other equal cells whose reads hold in the present state. A first fix counted all equal cells above it, so that
editing or inserting one executed the others, although they read other values.

**Test.** `tests/notebook/test_equal_cells.py`.

**Cost.** A deterministic cell that is repeated in the same state executes once per occurrence. In an interactive front end without cell ids, an immediate repetition counts as the same cell.
