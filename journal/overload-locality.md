# Locality under overload

## Problem

When 150 users [edited within 10 s](time-breakdown.md) on 400 workers, the median wait was 125 s. The same edits take 8 s each at 2.4 a
second. The tasks needed 4.5 s of the workers' CPU time, and every input was in a worker's cache, yet the store nodes sent 140 GB.

Three rules that each help one late map judge it as if it were alone. In a burst every map is late, so all three fire for all maps, and each
moves work to a path that costs the store nodes more. That makes the maps later still.

| Rule | Meant for | In a burst |
| --- | --- | --- |
| A proxy returns a map that advances slowly to the primaries | Slots that another user's long tasks occupy | 75 to 92% of the calls, which only waited for their turn, were divided into leases of one or two tasks. |
| A busy worker offers extra slots | The same | Each small edit is "short work". Workers ran up to four leases on one core, mostly of other holders' inputs. |
| Any worker may take the calls of a late holder | A holder that is stuck | Holders took each other's calls, and waited for 0.5 MB where their own task needed 2 ms. |

## Changes

1. A map leaves its proxy only if the proxy has also granted few leases of any map. Slots that turn over are not occupied by long tasks.
2. A worker offers no extra slot for 0.3 s after a regular slot became free.
3. Workers that have reserved calls of their own, at any queue, share a budget of 10 MB a second per queue for other holders' inputs. An idle
   worker, and a task that takes 20 times its transfer, are exempt. The budget is not zero, so that a small edit with a stuck holder advances.

`routed_edits --workers 100 --holders 100 --hosts 5 --members 100 --users 38 --edits 38 --rate 20 --load 0` on 4 store nodes is a quarter of that
cluster with simulated task processes. It has 27,760 tasks. Two rounds each, on a shared machine at a load of 40 to 58 on 32 cores:

| Changes | Burst, s | Store CPU per task, ms | Redirected | Extra leases per task | At the holder |
| --- | --- | --- | --- | --- | --- |
| None | 29.4, 30.0 | 3.0, 3.2 | 75%, 92% | 0.37, 0.29 | 69%, 57% |
| 1 | 13.9, 10.9 | 1.4, 1.1 | 1% | 0.20, 0.13 | 78%, 79% |
| 1 and 2 | 13.5, 12.7 | 1.4, 1.3 | 1%, 0 | 0.10, 0.08 | 77%, 78% |
| 1 and 3 | 14.5, 15.1 | 1.5, 1.3 | 6%, 2% | 0.23, 0.14 | 91%, 94% |
| All | 7.0, 7.0 | 0.61, 0.67 | 0 | 0.01 | 96% |

Neither 2 nor 3 gains anything without the other. With only 34 holders among the 100 workers, the burst went from 11.3 to 6.0 s. With three
one-second tasks queued for every slot it takes 12.5 s, and 14.4 s without change 2. Those are single runs.

## The budget and a small edit

At first the budget applied to every extra slot, and to the calls of lost holders. One worker of six held the 10 MB inputs of 12 tasks of 0.2 s, and another user's
long tasks filled all slots. With one store node, on a shared machine, in single runs:

| An extra slot is limited | The holder is busy, s | The holder is paused, s |
| --- | --- | --- |
| Always | 2.3 | 10.3 |
| Never | 1.7 | 1.5 |
| If the worker holds inputs of short work at that queue (chosen) | 1.2 | 1.4 |

"Never" was not chosen, because in a burst behind long tasks every holder has short work of its own. A lost holder's inputs must move anyway, so they are exempt too.
A burst of 12 edits on 16 workers and 2 cores, with `--load 3`, took 7.6 to 19.0 s before and 9.3 to 19.7 s after, in four rounds each. The 100-worker burst was not repeated.

## Not built

| Option | Why not |
| --- | --- |
| A longer reservation | It only moves the load at which the collapse begins, and delays every edit whose holder is stuck. |
| A limit on all transfers | After a cluster grows from 4 to 400 workers, idle workers must read at the store nodes' full rate. |
| Transfers only while the store node's CPU has slack | The signal lags by a whole wave of leases, and is noise on a shared machine. |

My first guess was transfers alone, because of the 140 GB. The counters of the small reproduction showed that redirection comes first.

## On real machines

With the three changes, the burst on 400 workers took 78 s instead of 144, and the store nodes sent 15 GB instead of 140. But 160,000 calls
were redirected during that cluster's life. Saturated store nodes make workers wait for their commits, so the proxies granted few leases, which
change 1 took for occupied slots. A map now also stays unless tasks of over 0.5 s, or of unknown cost, hold half of the queue's part of the slots.
The tick, 8% of a store node's samples, now computes a lane's limits once instead of once per holder.

**That last change has not run on many machines,** and one idle machine does not saturate in that way. With 8 store nodes, 200 workers and
50 edits of 129,000 tasks in all, three alternating runs took 12.7 to 13.0 s with it and the new index, and 12.2 to 14.1 s before both. A task cost
the store nodes 0.68 to 0.77 ms against 0.71 to 0.82, and neither commit redirected more than two calls.

Independent testing then found that the budget delayed a small edit behind long tasks whose holder was paused: 10.3 s, and 1.4 s after the
fix. With that fix the same burst took 12.5 to 13.3 s, against 12.1 to 13.7 s without it.
