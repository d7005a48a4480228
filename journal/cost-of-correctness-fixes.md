# What the correctness fixes cost the main job

`python examples/heatwaves/demo.py --files 4000` on an idle 32-core AMD EPYC machine, with a new embedded cluster for each run.
The two commits alternated, without a warm-up.

| Step | 8bcbccd (0.2.0) | d0dde47 |
| --- | --- | --- |
| First run, 8,400 tasks | 8.9, 7.3, 7.3 s | 7.8, 7.3, 7.7 s |
| Edit of cell 9, 100 tasks | 1.9, 1.7, 1.8 s | 1.8, 1.9, 2.1 s |

Every edit restored cells 1 to 8. Both medians rose by about 5%, which is inside the range of the release's runs.
Confirming references costs a lookup for each task, so the difference should grow with the task count. Neither 40,000 files nor
a replicated cluster was timed, and the fixes in [bugs/](bugs) were not timed separately.

## After the fixes of inputs, kernels and staging

The same command and machine, alternating after one warm-up of each commit.

| Step | 8bcbccd (0.2.0) | 065b15c |
| --- | --- | --- |
| First run, 8,400 tasks | 8.9, 8.7, 8.5 s | 9.7, 9.2, 8.4 s |
| Edit of cell 9, 100 tasks | 2.0, 1.8, 2.1 s | 2.1, 2.1, 2.3 s |

The medians are 6% and 5% higher, and the ranges overlap. Every edit restored cells 1 to 8.
Submitting a `map` over a Series of 40,000 items takes 0.34 s instead of 0.03 s, in one measurement ([why](bugs/map-trusts-len.md)).

## After the fixes of library state, rollbacks and bundles

The same method.

| Step | 8bcbccd (0.2.0) | 3047b82 |
| --- | --- | --- |
| First run, 8,400 tasks | 9.6, 9.5, 9.9 s | 10.2, 10.6, 10.9 s |
| Edit of cell 9, 100 tasks | 2.5, 2.8, 2.2 s | 3.0, 2.9, 3.1 s |

The medians are 10% and 20% higher, and the ranges no longer overlap. Every edit restored cells 1 to 8. The increase was not attributed to single fixes.

## After the fixes of the queue, the change log and outputs' attributes

The same method.

| Step | 8bcbccd (0.2.0) | 8065b45 |
| --- | --- | --- |
| First run, 8,400 tasks | 8.1, 7.9, 7.6 s | 8.8, 9.0, 8.6 s |
| Edit of cell 9, 100 tasks | 1.9, 1.8, 1.8 s | 2.0, 2.2, 2.1 s |

The medians are 11% and 17% higher. Every edit restored cells 1 to 8.

c53ab48 gave noisier figures by the same method: 9.6, 9.1 and 8.7 s against 9.8, 10.6 and 7.7 s for the first run, and 3.1, 2.3 and
2.2 s against 2.3, 2.0 and 1.9 s for the edit.

## Release 0.3.0

The same method. The release differs from 2cb96c1 only in the `invalidate` command.

| Step | 8bcbccd (0.2.0) | 2cb96c1 |
| --- | --- | --- |
| First run, 8,400 tasks | 9.2, 8.3, 8.7 s | 10.3, 9.7, 10.2 s |
| Edit of cell 9, 100 tasks | 2.1, 2.0, 2.2 s | 2.8, 2.8, 2.3 s |

The medians are 17% and 33% higher. Every edit restored cells 1 to 8. The increase was not attributed to single fixes.

## After the rules for known losses, the controller and the handling of sick machines

`edit_overhead --files 20000 --edits 5` ran three times each for 5e4fb11e and ba1c8a1c, alternately, on 32 cores with no other work. Every answer
and execution count was checked. Each figure is one run's median.

| | 5e4fb11e | ba1c8a1c |
| --- | --- | --- |
| Overhead of the edit | 4.08, 3.54, 3.62 s | 3.62, 3.21, 6.65 s |
| Unchanged run | 1.13, 1.08, 1.08 s | 1.31, 1.09, 2.15 s |
| First run | 16.8, 14.4, 13.9 s | 17.9, 14.3, 30.8 s |
| Cells 11 to 15 as a plain script | 2.41, 2.14, 2.07 s | 2.11, 1.99, 3.89 s |

The host took CPU time from the last run, as its plain script shows. The other runs show no change beyond the noise. The cost of each change
by itself was not measured here.
