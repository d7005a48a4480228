# Going back failed after a directory became a link

**Found by** the independent test of going back.

**Symptom.** A cell renamed `data` and left a link in its place. The run then refused to go back.

**Cause.** The paths below the link led to other files, so the rollback omitted the tree.

**Fix.** Those paths count as absent if the link is the run's own. The link is removed first, and the files are moved back.

**Test.** `test_directory_that_became_a_link_keeps_its_files` in `tests/notebook/test_file_rollback.py`.

**Cost.** None known.
