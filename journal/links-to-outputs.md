# Symbolic links on the way to an output

## Problem

An output is saved under the path that the work used. That is right only while the path means the same for the whole work, and while no
other path of the work leads to the same entry. Links to directories break both
([one](bugs/output-followed-retargeted-link.md), [two](bugs/link-to-own-output-was-no-input.md)).

## Options

| Option | Result |
| --- | --- |
| Always save physical paths, with every link as an input | Reasoned only. Colleagues whose `out` points to `/scratch/$USER` would share no result that writes a file. |
| Make work volatile if its paths meet | Reasoned only. It is not enough: a task's staged files are published from its effects even if it is volatile, and `rmtree("run1")` beside a write to `current/x` would delete the new file. |
| Rename only the outputs that are involved | Reasoned only. A cleared tree and the files below it must keep one spelling, so the involved set grows. |
| Record the links of an output whose name equals an input's | Reasoned only. `data/2001.nc` and `out/2001.nc` are common, and listings are missed. |
| **Switch the whole work to physical paths at the first meeting, and check for new meetings before reuse** | Chosen |

Work without a meeting is saved as before. The check before reuse (`tracing/outputs/aliases.py`) costs one `readlink` for each directory of the
outputs. Only if one of them is behind a link, or is absent, does it load the observations. A read under another path is no conflict if it describes what the
output will be, since a cell's tasks may read its file that way.

## Wrong guess

A cell that cleared `run1`, and whose task wrote `current/x`, seemed covered by that check. But the cell had removed `run1/x`, and so saved the task's file
as its own too. After the link was retargeted, the two no longer met, and both were restored. The comparison with plain calls found this. Such a cell is volatile.

## Independent testing

- A link in the path of a listing or a probe was compared with the outputs only if an output had a link too. It now always is, and a dangling link is an input.
- Logging the physical path of each published file cost one request for each Zarr chunk: 22.0 instead of 20.8, against a test's limit of 22. Directories that were just
  created now need none. Two guesses at that cause, the checks of a cell's tasks and the markers of writers, were wrong or minor; measuring the count at three commits found it.
