# `sweep` printed totals that mixed several variants

**Found by** the independent tests of notebooks and of a scientist's use.

**How it showed.** Variants that emptied and filled one directory, shared a scratch file that one of them removed, or used one in `RECELL_IGNORE_PATHS` ran at once.
The wrong totals were listed as complete. In the last case they were saved too.

**Cause.** Only equal written paths counted as conflicts. Removed trees, reads, listings, failed cells and ignored paths did not.

**Fix.** A path conflicts if a variant uses it and another variant's run can change it. One saved cell that all its users restore does not count, but two do,
since each restore passes through the first version. After a failure, the failed and the writing variants run again alone. While `RECELL_IGNORE_PATHS`
is set, all run one at a time.

Recording the ignored paths was rejected by reasoning. A collision of later variants would be known only after their results were saved, so each write there would have
to make the work volatile, in tasks too.

**Tests.** `tests/notebook/test_provenance.py`, and `tests/notebook/regressions/sweep_variants_*.py`.

**Cost.** A sweep under `RECELL_IGNORE_PATHS` loses the concurrency of its cells. Shared cells still execute once, and tasks still run in parallel.

**An independent test of the fix** found a scratch file in `TMPDIR`, which is no effect, and directories that are links to one place. Paths are now compared physically, and the variants run again if
one of them met another process's change. It also found that one regression script had become serial, and so tested nothing.
