# A lost or outdated entry was not recomputed if its key had a newer variant

**Found by** the independent test of the core.

**Symptom.** After an input was changed and reverted, invalidating a nested task made every run of its parent fail. If the older
result was lost instead, the run resubmitted its call forever.

**Cause.** The client stopped at the first entry whose inputs held, and did not reject the later ones. The queue then answered
from the index.

**Fix.** The call rejects the later variants too.

**Test.** `tests/bundle/regressions/outdated_archived_parent_fails_every_run.py` and `tests/bundle/regressions/lost_archived_result_hangs_run.py`.

**Cost.** The task executes again, and its call names more rejected variants.
