# Tasks that modify files in place

**Problem.** An append cannot be staged or undone. If an attempt is lost with its worker or its queue and runs again,
the file may hold the data twice.

| Option | Result |
| --- | --- |
| Print a notice | Built first. The run continued from doubled data. |
| Fail every appending call that was sent to a lost queue, or leased to a lost worker | Built next. Safe, but one failover failed thousands of calls that had never started. It also missed a paused worker that appends after its replacement has succeeded. |
| Fail only the calls whose start the client has heard of | Not built: unsound. A store node and a worker that are cut off together keep running tasks. |
| Make each lease durable, or have the client acknowledge it | Not built: every task would pay a commit or a round trip for a rare kind of task. |
| Ask all workers after a failover | Not built: the loss of any one worker makes the answer unknown. |
| Publish a marker before an attempt's first open for update | Chosen. |

The tracer holds that open until the worker has committed an index entry under the call's id, which survives
resubmission. A call fails only if it modified a file and two attempts have a marker. An attempt for which no call
waits is killed before the open. (At first a first attempt was exempt, which let it change the file of a later run.) A failed attempt that modified nothing removes its
marker, so `retries` still works. Tasks that open nothing for update pay nothing.

Refusing every second attempt would prevent the doubling instead of reporting it. But SQLite opens a database
for update in order to read it, and such tasks must survive the loss of a worker.

The marker alone was not enough: the calls that were running during a failover still ran twice, because the new
queue did not know whose outcome a reclaimed task had. A worker now reclaims with the call's id, and holds an unsaved
outcome for up to 5 s until the call has followed. That also spares a rerun of `cache=False` tasks.

In the simulation, with random kills, pauses and partitions, every successful call appended exactly once in 150 seeds.
