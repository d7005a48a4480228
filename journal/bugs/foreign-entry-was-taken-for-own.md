# Work that met another run's files in its cleared directory was saved

**Found by** the independent test of notebooks.

**How it showed.** Two runs with different parameters emptied and filled one directory, or pointed one link at their inputs. The mixed result was
restored in every later run.

**Cause.** Whatever is in a cleared tree, and a link that the work made, are no inputs. Only regular files that a cell had opened for writing were watched.

**Fix.** `tracing/outputs/foreign_entries.py` checks each such path when the work meets it: a link must have its target, and any other entry must be the work's
own. The client subtracts what the cell's tasks published, once they have all finished. Doing so when the cell returns would flag a publication in progress.
Walking each cleared tree at the end was rejected by reasoning: it costs a listing of every Zarr store, and an entry that the work never met cannot change its result.

**The same mistake elsewhere.** A path that the work had removed, and a cell's second listing of a directory, of which only the first was recorded.
A task's second listing is still not compared, since its siblings publish into its directories.

**Test.** `tests/outputs/test_foreign_entries.py`.

**Cost.** One `lstat` for each use of a removed path or of a new one in a cleared tree, and one more listing for each repeated one. Not timed.

**A second gap,** which an independent test found too: the files of a cell's tasks were accepted by name. A listing that lacked them, or a read of other bytes in a cleared tree, was saved.
The cell's last listing of each directory, and the digest of each such read, are now compared with what was published. That hashes the files that a cell reads from its tasks in a cleared tree.
Repeated listings were 45 to 50% slower in one sample. A directory whose signature has not changed is no longer listed again; that was not timed.

That comparison caused a regression, which the next independent test found: a cell that edited its task's file and then read it ran every time. A read after the
cell's own write is no longer compared (`tests/outputs/regressions/edit_of_task_output_reruns_cell.py`).
