# A rename that failed between file systems destroyed a kept input

**Found by** the independent test of the fixes for users' files and races.

**How it showed.** After `shutil.move` from another file system, the "previous content" of an input was its new content. Moving a tree with a link made the cell volatile in every run. Both were regressions.

**Cause.** A call is recorded before it runs. The destination was kept by a hard link and logged as written, the rename failed with `EXDEV`, and the copy then wrote through that link.

**Fix.** A logged move counts only for the inode that was moved. Before any change in place, the kept links to that inode are replaced, whatever their names. A link that is still at its source has not moved.

**Test.** `test_stopped_run_keeps_an_input_that_it_updated_moved_or_touched`, and `tests/outputs/regressions/move_across_file_systems_is_volatile.py`.
