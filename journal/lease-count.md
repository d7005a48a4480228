# Fewer leases for an edit, and fewer messages for a lease

## Problem

In [the institute's day](institute-day.md), a lease had 2 to 5 tasks. The journal counted five messages for it. The counters said otherwise:
on 400 real workers, 266,000 tasks had 42,000 leases, 39,000 wake-ups, 76,000 pulls, 42,000 reports, and 38,600 offers of an extra slot, of which
1,600 were taken up. With the answers, that is about eight messages per lease.

The queue's own code is not the limit. Alone, with 1,000 workers, a task of a proxied map costs it about 15 µs, and an idle tick 0.3 ms.

There were two causes:

- **Scattered inputs.** A first map was leased in arrival order, so consecutive calls ran on different workers. The median edit selects 920 consecutive
  results, and so needed a lease for nearly every worker.
- **Pointless offers.** A proxy's wake-up also asks for an extra slot. An idle worker pulled, became busy with that lease, and then offered its extra slot
  to the queue that had just said that it had nothing more.

## Placement

| Option | Verdict |
| --- | --- |
| Give each run of calls an affinity | Not built. It makes reservations, so leases of a no-op map would shrink from hundreds of tasks to a few, and a small map of long tasks would wait for its few holders. |
| Send the first map to a proxy | Not built. Its tasks are long, and only the primaries share slots fairly. |
| Move all inputs at the first edit | Not built. It would transfer the whole 20 GB. |
| **Change only the order in which a queue leases calls** | Built: `call_order.py`. Every worker has a fraction, and takes the nearest queued calls. It touches no wake-up, share or reservation. |

A model of the order alone, with 40,000 calls, workers whose speeds differ by 2×, and the day's edits, gave these holders per edit (mean; median). It
treats each 1,024 calls per queue as a range of their own, whereas the built rule spans all unfinished batches.

| Order | 400 workers, leases of 1 | Of up to 8 | 1,000 workers, leases of 1 | Of up to 8 |
| --- | --- | --- | --- | --- |
| Arrival | 289; 397 | 192; 135 | 622; 837 | 405; 181 |
| The next calls after the fraction | 152; 86 | 134; 62 | 289; 133 | 312; 152 |
| The nearest calls | 140; 77 | 127; 55 | 272; 121 | 304; 147 |

The first tasks start before the client has submitted the whole map, and the last ones are shared by all workers, so some inputs still lie alone. A proxy
gives such a stray call to the holder of its neighbours, which downloads the input once. The rule needs a holder with 16 calls beside one with at most 3,
so it moves nothing among inputs that are evenly scattered.

**The cost.** While a large map with large results runs, its results no longer arrive in order, so a loop over them in order advances late. A map whose first
results are small returns to arrival order. A holder that is paused, or has a GPU and long tasks, delays its calls by 0.5 s instead of 0.15 s.

## Measurements

`routed_edits --workers 160 --holders 160 --hosts 8 --members 300 --users 6 --edits 24 --rate 1 --load 0` on 8 store nodes, with inputs of 140 KB instead
of 500 KB, and a first map whose tasks take 0.2 s. Each pair ran side by side for two rounds, on a shared machine at a load of 40 to 60 on 32 cores.
**The counts are firmer than the times.** All figures but the wait are per task.

| Version | Leases | Pulls and offers | All requests to stores | Store CPU, ms | Median wait, s |
| --- | --- | --- | --- | --- | --- |
| 1b339b03 | 0.094, 0.109 | 0.38, 0.44 | 1.03, 1.47 | 0.72, 0.99 | 0.8, 2.0 |
| Order, stray calls, 0.5 s for the holder, no pointless offer (65e7b78d) | 0.040, 0.044 | 0.11, 0.18 | 0.63, 0.88 | 0.60, 0.77 | 0.7, 1.2 |
| The same, in the second pair | 0.052, 0.041 | 0.17, 0.14 | 0.96, 0.66 | 0.92, 0.70 | 2.0, 1.3 |
| Released calls keep their position; fewer requests for extra slots (1061f516) | 0.031, 0.025 | 0.09, 0.08 | 0.68, 0.53 | 0.76, 0.68 | 1.4, 1.0 |

Without the changes to offers, and with inputs of 500 KB that saturated the simulated workers' hosts, placement and the holder's 0.5 s took leases from
0.118 and 0.127 to 0.073 and 0.072. Store CPU did not fall in that run (1.07 and 1.14 ms; 1.14 and 1.21), and the median wait rose from 4.5 and 5.1 s
to 6.1 and 7.1 s, while the machine's load rose from 39 to 59. In the simulation, the rule for offers alone takes an idle holder from two requests to one.

Behind long tasks, with `--workers 64 --holders 64 --hosts 4 --members 120 --min-members 4 --edits 16 --load 2 --load-seconds 200`, side by side for six rounds.
The later version also has that day's other changes, such as cheaper commits.

| Version | Round | Leases | Requests to stores | Tasks at their holder | Median wait; p90, s |
| --- | --- | --- | --- | --- | --- |
| 1b339b03 | First | 0.151 | 3.6 | 0.72 | 6.4; 41 |
| | Others | 0.059 to 0.069 | 1.04 to 1.15 | 0.82 to 0.85 | 0.76 to 1.46; 2.2 to 2.9 |
| 05f321c3 | First | 0.071 | 2.4 | 0.80 | 6.0; 31 |
| | Others | 0.021 to 0.027 | 0.52 to 0.73 | 0.93 to 0.99 | 0.74 to 1.38; 1.4 to 2.7 |

I did not find out why the first round is slow in both. An earlier pair of two rounds had medians of 4.3 and 1.1 s before, and 4.2 and 2.3 s after.
**So the counts fell, and no gain in the wait is shown:** on this machine the store nodes are not the limit.

## Reductions and tiles

Real workers' spans of that day showed two more kinds of lease.

**The second map,** which sums 40 small results, had 2,505 leases for 6,292 tasks of 7 ms, because a short backlog is spread in leases of 0.02 s. One proxy
grants them all in series, so its calls without a holder now get leases of 0.1 s. That is five times fewer by arithmetic, and adds up to 0.08 s to a small
map on an idle cluster. It was not timed.

**An xarray edit** has one task for each tile of up to 32 MiB, and had 6,010 leases. Maps with over 16 MiB per call had no proxy, because their leases could
not grow. But a proxy also shares the commits. These are maps of 80 to 120 calls with about one per holder, on 8 store nodes and 96 workers, side by side
for three rounds at a load of 90:

| Per task | Requests to stores | Replica writes | fsyncs | Store CPU, ms | Median wait, s |
| --- | --- | --- | --- | --- | --- |
| At the primaries | 12.3, 8.4, 9.5 | 2.3, 2.2, 2.3 | 3.0, 2.8, 3.1 | 8.8, 8.0, 9.0 | 1.21, 0.67, 0.89 |
| Through a proxy | 4.4, 4.2, 4.8 | 0.8, 0.8, 0.9 | 1.0, 0.9, 1.0 | 3.3, 3.4, 4.4 | 0.74, 0.43, 0.74 |

The limit is now 64 MiB, and each 16,384 large inputs go to another proxy. That run had one input of 140 KB per call, so the gain for real tiles is extrapolated.

## Wrong guesses

- **Released calls are rare.** A worker returns a prefetched lease when the running one is late, and with durations that vary by half it returned about a
  quarter of the first map. The first version searched only the eight oldest batches, so those calls ran last, on any worker. A backlog now has a sorted
  index of positions.
- **Every holder can have 0.5 s.** A map whose holders all run long tasks of the same user then took 1.3 s in the simulation, against a limit of 1 s. A holder
  whose offer excludes the map keeps the former 0.15 s.
- **Coalescing writes.** The socket's `write` had 13% of a real store node's samples, and uvloop writes each message at once. But in `routed_edits`, only
  about 4% of the messages that store nodes sent followed another on the same connection within one iteration of the event loop. Not built.

## Not built

| Option | Why not |
| --- | --- |
| A lease sent with the wake-up | It would save two of five messages, of what is now a third as many leases. A worker would need a local queue, outside the fair shares. |
| More than 16 unanswered wake-ups of holders | A proxy's part of a map now has far fewer holders, and one machine cannot show what a round trip costs. |
| No announcement of a stolen input | Announcements were 19,000 of 422,000 requests on real machines. A copy that no queue knows cannot replace a lost holder. |
