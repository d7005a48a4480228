# A removed store node added a deleted notebook

**Found by** the independent test of the cluster fixes.

**Symptom.** A store node was removed with `drain --force` after a restore, and booted later. A notebook that had been deleted and
collected meanwhile returned, and every `gc` failed.

**Cause.** The node merged its backup because that was newer than the restored file, although the recovery had ended.

**Fix.** A node merges only while the placement map is being restored, or if it is a member.

**Test.** `tests/cluster/regressions/removed_store_adds_deleted_notebook.py`.

**Cost.** A commit that only the removed node had does not return, like the other data that `--force` gives up. The node still adds the
revocations in its backup, and keeps that file.
