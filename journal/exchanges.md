# One round trip for each executed cell

## Problem

After [restoring was batched](edit-round-trips.md), a small edit still waited for 27 sequential round trips, and the heatwave edit for 70. With 400 workers and busy
store nodes, [saving its seven cells took 1.1 s](time-breakdown.md). That was first taken for a wait for file times. The profile showed only about 30 requests in sequence.

A log of the client's requests gave the timeline. The limit is what must follow what: TCP, TLS and the hello (3), the read sets (1), the cells that those lead to (1),
each executed cell's save (1), a map's lookup and submission (2), its results unless they are inline (1), and the commit (1). That is 10 for the small edit and 16 for the heatwave edit.

| Round trips, from the log | Small edit, before | After | Heatwave edit, before | After |
| --- | --- | --- | --- | --- |
| Connecting, the session, the head and the read sets | 9 | 4 | 11 | 4 |
| Finding and restoring cells | 2 | 1 | 5 | 1 |
| Lookups of executed cells; imports; abandoned writers | 4 | 1 | 11 | 1 |
| Loading variables, results and records | 0 | 0 | 7 | 1 |
| The map, its task tree and its explanation | 3 | 2 | 5 | 2 |
| Saving cells | 6 | 2 | 28 | 7 |
| The commit, and closing the session | 3 | 1 | 3 | 1 |
| All | 27 | 11 | 70 | 17 |

## Options

| Option | Outcome |
| --- | --- |
| Save cells behind the later ones | Not built again. It was [removed](bugs/lost-race-doubled-an-append.md) because later cells used the losing value of a race. A crash in the next cell would also lose a finished one. |
| Reserve the cell before it executes, so that it cannot lose | Not built. The key depends on what the cell reads, so the reservation would cover its source for all users. It must expire, and a holder that was paused has then lost after all. |
| Run ahead only of cells that are deterministic | Only a cell of literals can be proven so. That gains one round trip. |
| Execute the edit during the check of inputs | Not built again, for [its wrong answers](bugs/cells-executed-on-unchecked-inputs.md). A sandboxed second process that only warms the tasks would gain their 0.45 s, and still read files by outdated values. |
| A request that knows cells and decides the race on the node | Rejected. Deciding needs the client's files and state. |
| A node runs a list of the client's own requests, each with an expectation | **Chosen.** The client predicts an uncontested save from its lookup. At the first surprise, the unchanged procedure for races takes over. |

An exchange is no transaction, so it needs no new argument: it is one of the orders in which the requests could already arrive. The tests of races run once with
plain requests, and once with other saves and lookups between the steps of an exchange. Dropping the steps after the publication fails four of them.

A paused node could run a publication long after its client had given up. The node therefore stops at a closed connection or after 3 s, and the first step expects the key as the lookup saw it.
The client then makes the same requests itself. It cannot tell how far the node got, and need not: its own entry is a surprise like any other.

## Each change

The counts are from the log. The changes were not timed separately.

| Change | Round trips that it removes |
| --- | --- |
| The first requests share the routing table's round trip, and all connections start at once | 5 |
| The head brings its manifest, and a search brings records, proofs and its second listing | 3 to 5. A restored cell in a kernel takes 1 instead of 3. |
| A save is one exchange, with the task tree and the next cell's lookup | 3 to 6 for each executed cell |
| The function's upload joins the map's lookup, and the question of an invalidation runs beside the tasks | 1 or 2 for each map |
| Small variables of later cells, the imports and abandoned writers are requested ahead | 2; 7 in the heatwave edit |
| Records of up to 512 KiB stay in memory. One record of observations was fetched four times. | 4 with 2,000 files |
| The commit carries its manifest and closes the session. A cell's tasks are confirmed beside its save. | 2 |
| A kernel sees its queued requests, and looks those cells up together | 1 for each cell of a Run All. Restored cells also share one check of files, and so MooseFS's wait of 1.1 s; that was not measured. |

A kernel may use only what it read after a request arrived. An age limit for listings was considered first, but no limit is both useful and strict. ipykernel's shell channel
thread receives the requests while a cell runs, which gives the exact order.

With more than 8 store nodes, the client connects to one and has it forward small requests, up to 4 MiB a second. A map still connects to the queues that it uses, which costs
a distant client 3 round trips once. On 12 nodes, 16 edits around four kills and four pauses of a node gave right answers and counts, in at most 3.9 s.

## What a review found

| Check | Outcome |
| --- | --- |
| The rights of a request that a node passes on | The primaries saw the node's identity, so exchanges, commits and forwarded uploads avoided the user's quota. The first node now checks it. No other forwarded method depends on the peer. |
| Interrupts at random times in a Run All of restored cells | Once a cell got no reply. A signal injected before `do_execute` has the same effect: ipykernel drops the request and runs the rest. The signal is now deferred. |
| A node stops after any part of a publication, and sends the rest late. 144 orders with a rival, the client's repeat and lookups | One winner each. |
| Two users race on 17 cells on 9 store nodes, while the first one's gateway is killed, paused or slowed, with and without `gc` | Equal outputs, and no execution in a further run after `gc`. |
| Six ways for a queued cell to change a later one's input, and another process, locally and on FUSE | Right answers and counts. |

## Measurements

`unshare -rn python -m benchmarks.round_trips`, three edits at each delay, every answer checked. Both versions ran at the same time, not alternately, on a machine at a load of 45 to 65.
The later version also has other changes, among them the forked kernel. Times are medians (ranges) in seconds.

| Edit | Round trips, before | After | At 30 ms, before | After | Without a delay, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| `recell run`, 6 cells | 26.4 | 11.8 | 1.67 (1.57-2.11) | 1.13 (1.03-1.16) | 0.81 (0.72-1.54) | 0.82 (0.62-1.49) |
| A new kernel | 37.3 | 13.7 | 2.49 (2.44-2.82) | 1.28 (1.25-2.07) | 1.54 (1.36-1.62) | 0.93 (0.87-1.46) |
| A live kernel | 12.5 | 6.0 | 0.59 (0.53-0.62) | 0.35 (0.34-0.38) | 0.15 (0.15-0.17) | 0.17 (0.16-0.20) |
| Heatwave example | 68.6 | 20.4 | 4.15 (4.11-4.23) | 2.47 (2.29-2.54) | 2.38 (2.04-3.15) | 2.39 (1.84-2.96) |

After the last changes, at a load above 100, the counts of `recell run` were 10.8 and 18.9. **Without a delay, no gain of a whole edit was measurable.**

The exchange by itself: saving a cell of 5 kB and looking up the next one, alternately in one process on one cluster, at a load of 26. "Plain" is the path of a contested save.

| Delay | Saves | Plain requests, median (maximum), ms | One exchange |
| --- | --- | --- | --- |
| None | 200 | 28.0 (77) | 20.4 (95) |
| 30 ms | 15 | 194 (218) | 52.8 (72) |

The two durable writes of a save remain. In `edit_overhead`, the seven saves took a median of 0.6 s, and once 1.5 s, against 0.1 to 0.25 s in the request log.
Other work was using the disk, which is the likely cause but was not confirmed.

## What stands in the way

One forked heatwave edit of 2,000 files without a delay, sampled at 500 Hz in six runs at a load of 25. The sampler loses some deep stacks, so the figure's rows are low.

| Main thread | ms | Limit, or what it is |
| --- | --- | --- |
| The cells' code, of which the figure is 350 | 430 | Their own |
| Waiting for 50 tasks | 120 | Their own, and one durable write |
| Capturing variables and settings | 146 | C pickle takes 7 for the figure. The canonical encoder is Python. |
| Preparing cells: first snapshots of libraries 50, classifying imports 30 | 128 | Once for each process |
| Saving seven cells | 107 | Two replicated writes each, in sequence, because an entry may not precede its blobs |
| Checking inputs and library versions | 62 | |
| Connecting and searching; starting the supervisor; commit and exit | 74; 34; 26 | |

| Attempt | Result |
| --- | --- |
| The bounds of a contiguous array without its strides, once for each array; a package's submodules listed once | Kept. Capturing took 146 ms in one profile and 109 in a later one. |
| Signing a key proof without importing `cryptography.x509` | Kept. 55 to 22 ms of CPU time in a first map, for a user who can read an administrator's key. |
| Taking the snapshots of all audited libraries in the preload server | Rejected. Preparing fell from 128 to 68 ms, but every later import and cell then compared all libraries. The main thread's CPU time was 1.12-1.42 s against 1.13-1.40 s, in ten alternating runs each. |
| Sending requests before the server's hello | Not built. It gains one round trip, but a connection within one machine would have to switch from TLS in mid-stream. |

The heatwave edit misses its target of 12 by the five further cells that it saves. Only using a value before it has won would remove those.
