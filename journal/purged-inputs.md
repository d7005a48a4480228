# Purged inputs

## Problem

After scratch was purged, a run failed at the cell that reads the inputs and became the notebook's head. `--from-cell 7` then said that
the checkpoint had one cell. A partner without the inputs could edit the threshold, and the author could not.

## The checkpoint for `--from-cell`

The default is the last one that has the cells. The search passes over failed, interrupted and kernel runs, but ends at a finished one.
Otherwise a notebook that has grown again would take cells from an unrelated old version.

## `--missing-inputs=assume`

| Option | Outcome |
| --- | --- |
| Import the checkpoint into its own cluster | Not built. It has all of an import's rules, but its namespace stays with the notebook, so later plain runs would assume too. |
| Count any absent file as unchanged | Rejected by reasoning. A new cell that lists the directory would compute on a part of the data. |
| Build an import's assumptions from the checkpoint, for one run | Chosen. The selector moved from `bundle` to `notebook`. |

No namespace is needed, because a cell records the states that it assumed, and holds only where those do. The price is that a
volatile cell, which only an import indexes, executes and fails if it reads a missing input.

I expected the run after a purge to fail. A notebook that globs its inputs succeeds with an empty list, prints `nan`, and becomes
the last finished run. Searching further back for a run with missing inputs would bring back a file that someone deleted on purpose,
whenever a script passes the option by habit. So the run says that nothing was assumed, and names `--checkpoint`.
