# An attempt as a record with states

**Problem.** What a worker could do with an attempt followed from six fields and sets that changed across `await`, in one class that also held the
connections, the locks and the update markers. Second attempts would have added more, and no test could order the events without a simulated cluster.

| Option | Result |
| --- | --- |
| One immutable claim shared by the tasks of a lease, copied on change | As before. Cheapest, but a snapshot taken before an `await` silently went stale. |
| One mutable record per task, in a table that takes events and returns instructions | Chosen. `test_attempt_table.py` orders the events directly. |
| Also move the lock and marker protocol into the table | Not built: it is a fixed sequence of index requests, which reads best as a coroutine. It is in `arbiter.py`. |

I had planned the states RUNNING, BLOCKED and REVOKED. The worker does not know which task of a lease has started without reading the process's spool, waiting
belongs to the lease's slot, and a revoked attempt needs no record. No decision depended on them, so they do not exist. Second attempts then added two that
decisions do depend on, RACING and SOLE.

**Cost.** The worker's CPU time per no-op task rose from 8.4-9.0 µs to 9.2-9.4 µs (300,000 tasks, 3 alternating runs, on a shared machine with a load average of about 60).
