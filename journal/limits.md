# Limits under overload

Load used to turn into failovers, and failovers into more load. Three mistakes did that: work per event grew with the job, windows counted calls
and not bytes, and the failure detector could not tell a busy process from a paused one. All figures are from one 32-core machine at a load of 30 to 120,
on which the CPU time of one job varies by a factor of 1.5 between runs.

## Lanes

A map with its own keyword has its own lane in every queue, and every pull and tick examined all lanes.

| Option | Result |
| --- | --- |
| The client limits its open maps | Not built. 150 users at the limit still have thousands of lanes, and maps that no worker can run would hold up the others. |
| An index for each of the eight scans | Not built. Most depend on the worker, so each index would be per worker. |
| An event examines a bounded set of lanes | Chosen. Up to the bound nothing changes. |

Beyond 96 lanes, divided among the users with at least 24 each, a user's active lanes are the next third of the rotation, the third that last had a lease,
and a sample that advances with each tick. The next ones alone would let blocked lanes hide a runnable one for good. Without the latest, that lane would
be visible only once in each pass of the sample. A lane outside the set does not age, so its calls stay reserved for their holder for longer.

6,000 maps of 6 tasks now finish, at 3.0 ms of store CPU time per task against 2.4 ms for 300 maps. The first bound was 192. With it the tick still took 22% of
a saturated node's time, 8% of it for routing empty sets of calls.

## Twice the load

`benchmarks.task_overload` confines three store nodes to one core. Four clients submit maps of 12 new tasks to 8 workers, for 25 s at twice the best
throughput of three closed loops. A throughput includes finishing the backlog.

| Code | Peak, jobs/s | Overload, jobs/s | Share | Backlog finished after |
| --- | --- | --- | --- | --- |
| 1b339b03 | 46.7, 34.6 | 9.1, 8.1 | 0.19, 0.23 | 230 s, 184 s |
| Bound of 192 (30 and 40 s of overload) | 28.5, 25.2 | 23.6, 22.3 | 0.83, 0.88 | 42 s, 51 s |
| Bound of 96 | 37.0, 28.4, 20.3, 34.9 | 36.4, 24.8, 23.7, 27.6 | 0.98, 0.87, 1.17, 0.79 | 26 s, 32 s, 18 s, 38 s |

A third run of 1b339b03 was interrupted. No run declared a node down during the overload, and the new code's waits afterwards were those from before it.
The old code's peak looked higher in three pairs of runs, but it always had the same core. With the cores rotated, a job cost 21.5 to 30.6 ms before and
25.0 to 34.2 ms after (four runs each), so a loss of up to a tenth is neither shown nor excluded.

With `--pause-seconds 15`, a node that was stopped during the overload was replaced in 2.1 s, and no other node went down. The cluster served 23.8 jobs/s
through the failover, the copying after the grace period and the node's return, against 27.6 without them. That store held little data; copying gigabytes
under overload was not tested.

## Busy nodes

Bounding each step cannot be complete, and many medium steps delay a heartbeat as much as one long step.

| Option | Result |
| --- | --- |
| A longer timeout, or one that follows recent delays | Not built. A paused node is replaced later, and a burst on an idle node has no history. |
| Heartbeats from a thread | Not built. It would need its own connections and its own view of the election, which also stalls. |
| A thread writes to the coordinator while the loop is late and the process computes | Chosen. Any controller sees it, in the transaction that renews its lease. |

A report counts if its revision is above that of the previous renewal, so no clocks are compared. With `--step-seconds 8`, each node in turn computes for
8 s in one step. The placement version stayed at 1. At 1b339b03 it was 48 after two such steps.

Not covered: one native call that holds the interpreter lock for over 2 s, and a node that gets under 15% of a core. A loop that never ends is replaced after 30 s.
Workers have no such thread; their steps are bounded instead.

## Present limits

| Dimension | Largest run | What sets the limit |
| --- | --- | --- |
| Maps of one client | 40,000 maps of 2 tasks, at the store CPU time per task of 300 maps (4.0 against 4.4 ms). Half of the tasks had finished when it was stopped after 90 s. | The client, which used 1.6 ms of CPU time per map and took 78 s to submit them. A queue holds 500,000 calls. A runnable map behind n blocked ones waits for up to n/32 ticks of 0.1 s, and n/8 with many users. |
| Users | Not raised | A pull still examines every user, and a tick up to 24 lanes of each. |
| Inputs of one call | 1,000,000 results of 600 bytes; 18,900 of 120 KB | The message limit of 128 MiB, at 41 bytes per result (computed). The worker and the task process each hold all small inputs. |
| Calls or maps that repeat a RefList | 1,500 with 40,000 results each | The client's memory. A store node reached 131 MiB for calls and 144 MiB for maps, against about 2 GB and 1,846 MiB. |
| Placement map | 4,096 partitions, 3 replicas, 124 joins with no finished recovery | It is 2.8 MB, and 259 KB compressed, of the coordinator's 1 MiB. Planning takes 0.3 s. This used only the planner; real nodes grew from 4 to 16. |
| Processes of a worker's account | At the limit for 4 s | A task waits 20 s for a process. |
| Runs of a name | Not raised | |
