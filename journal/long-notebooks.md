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

## Cells that run out of order

The shortcut for top-to-bottom runs ended for good once any cell had run twice. Two changes replace it. Executions are assigned to the
notebook's cells one at a time, and the walk continues only up to the cells whose variables the new cell read. Running all cells a second
time therefore also walks one cell for each. With the first two cells repeated, in single runs that started together at a load of 35 to 50:

| | All cells, s | Kernel's CPU time, s | CPU time of a cell of the first tenth, ms | Of the last tenth, ms |
| --- | --- | --- | --- | --- |
| Before | 163 | 123 | 21 | 80 |
| After (e15db9f) | 91 | 49 | 20 | 15 |
| After, with no repeated cell | 91 | 49 | 19 | 15 |

A comparison with the old walk on 3,000 random sessions found a defect of the first version: without a notebook file, it inserted a new
cell after the last one that ran, and not at the end. One difference is intended. An unsaved cell now follows the cell that ran before it,
where it used to follow a later cell with the same code.

## Saving after the reply

In a profile of the kernel's main thread under load, 29% of the wall time went to saving the cell: 23% to publishing it on two stores, and 6% to the
search for a rival before that. The lookup took 9%, preparing and stopping the observation 9%, the idle period and commits 7%, and the
capture 5%. Only the save can follow the reply, so the second design (a22c9c6) gives it to six threads, for cheap cells that assign only
numbers and strings. Later cells do not wait for it, which makes this the most that such a design can gain on this notebook.

Three rounds of 3,000 cells with three stores, without start-up. In each, the three kernels started together on 32 shared cores:

| | At a load of about 46, s | 35, s | 20, s | Times ipykernel | Kernel's CPU time, s | Cells lost in 10 kills |
| --- | --- | --- | --- | --- | --- | --- |
| ipykernel | 30.2 | 24.8 | 21.5 | 1 | 18–22 | |
| Save before the reply (kept) | 91.0 | 76.9 | 69.1 | 3.0–3.2 | 49–58 | 0 |
| Save after the reply | 76.1 | 68.1 | 62.6 | 2.5–2.9 | 53–62 | 1 |

Each kill followed the reply to the last of 20 cells. The earlier guess, that saving in the background would hide much of 10 ms, was wrong: it hides
2 to 5 ms, or 9 to 16%. The save's encoding and requests still need the interpreter lock, and at the lowest load the kernel was busy
for 60 of 63 s. The design misses twice ipykernel's time, loses a cell that it reported as executed, and lets later cells start from a
result that can still lose a race. It was removed in 8adf468.

## Left

`recell run` takes 1.7 times as long as ipykernel, and the kernel 3.0 times, against a target of 2. The floor is ipykernel's 7 ms per cell, nearly all
of it CPU time. The bottleneck is the Python code of one process: the kernel uses 16 to 19 ms of CPU time per cell, so even stores that
answer at once would leave about 2.6 times ipykernel. The target needs 4 to 5 ms less of it, as well as no wait for a store. That time is spread over
three requests, two snapshots of the process (for the cell and for the idle period), the capture and the status line.

Each state copies its table of variables, and each cell the list of steps, so a small part of the time and memory is still quadratic.
Saving the notebook's file restarts the walk once.
