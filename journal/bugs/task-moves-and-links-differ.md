# A task's moves and hard links differed from plain calls

**Found by.** The differential runs against plain Python.

**Symptom.** A reused move gave its file the mode of the first run. A hard link to an input was published as a copy. A reused write created a
parent directory whose absence would have failed the call.

**Cause.** A result records only the content and mode of each output.

**Fix.** The mode of a moved entry is an input. A hard link to a file that the task did not write is an unstaged change, as a symbolic link is.
The missing parent is [still open](reused-write-created-its-parent.md).

**Test.** `test_moved_file_keeps_its_present_mode` and `test_hard_link_to_an_input_shares_its_inode` in `tests/outputs/test_unstaged_changes.py`.

**Cost.** A task that links an input outside `TMPDIR` runs every time, and on the private worker under a service account.

**Open case.** The rerun of a task that links an input: `tests/known_bugs/scripts/reruns/edit_reruns_unaffected_cell.py --hard-link`, which is expected to fail.

**Attempts.** None is recorded for what remains open.
