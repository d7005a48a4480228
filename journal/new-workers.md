# The edit on workers that cache nothing

## Problem

Workers are batch jobs, so an edit often meets new ones and reads every intermediate from the store nodes. The goal is 80% of
the network's rate. **It is met on emulated links of up to 500 Mb/s, and missed on real machines, whose store nodes ran out of CPU.**

## Method

`benchmarks.new_workers` starts new workers, runs the archive's edit, and then downloads as many bytes over plain TCP between
the same machines. Both rates come from the workers' interface counters, from 2% to 98% of the bytes. Two things flatter the
fraction: a byte that arrives twice counts twice, and each store machine sends an equal share of the TCP transfer, whereas
recell prefers the less busy replica.

Deleting the cache files of running workers would not have done. Queues would still route tasks to the former holders, and the
workers would have their libraries loaded.

## Real machines

5b8a27d with 8 store nodes of 2 cores, and 24 workers of 3 slots. The inputs are 5.3 GB, or 3.5 GB compressed. The third round
ran under a profiler.

| Edit | Fraction of TCP | MB/s | TCP, MB/s | GB received | Whole edit, s |
| --- | --- | --- | --- | --- | --- |
| Tasks | 0.48, 0.46, 0.51 | 1,011, 998, 1,130 | 2,094, 2,190, 2,201 | 4.6 | 7.2, 7.3, 6.9 |
| xarray | 0.56, 0.53, 0.62 | 1,071, 1,121, 1,247 | 1,924, 2,125, 2,007 | 3.5 | 6.7, 6.1, 6.1 |

The bytes arrived evenly, and a worker was two thirds idle. A store machine was 13% idle, with its event loop at 70% of a core.
These machines' network is a tunnel that runs on the same two cores, so whatever a store node spends on TLS, reading and
checksums is taken from the network. TLS was 28% of the event loop's samples.

The task edit received 1.1 GB twice, so its useful fraction is 0.35 to 0.39. I did not reproduce that on one machine, and do
not know whether it is hedged reads or tasks that moved after their download. The benchmark's `input_mb` now tells them apart.

## Changes

| Change | Evidence |
| --- | --- |
| Imports start during the first download, and a lease of unknown cost allows a prefetch after a large download (2ef456a) | In all three xarray edits, one tenth of the bytes took 0.44 to 0.50 s instead of 0.1 s, while the task processes started. Afterwards the slowest took 0.20 and 0.25 s. |
| One request per content asks whether it is popular (dde4c5e) | A 2.2 MB input takes three round trips instead of four. Not timed alone. |
| The inputs of a lease share their requests (055812c) | With 2 store nodes, 331 to 362 reads instead of 596 to 607, and 68 to 79 rounds of tracker requests instead of 190. The event loops' CPU time did not change. |
| After a burst of 4, only 3% of the reads are hedged within their first second | 142 to 154 MB/s instead of 118 to 147, but the load fell meanwhile, and the bytes received did not. |

Only the first two were in the run above. With all four, dc9ca96 gave this on other machines of the same sizes, whose TCP was faster too:

| Edit | Fraction of TCP | MB/s | TCP, MB/s | GB received | Whole edit, s |
| --- | --- | --- | --- | --- | --- |
| Tasks | 0.59, 0.42, 0.50 | 1,387, 1,108, 1,464 | 2,357, 2,654, 2,915 | 3.5, 3.9, 3.5 | 5.5, 6.4, 5.5 |
| xarray | 0.56, 0.49, 0.48 | 1,432, 1,308, 1,402 | 2,538, 2,695, 2,923 | 3.5 | 6.1, 6.1, 6.0 |

The excess is gone in two of three task edits. In the other, tasks moved after their download.

Counting hedged reads towards the mean duration failed its test: each one raised the threshold for the next, so 20 concurrent
reads from a silent node were not all hedged within a minute.

## One machine

`benchmarks/new_workers.sh` gives each machine a network namespace, with TLS and a rate limit but no delay. There were 6 workers
and 470 MB of compressed inputs.

| Store nodes | Load on 32 cores | Version | Tasks | xarray |
| --- | --- | --- | --- | --- |
| 2 at 2 Gb/s | 1 to 9 | c7d1fd7 | 0.97, 0.73, 0.93 | |
| 2 at 2 Gb/s | 13 and rising | 96f8f15 | 0.94, 0.55, 0.81 | 0.68, 0.67, 0.43 |
| 2 at 2 Gb/s | 40 to 63 | 539af4c | 0.86, 0.51 | 0.60, 0.68 |
| 2 at 2 Gb/s | 39 to 41 | ce62a20 | 0.59, 0.75, 0.73 | 0.68, 0.77, 0.78 |
| 8 at 200 to 500 Mb/s, with one slot per worker | 37 to 41 | ce62a20 | 0.89, 1.00, 0.99 | 0.97, 1.01, 0.92 |
| 6 at 150 to 400 Mb/s | 53 to 79 | Without the hedge budget | 1.15, 0.94, 1.18 | 1.10, 1.11, 1.18 |
| 6 at 150 to 400 Mb/s | 53 to 55 | With it | 1.22, 1.22, 1.22 | 1.16, 1.24, 1.15 |

- Under load, the fast links measure the scheduler: a store node's event loop ran for a quarter of the time, and waited for a
  core for 50 to 70%. They were not repeated on an idle machine after the changes.
- The six unequal links add up to 188 MB/s, of which the last row reaches 76 to 82%. Of the eight, the edits use 53 to 61%.
- **Roofline.** A store node's event loop takes 2.2 to 2.6 ms per MB sent, with the queue's work. One node therefore serves at
  most about 400 MB/s of this edit, whatever its link.
