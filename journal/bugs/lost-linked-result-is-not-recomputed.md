# Partly open: a script never recomputed a lost result that a task returned as a Ref or a File

**Found by** the independent test of the core.

**Symptom.** After the only copy was corrupted, every run raised ContentMissingError.

**Cause.** `Lineage.recover_results` knows only the producers of a call's own result. A restored Ref or File does not know the call that returned it.

**Fix.** Before it raises, the session flags those of its live calls and its latest 10,000 calls whose results lack a blob, nested ones
included. The next run executes them. A flagged entry no longer hides the new result if that has another variant.

**Still open.** The run that finds the loss fails. Recomputing at once would keep every call's arguments in memory.

**Test.** `test_next_run_recomputes_a_lost_linked_result`. `tests/known_bugs/scripts/execution/lost_linked_result_is_never_recomputed.py` is expected to fail on its first run, also with `--file`.

**Cost.** A session holds the fingerprints and result references of 10,000 calls.
