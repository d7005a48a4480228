# A notebook of 3,000 cells

## Problem

With 3,000 cells of the form `v2 = v1 + 1`, a run took over 300 s against ipykernel's 35 s. A profile of the first 1,100 cells showed
loops over all earlier cells or variables in every cell: 20% of the samples in switching the live state, 15% in preparing a commit,
and 7% in listing the namespace.

## Changes

Single runs at a load of 34 to 42 on 32 cores, with three stores. ipykernel took 38 and 40 s beside them.

| Change | Wait | Client CPU time | Stores' CPU time |
| --- | --- | --- | --- |
| Visit only the groups that the new cells replace, compare namespaces without Python loops, and commit at most every 0.5 ms per cell | 110 s | 78 s | 47 s |
| Commit at most every 3 ms per cell, beyond 200 cells | 98 s | 63 s | 37 s |

## Left

That is 2.5 times ipykernel, and not yet linear: a cell takes 20 ms at the start and 40 ms or more at the end. At cell 2,300, 37% of the
samples copy the namespace and the loaded values. Those copies find assignments that the namespace's hooks cannot see, such as
`global` statements, so removing them needs another way to observe those. Filtering the copy with `itertools.compress` instead
of deleting from it gained nothing: 1.3 to 1.5 ms against 1.2 to 1.4 ms for 6,000 names.
