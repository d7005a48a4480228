# An import restored the results of a removed one

**Found by** the independent check of request histories.

**Symptom.** A user invalidated and recomputed an imported cell, and deleted the notebook. After `gc`, a new import of the bundle restored
that user's values instead of the author's.

**Cause.** `gc` removes an import's record at once, but keeps its entries for the retention period. The namespace then looked unused.

**Fix.** A new namespace ends with a random nonce. The notebook's metadata omits it, so the notebook still works after a repeated import.

**Test.** `test_import_does_not_inherit_the_results_of_a_removed_one`.

**Cost.** One more catalog request when a notebook of an import starts. That notebook needs an import under the same name.
