# A partner without the inputs could run a notebook only once

**Found by.** The independent test of clients.

**Symptom.** A cell read an input, and created its output directory behind `os.path.exists`, or called Dask's
`to_parquet(overwrite=True)`. The partner's first run restored it, and every later one failed for the absent input.
The guard worked in 0.2.0.

**Cause.** The saved cell depends on the absence of its output, which the first run restores.

**Fix.** Under an import, a cell that lacks an input file stays valid if its only changes are such absences, all its outputs
are as it left them, and those paths hold nothing else (`notebook/restored_outputs.py`). Restoring it then changes no content.

**Still open.** The second run fails if a later cell writes into the same directory, or changes the cell's outputs. The record
does not show what the cell does with an existing directory. If it clears it, accepting other entries would keep the files of
an earlier threshold for a later listing, which is a wrong answer instead of an error.

**Test.** `tests/bundle/test_restored_outputs.py`, with an expected failure for the open case.

**Cost.** Such a cell shows the author's output each time, even if it has a branch for an existing directory.

**Later.** A [plain guard](../plain-directory-guards.md) is no input, so only other tests of the directory remain open.
