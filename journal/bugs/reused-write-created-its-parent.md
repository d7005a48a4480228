# A reused write created its missing directory

**Found by** the differential runs against plain Python.

**Symptom.** After `rm -r results`, work that writes `results/mean.txt` succeeded, where the call fails.

**Cause.** The publisher created every parent.

**Fix.** `find_missing_parent` rejects the saved cell, task or Dask summary unless its effects create the directory. The entry stays, and is reused once the directory exists. An import still creates it, so a partner keeps the results.

**Test.** `tests/outputs/test_reused_attributes.py` and `tests/bundle/test_output_attributes.py`.

**Cost.** One `stat` per output directory. A project's copy without the directory fails, as in plain Python.

**Left.** A reused `mkdir` creates its parents, because its system calls equal those of `parents=True`.
