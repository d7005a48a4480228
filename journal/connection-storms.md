# Connection storms

## The collapse

On 75 machines (1,008 workers, 32 store processes on 16 machines, 150 users), `gc` ran beside edits and long tasks. For about 75 s the
controller declared store nodes down and up, 42 and 40 times. Six of 256 partitions had no complete replica for 120 s, `gc` failed, and edits took 150 s.

The chain, from the controller's log and 30 s profiles. Times are seconds from the first eviction.

| Time | Observation |
| --- | --- |
| -4 | A `gc` ends, having compacted 2.9 GB, and the next one starts. |
| 0 | Two nodes of one machine are evicted for durable writes of 2 s. |
| 6, 11, 12 | store-1 and store-0, on a machine at 93% CPU, are down for 0.4 to 0.8 s each time. |
| 15 to 18 | store-7, 9, 6, 8, 12 and 10, on healthy machines, are declared down one after another. Their event loops had been 30% to 49% busy. |
| 21 | store-0, 1, 4 and 5 are declared down, and 0.2 s later all six are up again. |
| 21 to 53 | Those six spend 33% to 69% of their time in handshakes, and four of them flap too. |
| Until 75 | The four nodes of the two slowest machines flap, with up to 76% in handshakes. |

1. **Any "down", however short, closed two connections of every worker,** and the "up" reopened all 2,016 at once.
2. **uvloop accepts one connection per iteration** (300 waiting connections gave 0, 1, 2, 3, ... in successive iterations). A partner's
   connection, closed by the same "down", waited in the kernel's backlog behind the workers', also behind those that had been closed since.
3. **Its probes failed for 2.4 s, which is a broken link.** The node was declared down again, which led back to 1.
4. **The detector took out the wrong end.** One broken link was a tie, decided by name: store-7 lost against store-0. A node that was down stayed the
   first choice, so the second partner's link was a tie again. Each partner then returned to a storm of its own.
5. **The rule against flapping was off,** because it required that no other machine had failed twice.

The log gives no reason for a "down", so 3 and 4 are inferred from the timing. The reproduction below shows the same sequence, and a simulated test shows 4.

### Wrong guesses

- **Relays.** The stall monitor acts only on unanswered TCP packets, and a busy process's kernel answers them. Relays are first logged at 62 s, about 300 in
  all. They were an effect, and that code is unchanged.
- **Lost leases.** Only the controller has one, and it kept it. etcd's slowest logged request in that time took 195 ms.
- **Handshakes starve the heartbeats.** That was my first plan: limit the handshakes per iteration. uvloop already limits them to about one, and that limit was the cause.
- **Missing backoff.** A pool has one attempt per address, for up to 20 s, so there was no retry storm. Jitter would only lengthen each return.

## Changes

| Change | Removes | Where |
| --- | --- | --- |
| Accept in batches of 128, and queue handshakes: store nodes first, then begun ones. Skip closed ones. The queue gets as much time as the rest of the iteration took. | 2, 3 | `rpc/listener.py`, `rpc/handshake_queue.py` |
| "Down" sends a reset frame instead of closing the socket. Both sides close their `Connection`, so claims, batches and reservations end as before, and a new one takes over the TLS session. | 1 | `Connection.reset` |
| Cover the broken links twice, with and without the preference for nodes that are down, and take the cover with fewer machines. A tie goes against the node that does not answer. | 4 | `failure_detector.py` |
| Nodes are unsteady on as many machines as may be evicted. | 5 | `probation.py` |
| Compaction pauses for four times each durable write and each pack removal, up to 10 s. Before, the limit was 40 ms, and removals had no pause. | Possibly the trigger | `Pacer.pace_writes` |

A store node announces itself in the TLS server name, because its certificate is known only after the expensive part. The name grants nothing but a position in the queue.

Not built: merely failing the pending calls and keeping the connection. Queues and clients rely on its end to release state. TLS session resumption would still need
an accept and a key exchange for each connection.

## Results

`python -m benchmarks.connection_storm`: 6 store nodes, 500 simulated workers. One node runs 20% of the time, and is paused twice for 3 s. A client looks up 40 random
digests ten times a second for 35 s. Shared machine at a load of about 45 on 32 cores. The last two runs of the first and last rows alternated.

| | Runs | That node down | Healthy nodes down | Slowest lookup, s | Time in lookups of over 1 s | That node's CPU time, s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3 | 3, 3, 3 | 2, 0, 0 | 12.8, 5.1, 22.6 | 17.8, 12.9, 28.6 | 6.5, 4.9, 5.9 |
| Without the reset | 1 | 2 | 0 | 18.0 | 21.6 | 6.5 |
| All changes | 3 | 2, 2, 2 | 0, 0, 0 | 2.0, 2.0, 2.0 | 3.7, 4.0, 3.4 | 2.4, 2.3, 3.6 |

The queue and the detector end the feedback, but leave the wait: the node is up while the client's handshake is behind a thousand others. The reset removes the
wait, and what remains is the two failovers. In the third run, the node's second absence began before the second pause and lasted 15 s, as a probation does.
With one pause, the old code did not flap, because the partners connected before the workers. It still stalled a lookup for 16 s. The loop needs a second "down"
while the backlog is full. The queue and the detector were not measured apart; each has a test.

## Open

- The benchmark has no `gc` and no tasks, and the 120 s outage itself was not reproduced.
- The pacing of compaction has only a test of its rule. The slow writes began just after a compaction had ended, and the profiles do not show time spent
  waiting for the disk, so the cause of the 2 s is not established.
- A node that restarts still needs every handshake, and its partitions wait as in the second row. Giving it primaries only once its queue is short would remove that.
- A client process opens its own connections, which is most likely the 9% of store CPU that handshakes took without any fault.

## A side effect on a test

Pacing lengthened the compaction in `Races.compact_during_read` (tests/gc/test_guards.py) from 74 to 106 simulated ms, past the client's hedge delay of 100 ms.
The hedge triggered the backup's single compaction, so the primary then found the backup's copy, and the race no longer lost data without its guard.
The product was right. The race now sends no hedge, so only the guard can return the blob.
