# A kernel never repeated a commit that failed during an outage

**Found by** an independent test of Jupyter under faults.

**Symptom.** After an outage of more than 120 s, the notebook's name kept the values from before the last cell, with no message.

**Cause.** Nothing started a failed commit again, and shutdown suppressed its error.

**Fix.** The kernel repeats it every 2 s and at shutdown, unless a later run has the name. A last failure goes to the kernel's log.

**Test.** `test_commit_that_failed_in_an_outage_is_repeated` in `tests/notebook/test_kernel_checkpoints.py`.

**Cost.** A kernel keeps trying to commit during an outage, and tries once more at shutdown; the delay was not measured.
