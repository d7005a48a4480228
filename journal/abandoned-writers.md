# Tasks that outlive their run with real files open

**Problem.** A task that has ended staging writes through its own descriptors, which no gate sees. If its client is killed and the
notebook runs again, those writes land in the new run's output. `test_task_of_a_killed_client_keeps_the_output_of_a_later_run` showed it for `w+`.

| Option | Result |
| --- | --- |
| Kill the attempt 5 s after its client | Tried earlier, and undone: it cut rewrites in half, and left a 5 s window. |
| Mark the open files with an extended attribute, and give a marked path a new inode on truncation | 0.3.0. It missed `w+`, appends, locks, hard links, file systems without attributes, and the first 0.5 s. It cost a `getxattr` per truncation and two requests per second per lease. |
| An index entry per directory, published by the worker once no call waits | Not built: the worker learns that by polling, so a quick restart overtakes the entry. |
| Ask every queue for claims without calls | Not built: a queue does not know which attempts write, and an edit would connect to every store node. |
| Each worker tells all queues the directories of its writers; a run asks one queue, which asks those workers | Chosen. |

The worker decides when it is asked, so there is no window after the client's connections have closed. A nested task counts as abandoned
when its outermost ancestor's call is gone, although its parent still waits. Attempts that only stage files, or only publish those of nested tasks,
are not waited for, so an interrupted map still resumes at once.

**Cost.** One request to a store node that is already connected, before the first executed cell or submission and then at most once per second.
A worker sends each queue one message when a directory gains its first writer, and one within a second of the last.

**Runs in other directories.** The first version deleted the marks, which lost the protection of a later run in another directory that truncates
the same absolute path. A review counted that as a regression, and the marks are back beside the wait:

| Option | Result |
| --- | --- |
| Wait for every abandoned writer of the cluster, or of the user | Not built: one log file would block unrelated notebooks. |
| Wait in the supervisor until a mark is gone | Not built: the mark of a killed worker never goes, and the wait looks like a stall. |
| Mark the open files, and give a marked path a new inode on truncation | Chosen. It now covers `w+` and appends too. Only writers are polled, twice a second; 0.3.0 polled every lease that had passed a gate. |

An independent test found that the marks lost data in a store outage. With no queue to ask, a living run looked ended. Its task then truncated
a log that it had open for appending, and its next write went to the replaced inode. A writer is now first marked only while its queue is connected
and its client has had time to resubmit.

A nested task was still marked while only the queue of its outermost parent was down. Three real clusters of three store nodes each lost every node
in turn, and one marked the open log of a living run. The worker does not know which queue has that call, so it now marks no nested task while any
partition lacks a connected primary, or within 5 s of such a change. The same three runs then marked nothing. A client that stays away for longer
leaves the same trace as a killed one.

**What the marks missed.** Hard links, locks, opens without truncation, file systems without attributes and the first 0.5 s.

| Option | Result |
| --- | --- |
| Wait in the supervisor for a mark with an expiry time | Not built: a notified call cannot be interrupted, and it still needs attributes. |
| Announce abandoned files in the worker's condition | Not built: a run that asks before the next poll misses them for its whole cell. |
| The request before a cell also returns the open files of other directories' abandoned writers | Chosen. They travel in the view. A truncation gets a new inode if possible, and other changes fail with the cause. |

Two appends and SQLite's open are allowed, because a shared log or database is ordinary. A lock file that is opened with `w` fails instead of blocking.
The request now reaches every worker that has any writer, so a paused one delays unrelated runs once, by up to 4 s. A one-cell run took 3.8 to 4.0 s beside such a worker, 0.8 s the next time, and 0.6 to 1.0 s
beside a running writer (three runs, shared machine). A shorter timeout would miss the files of a slow worker. Letting the open of an empty, locked file pass would serve lock files,
but an output whose data is still buffered looks the same.
The marks stay for a cell that began before the kill.

A task that reopens a file for each row has no descriptor to list. Before an append it compares the 256 bytes that ended the file at its last open, and
confirms its claim again if they differ. Confirming every append would stop living tasks in a store outage. 
The first test of this passed without the change: a task's second append ends staging, which already asks the worker. Only the third did not.

A rewrite with equal bytes there passed for an append, and a deterministic rerun writes exactly that. Only the last option was built:

| Option | Result |
| --- | --- |
| Hash the whole file, or compare its times | An equal rewrite has an equal hash, and the task's own writes, which nothing observes, change the times. |
| List the appended paths as open files, so that a truncation gives them a new inode | After an unlink, ext4 and XFS reuse the inode's number. |
| Ask the queue at each append | One network round trip per row, and it stops a killed run's rewrite although no later run exists. |
| Ask the worker at each repeated append | Chosen. It answers from memory, unless it has described that attempt to a run in another directory. Then it revokes the attempt if its run has still ended. |

The comparison of the bytes stays for a cell that began before the kill.

A queue that has just restarted knows no writers until the workers have registered again, which takes up to 0.2 s.

**Independent testing.** The request took 0.12 ms on loopback (median of 50). Two waits gave no reason:

- Jupyter showed the notice only when the cell ended, 18 s later. A pending notice now starts the progress line.
- A worker that was paused within a second of its last write kept its directory announced. It had no claims, so nothing expired it, and 5 of 5 requests took 4 s.
  The queue now disconnects such a worker after the first.

The wait does not depend on what the later cell does: `x = 1` waited for the remaining 18 s of a task that had appended one line to a log.

## What remains

A cell that was running before the kill, and opens the task's file with `r+`, can still get the task's bytes
(`test_task_of_a_killed_client_keeps_the_update_of_a_cell_that_was_running`, an expected failure). Killing the task was tried, see the first table. Refusing that open for
a marked file was not, because the mark of a killed worker never goes.

No fix is possible for a worker that is paused between its confirmation and its change. It can be paused after any last check, and a POSIX file system has no
write that is conditional on a token.
