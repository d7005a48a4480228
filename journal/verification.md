# Verifying a checkpoint

Every rule for reuse has a remainder that it cannot see. `recell verify` has to find a stale result without trusting those
rules, on a notebook that took hours, and without touching the files that are about to be published.

## Keeping files private

Only the chosen option was built. The others were rejected by argument.

| Option | Outcome |
| --- | --- |
| The staging that tasks and replays use | It lasts for one observation, lets appends reach the real file, and applies everything when it meets a symbolic link or a nested task. |
| Write for real, then undo | Colleagues see the intermediate files, and a killed verification leaves them. |
| A copy of the notebook's directory | Misses absolute paths, and copies terabytes. |
| overlayfs in a user namespace | Depends on a privilege that many sites turn off, and workers would not see it. |
| A copy-on-write subclass of the staging overlay (chosen) | Works wherever the tracer does, and ordinary work pays one attribute test per system call. |

The notebook's sandbox lasts for its process, also between cells, where finalizers run. Each task has its own, and starts
from the notebook's private files through the store. Sending all of them to every task is quadratic after
`to_zarr(mode="w")`, so a task gets those that its saved execution used, and all only if it then differs. A saved file is
put back by dropping the private entry and checking the real file's digest, so outputs that are in place are not downloaded.

Tasks that append to one file each get a copy. The first to finish is accepted, and the others are repeated one at a time.

## Explaining a difference

The first plan excused a cell that drew unseeded numbers or read the clock. A printed timing would then hide a stale
variable. Instead an item is explained if two fresh executions disagree on it. Two gaps remained:

- A date or a rounded duration is the same in both. The repetition therefore shifts the clock for the user's code.
- A coin flip repeats half of the time. A cell with unseeded draws gets eight repetitions, which leaves a false alarm
  probability of 0.2% for a coin and at most 4.3% for a two-valued item (arithmetic).

The repetition is a new process. Repeating one cell in place would have needed a rollback of variables, libraries and the
sandbox. The cost is that the earlier cells execute twice, though without their tasks.

## An item that varies is inconclusive

At first an item that varied counted as explained, and `verify` exited with 0. `[random(), stale_factor]` therefore passed.

| Option | Outcome |
| --- | --- |
| Compare the elements of small numeric arrays (0.3.0) | Found the stale element of arrays up to 1 MB in cells with unseeded draws. Lists, task results, files, larger arrays and clock readings still passed. It needed a second heuristic for draws that repeat by chance. |
| Extend that to every container and file format | Rejected by argument: `noise + stale_factor` is one number, so no decomposition finds every stale part. |
| A third outcome (chosen) | Any varying item other than text gives status 3, until the user accepts it by name. It replaced about 110 lines. |

Text is exempt because nearly every notebook prints a duration, and text is already compared by word. There are two costs. A timer
variable or a stamped dataset needs `--accept`. A small array with one stale and one random element is now inconclusive instead of stale,
and passes if the user accepts it without looking.

## Measurements

The heatwave example with 240 files, on the embedded cluster of a 32-core machine at a load of 22, one run each: the first
run takes 4.0 s, and the verification 5.9 s, with 64 of 504 tasks and no difference. The floor is the cells' own time plus
the sample's. With 8,000 files, at a load of 42, the run takes 11 s and the verification 5.5 s, with 240 of 16,800 tasks.

## Wrong guesses

- The first version passed a notebook whose sampled tasks had all failed. No cell asked for their results, and a variable
  of failed Refs has no content, so it was skipped. Failed tasks and lost content are now differences.
- A dataset that one cell opens from Zarr and also computes on has a digest that depends on the store's modification
  time. It counts as explained if the notebook wrote the store, and is a false alarm if the store was copied or touched.
