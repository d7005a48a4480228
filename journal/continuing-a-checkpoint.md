# Continuing from a checkpoint that no longer matches

## Problem

A partner with pandas 3.1.1 instead of 3.1.2 reran every cell, with no warning and no way to refuse. `--from-cell` takes the earlier
cells unchecked, and must not make a later plain run stale.

## Options for the cells that follow

| Option | Result |
| --- | --- |
| Publish them as usual | They depend on digests, which looks sufficient. But a lazy variable keeps its digest while its blocks come from another version of numpy, or from files that have changed. |
| Do not publish them | Every further edit executes all of them again. |
| Make them depend on a setting that identifies the adopted cells | Built. Further edits reuse them, and a plain run never does. A continued run can still restore the cells of a plain one. |

## Details

- A continued run becomes the notebook's last checkpoint, and if its edit failed it lacks the blocks that the author's later cells
  saved. The checkpoint therefore names the one that it came from, and the next `--from-cell` uses that.
- A replay needs its cell's inputs, which a partner rarely has. A replay for a mere doubt is skipped with a notice. One for an object
  or a seen change fails, and names the cell.
- The sources of a file behind `if not os.path.exists(...)` were first kept in the record of the execution that skips the write.
  That record is restored after the file has been deleted and written again, and then described the wrong file. They are now in
  the checkpoint.
