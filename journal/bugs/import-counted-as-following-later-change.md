# An import counted as following a change that came after it

**Found by** the independent test of a scientist's workflow.

**Trigger.** A partner edited the threshold of a notebook that had searched an intake-esm catalog. The run went back to
the catalog's cell, and failed on the absent catalog.

**Cause.** `open_esm_datastore` imports intake_esm, which patches `pathlib` through fastcore, and then fills a registry
of intake_esm. Imports were classified at the end of the statement, so this one seemed to follow that change. It could
then be restored only by replaying its cell, before any other cell.

**Fix.** An import that patches a library is compared with the changes that were committed before it.

**Test.** `tests/bundle/regressions/partner_edit_fails_after_intake_catalog.py`.

**Cost.** No more reruns are known: the fix removes a replay, and its comparison was not measured.
