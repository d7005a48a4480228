# A partner's edit ran on an empty listing whose names the bundle lacked

**Found by** the independent test of the operator's tools.

**Trigger.** A cell used only the names in a directory. A file arrived before the export, the export ran elsewhere, or the bundle was
of 0.2.0.

**Effect.** The partner got 0 for 5, with exit status 0.

**Cause.** A checkpoint has only a listing's digest. The export recovers the names by listing again, and the check for absent inputs
needed one of those names.

**Fix.** An empty listing also fails if the author's was not empty, unless outputs explain that.

**Later.** Work on a directory that has only some of the author's files [fails](partial-listing-without-names.md).

**Test.** `tests/bundle/regressions/listed_names_are_lost_at_export.py`.

**Second attempt.** A cell that lists its own tasks' outputs was refused when an edit left none
(`tests/outputs/regressions/empty_listing_of_task_outputs_is_refused.py`). The bundle now names the listings that select an output. One of 0.2.0 cannot, so that
edit is still refused there.

**Cost.** A bundle names more listings, and under a bundle of 0.2.0 an edit that rightly leaves such a listing empty is refused.
