# A run's own write left the stamp of a shared file

**Found by** random edits and input changes on the simulated network mounts, compared with plain Python.

**Symptom.** A cell was restored although an earlier cell of the same run had just rewritten its input.

| Case | Cause | Fix |
| --- | --- | --- |
| The writer used another hard link of the file | The end of a cell discarded the writes whose link counts were not examined yet. The existing test read the file again in the writing cell, which examined them. | They are examined first. |
| The writer was restored, on a mount whose times show late | Only traced writes made later checks wait for the times. | Publishing over an existing file does too. Equal files and new ones cost nothing. |

The second case ran only on the simulated MooseFS, which also hides a new inode. A real one probably needs an overwrite in place, as of a colleague's file.

**Tests.** `test_cell_is_not_restored_after_an_earlier_one_writes_to_a_hard_link` and `test_restored_write_whose_times_reach_the_server_late_is_noticed`.

**Open case.** A task's file is published by a rename, so other hard links keep the old content. Overwriting in place whenever a file has several links
would also change the run's own backups of inputs, which are hard links.
