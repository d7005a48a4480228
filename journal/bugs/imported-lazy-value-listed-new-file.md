# A lazy value of an import listed a new file

**Found by** the review of the known issues.

**Cause.** No listing was compared for an import.

**Fix.** A directory counts as changed if it has an entry that the author's did not, or lacks one that the run used.

**Test.** `test_lazy_value_refuses_another_listing`.

**Cost.** At a partner without the inputs of a listed directory, unsaved blocks of user functions are refused.
