# Open: a script never recomputes a lost result that a task returned as a Ref or a File

**Found by** the independent test of the core.

**Symptom.** After the only copy was corrupted, every run raised ContentMissingError.

**Cause.** `Lineage.recover_results` knows only the producers of a call's own result. A restored Ref or File does not know the call that returned it.

**Fix.** None was attempted. Keeping that call's batch alive would also keep its arguments in memory.

**Test.** `history/lost_linked_result_is_never_recomputed.py`, expected to fail.

**Cost.** There is no fix yet.
