# The duration of CI

## Problem

`.ci/run` took 35 minutes on 32 idle cores. It ran 11 stages in series, stopped at the first failure, and nobody had
recorded where the time went. 325 regression scripts ran only in its last stage, so `pytest` passed without them.

## Measurements

All on a 32-core virtual machine that was shared with other test runs (load 20 to 80), which inflates CPU time as well as
wall time. A plugin recorded each test's wall time and the CPU time of its children. A subreaper around the stage also
counted the daemons.

| Stage of 0.3.0 | Tests | Sum of test durations | CPU time | Longest test |
| --- | --- | --- | --- | --- |
| `tests`, 10 processes | 5,206 | 12,996 s | 12,999 s | 72 s |
| of those, `-m kernel` (run 6 times) | 906 | 1,408 s | | |
| of those, `-m libraries` (run 3 times) | 1,086 | 1,879 s | | |
| `known-bugs`, 6 processes | 404 | 5,712 s | 4,473 s | 184 s |
| `yama` | 9 | 190 s with the boot | | |
| Installation of one stage | | 30 to 38 s | | |

The whole is about 12,996 + 5,712 + 5 × 1,408 + 2 × 1,879 = 29,500 s, without `optional`, and with no allowance for ptrace.
A test keeps one core busy on average. So the floor on 32 cores is about 15 minutes, and the serial script left more than half
of the machine idle: in installations, in `lint` and `yama`, in `known-bugs` with its 16 processes, and at the end of each stage.

Wrong guesses:

- *Sleeps dominate.* Only 9 tests take over a minute, and the median of the `tests` stage is 1.1 s. The suite is CPU-bound, so more processes than cores
  would gain nothing and would starve the fault tests.
- *Process start-up is wasteful.* A trivial `recell run` costs 0.3 s of CPU and its reference 0.2 s. Importing numpy and
  `scipy.linalg` costs 3.4 s with OpenBLAS's spinning threads, but `conftest.py` already sets `OPENBLAS_THREAD_TIMEOUT`,
  which gives 0.41 s. `OPENBLAS_NUM_THREADS=1` gives 0.38 s, which is not worth testing in an unusual configuration.

## Options for sharing the cores

Only the last was built.

| Option | Problem |
| --- | --- |
| All stages at once with `-n auto` | 9 tests for each core. Lease and failover tests would time out. |
| A fixed share of processes for each stage | Any error in the shares is idle time, and the shares go stale as tests are added. |
| A jobserver pipe, as in make | A test process that crashes loses its token. |
| File locks, one for each slot (`tests/support/scheduling.py`) | Waiting processes cost memory and a collection. |

A test process holds a lock while it collects or runs tests, and queues again after 20 s. Without that time slice, each test
would wait for one turn of the queue, and stages of short tests would starve. It waits outside pytest-timeout's timer, so no test's limit changes.

Each stage starts 1.5 times its share of processes, so the largest stage can take over the slots of the others. The first
version had a factor of 2, but each process costs up to 15 s of collection, and its idle shared cluster 3.5% of a core and 480 MB.

## What each change gains

| Change | Gain |
| --- | --- |
| Concurrent stages | The idle half of the machine. See the last section. |
| One concurrent installation | Under a minute for all environments with warm caches, where each stage took 30 to 38 s. No test starts before it ends, because uv's hard links change the ctime of files in other environments. |
| No import of unmarked modules under `-m kernel` or `-m libraries` | Collection takes 5.7 s instead of 15.1 s, in each process of six stages. |
| Slow tests first (`slow_tests.txt`), one at a time | At most the longest test, 184 s, for each stage. Not measured by itself. It needs `--maxschedchunk=1`: by default xdist would give all of them to one process. That sets up module fixtures in more processes. |

The stages share no fixed port, account database, munge socket or SLURM directory, and each pytest session has its own base
directory. Only one job runs apt, and micromamba runs under a lock.

## The regression scripts

The scripts of fixed bugs are now in `tests/*/regressions`, where plain pytest runs them. The 12 harnesses (2,605 lines) became
`tests/support/scenarios`, with one implementation of processes, notebooks and exit statuses. The scripts kept their steps,
limits and expectations, and only calls of the harness were renamed. The ten whose calls changed most still fail on 0.2.0.

Twenty scripts that only compared a notebook with a fresh run became cases in `tests/reruns/cases`, on the shared cluster.
Of the 28 cases, 23 fail on 0.2.0 and 5 on the parent of their fix. The cases that run without optional libraries took 190 s, and their
scripts 339 s, under different loads. The others still start a private cluster. They inject faults, or rely on notebook names and on
first executions that a shared cluster would not give them. Converting all of them at that ratio would save about 6% of CI.

The move found two things. Seven scripts were in no list, and had not run since their rows were closed. And one script
passed only with the optional libraries: without them, a restored dataset read the file that had replaced its own, and printed 12 for 6.

So the environment matters, and most scripts now run without the optional libraries. Was a test lost that way? The scripts that use
xarray, Dask, pandas, Zarr or fsspec, and need no optional library, were run without those libraries on 0.2.0, and if they passed there,
on the parent of their fix. All showed their bug but `closed_dataset_keeps_replaced_file.py`, which shows it only with the optional
libraries, and one case of `station_list_url_fails_partner.py`, which was tried only on 0.2.0. Both now run in both environments.

## Result

With 24 slots, beside other work that kept the load near 50, all stages took 37 minutes at cb4c9f25. I extrapolated 16 to 18 minutes on 32 cores, which was wrong: at e679f642, in a fresh clone on
an idle machine, they took 25 minutes (`tests` 1,507 s, `oldest` 1,490 s), since about 29,500 test-seconds are bound by the CPU. On 2 cores the same work takes hours, as it did before.

At b3d4b39a, with more Dask tests and two more stages, `oldest` had run only 40% of its tests after 26 minutes, on its 3 processes, while other stages had ended.
It now gets 5 processes and `conda` 7. That was not timed.

## Where the time went before release 0.4.0

With 13 stages, CI took 31 to 36 minutes, and the aim was 20. That aim was missed. All figures below are from a shared machine at loads of 20 to 45.

**It is bound by the CPU, not by its tail.** In one run of 36 minutes, the stages' end times and process counts imply 65,000 slot-seconds, of which `tests` had 34,500,
the four stages with `-m kernel` 13,000, `conda` 7,400 and `oldest` 4,700. Slots were empty only in the last 280 s, which cost 4%. A slot uses 0.9 to 1.0 cores on average.

A subreaper and `perf` accounted for every process in a sample of one test in 20, 337 tests with 1,260 s of CPU time. No cause dominates, and 78% of the samples are in libpython.

| Processes | Share |
| --- | --- |
| Nodes, of which roughly a third each is imports and idle heartbeats | 23% |
| Cell processes and their controllers | 18% |
| pytest's own processes: collection and simulations | 14% |
| Supervisors, 610 of them | 9% |
| Tasks and their fork servers | 8% |
| Regression scripts | 4% |
| Reference runs | 3% |

| Change | Its own gain |
| --- | --- |
| Tests import nbformat without `rfc3987_syntax`, which JupyterLab installs and which compiles grammars on import | 2.23 s to 0.27 s, in each regression script and test process |
| The simulation's loop defers paused callbacks in its queue. It had wrapped each callback in a closure with a reference cycle. | 461 s to 312 s for a quarter of the simulations |
| The simulation's durability check first looks where it last found the data | With the last change, 153 s to 67 s for 12 histories of faults |
| A command's modules are imported with the collector paused, and frozen | `log` 380-460 ms to 267-296; `cluster status` 389-490 to 313-322 |
| The same in a node, which also imports only its own role's services | `cluster up` with five nodes: 4.2-4.6 CPU seconds to 3.6-3.8 |
| Tests with the partner cluster run last | Not measured. It idled in each of 24 processes, and an idle store node takes 1.5 to 2.3% of a core. |

Together, without the last, they took a sample of 173 tests from 516 to 425 CPU seconds, in one run each. That overstates the gain of other stages than `tests`. I extrapolate about 10% for the whole.

The simulations' schedules did not change. The virtual times at which tasks are created were identical in 151 of 161 tests. The other ten differ between two runs of the old loop as well.
A second comparison ran the old and the new loop and durability check on 12 fault histories and all 13 seeded defects of the store. The time, hosts, method and size
of every message were identical, and each defect was detected by the same seed with the same error.

| Tried | Result |
| --- | --- |
| Debian's optimized Python instead of pyenv's plain build | 456 against 516 CPU seconds, side by side. Not adopted: `tests` is the README's command on the machine's `python3`, and most tests have never run on 3.11.2. |
| Larger thresholds of the collector in pytest | No gain: 13.1 and 14.5 s against 13.1. The cycles were the cause. |
| `gc.freeze` in the reference runner | 50 to 100 ms less for a trivial notebook, but 200 to 400 ms more with xarray |
| Collections in cell processes | Already rare: those over 15 ms are about 1.5% of the CPU time. |
| Avoiding the 15 s for which a new SeaweedFS delays writes | One volume for each growth, the other Raft library and inline files changed nothing. About 75 servers wait, 2% of the slot-seconds. |
| Missing bytecode, spinning BLAS threads, fixtures | The first two were already handled, and set-up is 4% of the tests' durations. |

What stands in the way of 20 minutes:

- The six stages that repeat marked tests are 39% of the work. Each repetition has another interpreter, other libraries or other system calls, so dropping one loses coverage.
- The clusters of the 26 processes that wait for a slot take 5.6% of a core each. Their timers are those of failure detection.
- More slots than cores could use what is still idle, at the fault tests' expense. With 34 to 36 runnable threads the machine was 15% idle. `.ci/run` now prints how busy the cores were.
- Sending a module's tests to one process would save its fixtures elsewhere, by my estimate 2.6% with SeaweedFS's wait. It needs another scheduler of xdist.

The whole of `.ci/run` then took **26 minutes** at d3e45360, with the cores 93% busy and a little other work beside it. It had taken 31 to 36. `tests` ended last, after 1,535 s,
and the three stages that restrict system calls after 1,310 to 1,330 s. At that load, more slots cannot reach 20 minutes; only less work can.
