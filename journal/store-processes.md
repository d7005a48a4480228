# Several store processes on a machine

## Problem

One store process wrote 538 MB/s and read 720 MB/s on a disk of 3,200 and 3,400, and used one core. Several processes on a machine worked only after
editing the cluster file by hand, and a host list with 12 `store` lines for 3 hosts silently gave 3 nodes.

## Options

| Option | Outcome |
| --- | --- |
| More threads in one process | Not built. Hashing and disk I/O already run on threads, and the rest needs the GIL. |
| One node in the cluster file, which starts child processes as its machine allows | Not built. It would size itself under systemd too, but ids, credentials, status and `drain` would all need a second level. And a machine that came back with fewer CPUs would abandon data directories. |
| Chosen: each process is an ordinary node, and `up` measures a new host once | `init` cannot measure, so it creates one process and says so. |

An existing host keeps its count under a plain `store`, because adding processes moves data and needs free space.

## What assumed one node per machine

Copies were already kept on different machines. These rules were not ready, and were found by reading them for three machines of three nodes.

| Rule | With several nodes per machine | Now |
| --- | --- | --- |
| Equal shares for all nodes | A machine with more CPUs would get more data on the same disk | Equal shares for machines, then for their nodes |
| Partners are the next nodes in one ring | With unequal machines, the surplus nodes all chose the same partners | A ring of machines, in which nodes of equal rank are partners |
| A link is slow against the median of the others | One slow machine of three makes two thirds of the links slow, so none is an outlier | The median leaves out the node's machine |
| A node is unsteady if no other has failed twice | Its siblings pause with it | Only other machines count |
| A quarter of the members may be evicted | That is less than one machine of three | A quarter of the machines, each with all its slow nodes or none |
| Each receiver has room for the evicted node's share | The receivers share one disk | Summed for each machine |
| The next four ids witness a node's disk and vote on a lost controller | They are its siblings | One node on each of the next machines |
| Of each broken link, either end is left out | Ends on both machines can form a replica set | The machine that already has a node left out |
| `restart` takes one node at a time | Eight times the steps | One machine at a time |

With one node per machine all of them give the same result as before, so an upgrade moves no data.

## Results

`python -m benchmarks.store_machine --processes 1 4 --clients 4 --size-gb 5`: one copy, encrypted connections, clients on the same machine. One run, on a shared
machine at a load average of 27 to 38, where the disk's own rate varied between 610 and 1,544 MB/s for writes and between 1,007 and 1,848 for reads.

| Processes | Write, MB/s | Read, MB/s | Store CPU seconds per GB, written; read | Memory of all, MB |
| --- | --- | --- | --- | --- |
| 1 | 290 | 270 | 2.95; 2.6 | 416 |
| 4 | 985 | 1,003 | 3.05; 3.1 | 1,230 |

Two later pairs with 4 GB, at a load average of 45, gave 376 and 422 MB/s of writes with one process against 1,361 and 1,201 with four, and 435 and 467 of reads against 1,332 and 1,293.
Four processes thus give 2.8 to 3.7 times the rate of one. That matched what the busy disk gave to the benchmark's own writes, but is only 31 to 43% of the idle disk.
The store's CPU stands in the way: 60% of 3,200 MB/s at 2.6 s per GB needs five cores. Eight processes, and two copies, were not measured.

A cluster of three hosts that 0.3.0 had created, with 100,000 entries and 10,000 blobs, was upgraded, extended to `store=4`, restarted in turn, and then lost all four
disks of one host. Every entry and blob was read back after each step, and no partition had two copies on one machine. An edit without new tasks opened one or two connections
with 12 processes, and three or four with 3, because a node forwards small requests in a larger cluster.

## Release 0.4.0

30439871 on an otherwise idle machine, with 12 clients and 9 GB. MB/s in three runs, each beside the rate that the disk gave just before:

| Processes | Write | The disk | Read | The disk | Store CPU seconds per GB, written; read |
| --- | --- | --- | --- | --- | --- |
| 1 | 468, 456, 392 | 2,217, 2,448, 1,768 | 556, 576, 545 | 2,187, 2,934, 2,001 | 2.5 to 3.0; 2.2 to 2.4 |
| 8, the default | 1,608, 1,710, 1,691 | 1,983, 1,985, 1,908 | 1,881, 2,396, 2,401 | 2,601, 2,371, 2,080 | 3.5 to 3.7; 3.2 to 3.4 |
| 16, with 16 clients and 12 GB | 1,259 | 2,825 | 2,273 | 3,276 | 4.3; 4.0 |
| 8, with 30 GB and a profiler | 878 | 1,505 | 1,770 | 2,005 | 3.7; 3.3 |

The default reaches 81 to 89% of this disk's write rate and 72 to 115% of its read rate, which itself varies by half between probes. That is 50 to 53% of the 3,200 MB/s that another disk gave when the target was set.
Sixteen processes gain nothing. In the run of 30 GB, the machine was 72% idle while it wrote, and the busiest store process used 1.1 cores: 26% in the event loop's native code, 20% decrypting and 17% hashing.
The stores averaged 3.2 of their 8 cores there, so their CPU time no longer sets the limit. We did not separate the disk's sustained rate from uneven load.
