# A restored dataset reads only the version that was opened

## The problem

An open netCDF file stays readable after its path is replaced. A restored dataset opens the path. Hooks opened the file before Python's own
removals and renames, but a program, a task, native code or a restored cell gives no notice. The dataset then read the new file: an unchanged notebook
printed 12 in its second run, and 6 in its first.

## Options

| Option | Result |
| --- | --- |
| More hooks | No path is known before a program or a task runs. |
| The binding of `load_checkpoint` | Rejected on reading the code. A bound graph is not packed like a notebook's own, which would slow every edit. |
| The digest in each packed layer | Rejected on reading the code. Layers omit file states by design, and results of 0.3.0 would not be reused. |
| Compare the cell's reads with the opening cell's digests, and delete the hooks for layers | Built, in `b9aca5e3`. It is about 110 lines shorter. But a notebook that rewrites its file and then reads the dataset failed, after replacing its input, where the hooks gave the right answer. |
| **The comparison, and the hooks** | Chosen |

`dataset_versions.py` runs when a cell has stopped, because only then are the reads of its tasks known. It follows each variable that the cell read back through
its lazy inputs to an unclosed dataset. If any of those variables was restored and the cell read another version, they execute.
The run [goes back](going-back.md) if the file is an earlier cell's output, and otherwise stops.

The check took 2.1 to 3.7 ms in three edits of 2.9 to 3.1 s, over 300 files, on a shared machine.

One case gets the right answer instead. A cell that replaces such a file, which no earlier cell wrote, is volatile, so it executes and the hooks apply.
That costs no reuse, because the notebook has changed its own input.

## Wrong guesses

- Executing the opening cell was not enough. A derived variable was restored again, from its own packed layers.
- Executing all of them was not enough either. Their saved records won against the new ones, and the saved values were loaded. They are now discarded first.

## Costs

A derived array does not record that its dataset was closed later. Plain Python then reads the new file, and recell has the cells execute first.
A cell that reads such an array, and also opens the new file itself, is treated alike. The failed cell's own output and files stay, as after any error.
