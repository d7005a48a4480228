# Applying staged changes early lost files

**Found by** a review of the code, and the independent test of clients.

**Trigger.** A task creates a symbolic link, executes its own file or submits tasks, after it has moved a file, overwritten one or left an
output open.

**Effect.** An error left a moved file at neither path. Later writes to an output on another file system were lost. An overwritten file of
mode 0600 got mode 0644.

**Cause.** `Overlay.materialize_all` deleted every real file first, and then moved or copied the staged ones.

**Fix.** Files are renamed into place with the old permissions, inputs are replaced last, and deletions follow. An attempt with an open
entry that cannot be moved, or whose input has changed, starts again without staging.
A first version restarted every attempt that had replaced an input. It killed tasks that held a `distributed.Lock`, and each lease then had to expire.
It also failed a parent whose nested tasks had appended. Such an attempt now continues, unless an open entry cannot be moved.

**Test.** `test_failure_to_apply_a_move_keeps_its_source` and `test_open_output_on_another_file_system_keeps_later_writes` in
`tests/outputs/test_unstaged_changes.py`, and `tests/outputs/regressions/unstaged_overwrite_resets_mode.py`.

**Cost.** The first part of such a task executes twice. Not measured.
