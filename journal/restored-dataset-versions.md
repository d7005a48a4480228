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

A cell that reads such an array, and also opens the new file itself, is treated alike. The failed cell's own output and files stay, as after any error.

## Closed datasets

At first, a derived array did not show that its dataset had been closed later. That was taken for a rare cost. An independent test ran
32 small xarray notebooks through threshold edits, with 0.3.0 and with the digest check. 26 behaved alike, among them touched, copied
and linked inputs, 135 files, Zarr, task results and reopened intermediates. The other six all closed a chunked dataset and then rewrote its
file, which is the only order that HDF5's lock allows. Each edit executed the opening cell and one more again, and printed its output twice.

| Option | Result |
| --- | --- |
| Exempt a variable that has lost its file marks | Reasoned only. `data = data * 2` loses them too, and keeps the file open. |
| Exempt a file that was rewritten in place | Reasoned only. Records do not say that, and it misses a removal before the write. |
| **Record which variables a cell closed** | Chosen: `CellRecord.closed_datasets` |

The running cell may have read a dataset before it closed it, so its close counts only if the file changed afterwards. Closing another
dataset that the cell opened itself does not count. A record of 0.3.0 has no such field, so its cells execute once more.

A second independent test compared four notebooks with plain Python. Two printed the sum of the replacing file, 30 instead of 3, as 0.3.0 does:

- One cell closed a dataset, replaced its file through `mv`, and read a second dataset of that file. Closes are recorded by path, so both counted as closed.
  The running cell's close now counts only if one of the variables that it read has the file open. The price, by reasoning: a cell that closes
  two datasets of one file, rewrites it and reads it in tasks goes back again.
- A closed dataset was read again, which reopens its file in plain Python, and the file was replaced afterwards.
  A close is now ignored once a later cell has used the dataset and read the opened version. That was first dropped, because close, read, close, replace
  then failed with `DatasetVersionError`. The expectation was wrong: xarray ignores a second `close`, so plain Python keeps the old file there too, and prints 3.
- The same happened to an array that a `with open_dataset(...)` block made, since its graph marks no file: 60 instead of 6. A mark for closed managers did not help, because graphs are encoded apart from variables.
  For each input of that cell, the first version that a later cell read through the array now counts as the opened one.
