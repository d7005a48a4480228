# Stragglers: wait or hedge

**Problem.** A cell ends with its slowest task. If that task is slow because of its machine, a second attempt
elsewhere could finish first.

**Built.** Commit 6323ac9 has hedging: once a map has nothing queued, a task that has run for over 1 s and
three times the map's mean is queued again, and the first result revokes the other attempt.

**Measured** on 50 virtual machines (8 two-core store nodes, 40 one-core workers), alternately, with new data:
`python -m benchmarks.load mixed` with 6 users and `--tasks 60 --task-seconds 0.5 --size 1000000 --edits 2`.
Task times are log-normal. Wait per edit in seconds, median (range) of 12:

| Seed | Wait | Hedge |
| --- | --- | --- |
| 1 | 4.29 (3.24-7.49) | 4.16 (2.83-8.01) |
| 2 | 4.46 (3.13-7.98) | 5.53 (2.37-8.08) |
| 3 | 5.59 (2.57-8.41) | 6.19 (2.34-7.86) |

The last user finished later with hedging in all three runs: 11.4, 12.7 and 14.6 s against 11.3, 12.3 and 13.0.
It queued 162 second attempts for at most 2,160 first-stage tasks.

**Chosen: wait.** The queue cannot tell a slow machine from a long task, and a copy of a long task starts later
and loses. Hedging also breaks the target of 1.01 executions per fingerprint, and would repeat appends.

**Not measured.** The tasks spin on the CPU clock, so a slower processor does not lengthen them, and no
machine was degraded. Hedging would win on a cluster with a worker that is several times slower but still
sends heartbeats. `timeout` with `retries` covers that case, and a silent worker loses its claims after 4 s.

Second attempts came back later with [another signal](sick-workers.md), which only the worker has.
