# Fair shares, and room for short work

**Problem.** In 0.3.0 an edit of 0.2 s waited 29 s behind a colleague's 30 s tasks, because running tasks are not preempted.
A user with 0.1 s tasks got 2% of the slots beside one with 5 s tasks, because a queue charged 1 per lease.
The targets: under 1 s for at most 5% of the throughput, and a share of at least 40%.

All figures are from `python -m benchmarks.fair_shares`: 3 store nodes and 8 one-slot workers unless stated, on a shared 32-core machine
with a load average of 8 to 65. Tasks sleep unless stated. An edit is 4 tasks of 0.2 s. Versions were alternated for shares, throughput and the no-op
rate; the edits of different versions ran at the same time on separate clusters.

## Charging slot-seconds

Each queue keeps its own decayed usage per user, and serves the lowest. No message is exchanged: hashing gives every queue the same mix of users.

| Version | Share of the user with 0.1 s tasks, three runs | Beside a user whose tasks each submit 40 of 5 s |
| --- | --- | --- |
| 0.3.0 | 2.4, 2.4, 2.5% | 1.5% in all three |
| Slot-seconds alone (02a2ec87) | 45.8, 45.4, 44.8% | |
| With extra slots | 45.9, 46.3, 45.9% | |
| Nested tasks charged to their root user | | 1.7% (one run) |
| The depth bound per user too (61233d6b) | 43.8, 44.0, 43.7% | 41.7, 41.4, 39.0% |

The first three rows of the left column count finished tasks. The other figures count started ones, which includes the unfinished part of each 5 s task.

- **What to charge.** A claim lasts from the prefetch to the commit, which would overcharge short leases, the more so on a loaded store. Charging at completion would make
  a task of ten minutes free until it ends. Neither was built. A lease is charged its expected duration in advance, up to 5 s, and each tick corrects that
  where its age contradicts it.
- **A newcomer with long tasks** has the lowest usage until it has taken every slot, and keeps them. So a user whose long or unknown leases fill an equal share goes last.
- **Several queues.** The guess that equal shares per queue add up was wrong where a queue has less than one slot. In the simulation, 8 queues and 4 slots gave 34%,
  against 46% and 48% with 3 queues and 8 slots: one 5 s lease exceeded all that a queue remembered of the rival. Usage now decays in proportion to a queue's slots below 2, which gives 42%.
- **Nested tasks** ran under the workers' user and preceded everything. Charging them to the root user changed nothing by itself, which was a surprise. Two blocked parents per slot make
  a worker refuse all outer tasks, and that included the rival's. The bound now applies only to the users of the blocked parents, up to 4 of them. A blocked parent is not charged.
  The root user's name travels in the call, as the depth does, and a modified client could falsify either.

## Reserved or extra slots

Both designs use the same test for short work at the queue, and the same messages. A function's first map has no known cost, and every edit of a function is such a map, so
unknown work must be admitted.

- **Reserved slots** (c198618a, removed in 04a540d5): 5% of the slots, and at least one, run only short work.
- **Extra slots** (78e44a90): a busy worker runs short work beyond its slots, and that lease takes over its next regular slot.

Seconds for the edit, behind a first-seen backlog of 20 tasks of 30 s per slot:

| Edit | Idle cluster | 0.3.0, one run | Reserved, one run | Reserved, strict, two runs | Extra, three runs |
| --- | --- | --- | --- | --- | --- |
| A script's map | 0.34-0.39 | 58.6 | 28.6 | 0.97-0.99 | 0.31-0.37 |
| A whole `recell run` | 0.93-1.05 | 28.9 | 29.1 | 1.58-1.61 | 0.91-1.05 |
| Tasks that import xarray | 0.43-2.01 | 30.3 | 28.8 | | 0.48-1.92 |
| Tasks that submit tasks | 0.65-0.71 | 58.6 | 29.3 | | 0.49-0.71 |
| After a third user's first-seen map of 2 long tasks per slot | | 56.8 | 57.0 | 29.1-29.2 | 0.36-0.40 |
| The backlog's tasks submit the long ones | | 118 | 58.3 | 0.95-0.99 | 0.36-0.47 |
| A script's map, 2 workers of 10 slots | 0.49-0.53 | | 28.5 | | 0.41-0.43 (two runs) |

The backlog itself passed the test for short work, and took the reserved slot. The strict variant admits 4 unknown tasks per slot instead of 40. It still loses its slot to any small map
that turns out long, and it runs an edit's tasks one after another. The import of xarray takes 1.5 s on a worker that has not had it, busy or idle.
In the sixth row each parent had 2 nested tasks for 0.3.0 and the first reserved variant, and 40 for the others.

Seconds for a map of 8 tasks of 1.5 to 4.5 s per slot, while another user edits with pauses of 3 s:

| Cluster | 0.3.0 | Reserved | Extra | Median edit: 0.3.0; reserved; extra |
| --- | --- | --- | --- | --- |
| 8 workers | 28.6, 27.8, 28.2 | 30.8 | 28.3, 27.5, 27.4 | 1.1-1.9; 0.77; 0.36-0.37 |
| 2 workers of 10 slots, one run | | 28.7 | 27.6 | ; 0.66; 0.38 |
| 4 workers pinned to one core each, computing tasks | 30.0, 30.5, 30.4 | | 29.7, 30.9, 32.0 | 1.2-1.6; ; 0.61-0.70 |

Four more runs with reserved slots took 37 to 70 s. That is probably a bug of the prototype, in which a worker that was reserved while others were joining never pulls again, so only its best
run is shown. Even without it, one reserved slot of 8 is 12.5% of the throughput. The last computing run was 5.0% slower than its pair, and had 8 edits against 6; the machine's load rose meanwhile.

Extra slots won on every measure. An idle reservation costs throughput all day, and an extra slot costs only the edit's own CPU time.

## What oversubscription could break

| Risk | Rule |
| --- | --- |
| A task turns out long | It is not killed, which would exceed 1.01 executions per task on a small map. It takes over the next regular slot. The extra slots are divided among 3 users, so it blocks only its own. |
| A heavy user gains | The queue refuses a user above an equal share of the usage. A queue may see none of that user's running tasks, so the worker also refuses users who have an equal share of its slots. |
| Memory | An extra lease needs 25% free, and is evicted below 10%, of the machine, its cgroups and `--memory`. Under `--memory` it is also evicted before its first effect, so it can always be evicted. |
| Timeouts | Their clock advances at slots / (slots + extra leases). |
| Stalls and quarantine | The threshold for a starved task is scaled by the same share. A worker with a stalled task offers nothing, since it looks busy but is sick. |

Memory is polled every 50 ms, so a faster allocation can still reach the kernel's limit. Without `--memory`, a task that has had an effect cannot be evicted.

## Costs

No-op tasks per second on 4 workers, median (range) of 12 maps of 40,000:

| Before | Slot-seconds alone | With extra slots | With nested charging |
| --- | --- | --- | --- |
| 38,800 (36,600-40,800) | 39,200 (37,300-40,700) | 37,200 (27,700-39,400) | 38,700 (34,100-40,700) |

The differences are within the noise. Executions per task, counted by the tasks, were 1.0 in all six runs with concurrent edits.
A queue whose short lane waits sends at most 8 requests per tick, and a parent sends one message when it blocks and one when it resumes. Neither was measured on a large cluster.

## What independent testing found

Trees of nested tasks stalled behind long tasks, for several users even longer than in 0.3.0. The cluster had 3 store nodes and 2 one-slot workers, all busy with 15 s tasks.
Each other user ran a recursive binary tree of 31 no-op tasks. Seconds, one run each, on the shared machine at a load average of 40 to 65:

| Users | 0.3.0 | As first built | With the depth rule | With both rules |
| --- | --- | --- | --- | --- |
| 1 | 45.6 | over 51 | 2.9 | 2.9 |
| 3 | 19.0-21.1 | over 51 | 44.9, and two over 51 | 3.4-3.7 |
| 6, half with a merged Fibonacci recursion | not run | over 90 | 4.5-45.0 | 3.6-3.9 |

- **The depth rule.** With 4 blocked parents, a user got no extra slot at all, not even for their leaves, and freed regular slots mostly returned to the long tasks.
  The slot now takes tasks that are deeper than all those parents. A tree of 259 tasks had at most 9 processes below one worker, and a chain of 31 had 22.
- **The cost rule.** A parent's measured duration includes its wait, so a recursive function stopped counting as short. I first suspected the usage limit, but a trace of the queue
  showed a cost of 1.8 s and a usage of 0.8. A parent's cost is now unknown for this purpose. The limit on running time and the usage still apply.

These held: a user with 4 s tasks beside two continuous streams of short maps finished 4 tasks in 9.1 s. Computing tasks of 4 users on 2 pinned cores took 14 s, and neither
exceeded their timeouts of 10 and 14 s nor were repeated.

## A hang that the simulation could not show

Recomputing 8 nested results on a two-slot worker sometimes never finished. The first suspects, the 30 s wait for another worker and the depth bound, were wrong:
the worker's log had an `AttributeError` from `create_extra_offer`. For a delay of up to about 0.5 ms, uvloop's `call_later` returns a handle without `when`, and a lease of under 20 ms has a prefetch delay of 0.
If the exception reached `TaskProcess._read_messages`, that reader ended while its process lived, and the lease waited indefinitely. The simulated loop is not uvloop. `Slots` now keeps each due time itself (46128b64).

| Workload, on the shared machine at a load average of 30 to 80 | Hangs before | Hangs after |
| --- | --- | --- |
| The regression script, including instrumented copies before the change | 5 of 23 | 0 of 12 |
| Repeated recomputations on one cluster, until the first hang | 10 of 28 | 0 of 36 |

## Repeated on an idle machine

`fair_shares --scenarios edits` ran three times at 9632fa99, on 32 otherwise idle cores. 0.3.0 was not repeated.

| Edit | Idle cluster | Behind 30 s tasks |
| --- | --- | --- |
| Script | 0.33, 0.40, 0.38 s | 0.41, 0.35, 0.40 s |
| Whole `recell run` | 0.81, 0.87, 0.95 s | 0.92, 0.86, 0.93 s |
| Script with nested tasks | 0.75, 0.64, 0.68 s | 0.82, 0.73, 0.78 s |
| Script whose tasks import xarray | 2.29, 2.07, 1.81 s | 0.47, 0.42, 1.56 s |

The slow xarray edits probably reached a worker that had not imported it yet. That was not confirmed.
