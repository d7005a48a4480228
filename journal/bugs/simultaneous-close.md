# Another process's bytes were saved as a cell's when both closed the file at once

**Found by** the promise check's `own-write` rule. The independent test of the cluster under faults made it repeatable.

**How it showed.** Another process overwrote a cell's open file and closed it within 25 µs of the cell. In a later run alone, 28 of 50 such
cells printed the foreign bytes.

**Cause.** inotify merges equal consecutive unread events, so the two closes looked like the cell's own.

**Fix.** Opens are counted while the cell has the file open. If fewer closes follow, and a write lease shows that no process has the file
open, two closes were merged and the cell is not saved. Without the lease, `tail -f` on a cell's log would look the same. A second watch on the
file itself puts another event between any two opens or closes. The script then found no foreign bytes in two runs of 400 races.
[Earlier attempts](../shared-output-paths.md#merged-events) used opens and writes only as separators, which fails when both writes precede both closes.

**Not fixed.** A writer is missed if its open merges with the cell's too, which mainly affects a new file before its own watch exists, or if a
third process keeps the file open. A program on [another machine](../shared-output-paths.md#cells-on-two-machines) is missed while the file is open.

**Test.** `tests/outputs/test_close_watch.py`. Between two cells, both merges are now covered by [writer locks](../shared-output-paths.md#writer-locks).

**Cost.** Two more system calls for each file that a cell writes, and two events for each read in its directory. Not measured.
