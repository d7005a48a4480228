# Inputs that are replaced during a run

## Problem

In one history of 259 runs by 8 users, a checkpoint loaded with other values than its run had reported. It was made while `gc` raced an
export, and input files were being replaced. The history was not kept, so its cause can only be inferred.

## What was tried

| Attempt | Result |
| --- | --- |
| `tests/promises/replaced_inputs.py`: 6 users, four kinds of notebook, 4 versions of 6 files, `gc --keep-unused 0s` and exports in loops, 240 s on a shared machine. Every checkpoint was loaded twice, the second time with a store node down. | 533 runs, no violation. 9 runs had a file replaced while they held it open. |
| Reading `CheckpointInputs._versions` | If two cells had observed different versions of a file, the later one counted as recorded. |
| 16 scripted schedules: netCDF and Zarr, with the replacement before, inside or after the cells that open, compute and read again | 4 printed 4.0 in the run and gave 8.0 from `load_checkpoint`. |

The first guess was `gc`, and the second a race of two equal cells. Neither was involved. The load test missed the fault because it loads
checkpoints at the end, when most files have changed again and a lazy value rightly raises an error.

A further schedule failed in another way. A cell has no observation of a file that changed while it ran, so a Zarr chunk counted as never
read, and was accepted because it was older than the commit.

The next `recell run` was right in all 8 netCDF schedules, so the fault was confined to lazy values from `load_checkpoint` and `--from-cell`.

## Rule

A file that the run saw in two versions, without changing it itself, has no recorded version. A lazy value that needs it raises
InputChangedError, even if one of the versions is on disk.

Binding each variable to the versions of its own cell would refuse less, but a variable that derives from an earlier one has no single cell.
An update in place has no effect record, so a cell with such a volatile reason explains any change. That leaves one gap: a foreign
change between two reads that also have the notebook's own update in place between them.

The rule adds no work to a run. The load test stays, because no other test replaces inputs under concurrent edits.

## Links

An independent test found that the rule refused two values which 0.3.0 had loaded rightly. The notebook had read a file through a symbolic link, and then rewritten
the target or redirected the link. Its effect names another path than its two readings, so the change looked foreign. A link that the notebook creates now explains
a change of the paths below it, and so does content that the notebook wrote to the resolved path.

A second test replaced the target, or redirected the link, after runs that had done either. `load_checkpoint` refused the value in all four cases. From reading the
code, a foreign change between two reads still passes if the notebook also created that link between them, as it does for an update in place.
