# The death of an unreaped background program was missed

**Found by** the independent test of notebooks.

**Symptom.** A program that had outlived its shell was killed within the cell. Without an init process that reaps it, the cell was saved with the truncated output.

**Cause.** A pidfd has a status only after the process is reaped. A zombie counted as neither running nor killed.

**Fix.** A zombie's status is read from /proc ([design](../interrupted-work.md)). The end of the work waits up to 2 s for the status of a program that is exiting, and counts it as running after that.

**Test.** `killed_background_program_is_saved.py`.
