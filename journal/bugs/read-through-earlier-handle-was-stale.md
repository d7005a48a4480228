# A cell that read through an earlier cell's handle missed an update of the file

**Found by** the independent test of cells.

**Trigger.** One cell opens a file, a netCDF dataset, a memory map or a read-only database. The next updates the file, and a third reads through the
handle.

**Effect.** After an edit of the update, the reader was restored. A restored update had a new inode, so an executing reader saw the old content.

**Cause.** The file was an input only of the opening cell.

**Fix.** `notebook/read_handles.py` follows the descriptors that cells and replays leave open. The file is an input of each cell that reads a variable
that may hold one. A cell executes if its restoration would change such a file.

**Test.** `tests/notebook/test_read_handles.py`.

**Cost.** A variable that holds an open file gets a new digest, so its readers run once more.
