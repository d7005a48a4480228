# A sample of an open file saved zeros

**Found by** the check of answers in a burst of 150 edits on 400 workers, once in about 2,200 edits.

**Symptom.** The checkpoint had the right `hot_days`, but `hot_days.npy`, which the next cell wrote with `np.save`, began with 496 zeros. The cell was saved with that file, and later runs restored it.

**Cause.** 496 values and the header are one page. MooseFS has times in whole seconds, so the close watch hashes a sample of a file to tell its versions apart. It did so for every event, also
for the file's creation, while the cell was writing. With MooseFS 3.0.117, a read that races a write can leave the page as it was read in the machine's cache. Release 2bb6ceb4 has the same code.

I first suspected the scheduling change that was being timed, and then the file system alone. Plain `np.save` on 40 loaded machines, with one call from another thread during the write:

| That call | Files | With 496 zeros |
| --- | --- | --- |
| None | About 70,000 | 0 |
| `stat`; an open for reading; an open for writing | Over 7,000 each | 0 |
| `read` | 5,846 | 31 |

The files that I examined were right after their cache was dropped. So the chunk servers had the right bytes, and recell's own read made the wrong ones that it saved.

**Fix.** A file that the cell has open is not sampled. Until its last close, only its inode is needed.

**Test.** `test_file_is_not_read_while_the_cell_has_it_open` in `tests/outputs/test_close_watch.py`. It shows the read, not the zeros, which need MooseFS and a race.
The fix was not confirmed by counting zeros: the independent test of it saw none on one machine, also without the fix, and the bug is too rare in edits.

**Open.** That test logged two reads that remain: the save of a file that a thread still writes when its cell ends, and the sample of a file that is renamed while open and then opened again.
