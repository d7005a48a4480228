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

## A log of writes

That was 2.5 times ipykernel, and not linear: a cell took 20 ms at the start and 40 ms or more at the end. Late in the run, about 60% of
the samples copied and compared the namespace and the loaded values. Those copies find assignments that the namespace's hooks cannot
see, such as `global` statements.

| Option | Outcome |
| --- | --- |
| Filter the copy with `itertools.compress` instead of deleting from it | No gain: 1.3 to 1.5 ms against 1.2 to 1.4 ms for 6,000 names. |
| Log each observed write with the dictionary's version tag before and after it, and compare everything only if a tag is unexplained | Chosen. The client's CPU time fell from 53 s to 29 s, in single runs at a load of 55 to 110. |

The Jupyter kernel had never been measured, and was far worse: 70 ms of CPU time per cell at cell 900. After every cell it walked the
whole notebook twice and encoded it once. It now paces its commits as `recell run` does, and skips the walk while the cells have run from
top to bottom. That alone gave 26 ms at cell 900 and 54 ms at cell 3,000, and the log of writes then gave 20 ms throughout.

`python -m benchmarks.large_notebooks` on an idle 32-core machine with three stores, as the median and range of three alternating runs:

| | All 3,000 cells, s | A cell of the first tenth, ms | Of the last tenth, ms |
| --- | --- | --- | --- |
| ipykernel | 21.0 (18.6–23.1) | 6.8 (5.9–7.1) | 6.7 (5.7–7.4) |
| `recell run` before (a64d1ae) | 50.0 (46.0–60.8) | 10.3 (9.1–15.2) | 26.0 (23.3–26.6) |
| `recell run` (1c92689) | 35.5 (34.1–40.0) | 10.3 (9.5–13.0) | 14.4 (9.5–15.1) |
| The recell kernel (1c92689) | 62.1 (53.5–66.3) | 18.9 (18.1–22.2) | 20.7 (17.9–22.4) |

## Left

`recell run` takes 1.7 times as long as ipykernel, and the kernel 3.0 times. The kernel pays ipykernel's 7 ms, which is its floor, and then
the 10 ms in which a cell is looked up, captured and saved on two stores. Saving in the background would hide much of that, but later cells
would then start from a result that can still lose a race. It was not built.

Each state copies its table of variables, so a small part of the time and memory is still quadratic. After a cell has run out of order,
the kernel again walks the notebook once per cell.
