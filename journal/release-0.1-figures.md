# Figures, rooflines and profiles of release 0.1.0

This is the full record of T1 to T20 as release 0.1.0 (9b181f8) published it. [docs/performance.md](../docs/performance.md) has the current figures.

The figure that matters is the **overhead** of an edit: the wait, minus the unavoidable time of the affected tasks
(their CPU time divided by the worker slots, or their critical path if that is longer).

recell runs with its defaults: tracing, verification, authentication, fsync and two copies. No peer keeps two copies.
Results are a median and range of three runs, unless the row says otherwise. They come from several commits shortly
before the release; [the comparison with the baseline](final-against-baseline.md) names those of T1 to T6 and T8.
Profiles come from separate runs. On a *contended host*, other tenants delayed the virtual CPUs.

| Hardware | Description |
| --- | --- |
| Idle | One 32-core AMD EPYC virtual machine, 125 GiB, ext4, Python 3.11. 3 store nodes and 12 workers. One core hashes 3.3 GB/s. The disk writes about 2 GB/s from memory, and copies a file at about 1.1 GB/s, with fsync. |
| Cluster | Virtual machines with varying processors, a tunnelled network (round trip of 2 ms or more), etcd and mutual TLS. 2 cores per store node, 1 per worker, and 8 client machines of 8 cores. Except for T11, T16 and T20, these rows time a `map` until every result is saved, **without the start-up and checkpoint of `recell run`**. |
| Two sites | Two clusters of 8 four-core store nodes, 80 ms apart, with TLS over tunnels whose speed differs by up to 10× between machines. Disks write 0.8 GB/s or more each, so the network is the limit. The bundle is in SeaweedFS on 8 more machines, which have 8 cores so that it is not the limit, and which also run the author's workers. Each partner node has its own S3 gateway. Two runs, each on its own machines. |

## Targets

Install `.[benchmarks]` and restic. Each command follows `python -m benchmarks.`, and `load` also takes
[cluster files](../docs/execution.md#generating-load).

| # | Workload | Target | Measured | Peer | Verdict | Roofline and bottleneck | Command | Hardware |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| T1 | 40,000 no-op tasks, cold. Each appends a byte to a log. | 3× joblib.Memory, 10× Dask | 0.82 s (0.78–0.87) | joblib 3.63 s (3.59–3.80). Dask 36.3 s against 0.91 s, in one run of an older commit on a contended host. | Met (4.4×; 40×) | A bare loop takes 0.06 s, and the cached map 0.24 s. A task takes 121 µs of CPU time, and 44 µs in the supervisor for its `open`: 0.55 s on 12 slots. | `one_machine --suites fanout` | Idle |
| T2 | 40,000 tasks of 10 ms and 16 KiB, cold: time above the 33.3 s bound | A third of joblib's | 1.90 s (1.40–1.93) | joblib 3.36 s (2.99–3.82) | **Missed** (0.56 of joblib's) | Of 1.71 s: isolating and recording tasks 0.60 s, with cold caches; tracing their `open` 0.42 s; gaps between leases 0.24 s; tasks off their core 0.23 s; start 0.16 s; end 0.06 s. A bare loop is 0.04 s above the bound, and a minimal Python supervisor adds 0.24 s. [Profile](task-overhead.md). | As T1; stages: `one_machine.slot_times` | Idle |
| T3 | T1 again in a new process, results fetched: unchanged; 1% changed | 3× joblib | 0.24 s (0.23–0.44); 0.29 s (0.25–0.39) | 1.25 s (1.19–1.28); 1.10 s (1.08–1.17) | Met (5.2×; 3.7×); just under 3× in the worst run | 6 µs per task. One client process fingerprints every argument. | As T1 | Idle |
| | The same for T2 | 3× joblib | 1.09 s (1.01–1.20); 1.26 s (1.22–1.39) | 2.43 s (2.41–2.74); 2.24 s (2.14–2.39) | **Missed** (2.2×; 1.8×) | One process needs 0.44 s to look up, hash and unpickle, and three store nodes 0.6 s to serve. Of 1.08 s, verifying and unpickling take 0.48 s, waiting for the GIL 0.25 s, waiting for lookups and batches 0.18 s, and connecting and serializing 0.15 s. [Profile](client-speed.md). | As T1 | Idle |
| T4 | Unchanged 15-cell notebook with 1 GB of state, whole command | Half of nbclient's time on trivial cells | 0.46 s (0.42–0.48), 6 runs | nbclient 1.34 s (1.03–4.13). marimo 2.95 s (2.92–2.98), in other runs. | Met (0.34; 0.44 of nbclient's fastest run) | Python start-up and cell lookups; no state is loaded. | `one_machine --suites state` | Idle; 3 runs on a contended host |
| T5 | Time added by checkpointing 1 GB of arrays and frames | Half of dill with fsync | 0.75 s (0.34–1.05), 6 runs; 1.57 s with the fixed cost of a run | dill 1.48 s (1.11–2.85) | **Missed** (0.51 of dill; 0.44 and 0.71 in the two sets of 3 runs) | The disk writes both copies in 0.82 s, which can overlap the 0.69 s of computing the state, so the bound is about 0.1 s. The upload takes 1.2 to 1.5 s (loaded machine): the client's event loop and each store's spend 0.7 s per GB, mostly copying. A cell that reads the previous one's value gets no overlap. [Profile](checkpoint-speed.md). | As T4 | As T4 |
| T6 | Overhead of the cell 9 edit of the heatwave example: 40,000 files, another user, empty client cache | At most T4's nbclient time, library imports apart | 3.94 s (2.72–5.09), 15 edits. Without the 1.41 to 1.95 s that the imports take in plain Python: 2.53 s (1.31–3.14). The first run takes 33.6 s (25.5–35.6), and an unchanged one 0.67 s (0.65–0.90). | nbclient 1.32 s (1.22–1.35) | **Missed** (1.9 times nbclient) | One fresh process needs 1.70 s for IPython, the imports and the cells' code (1.76 to 2.64 s in these runs). An edit runs Python code under one GIL for 95% of its time. Of 3.39 s: imports under hooks 1.75, the cells' code 0.56, start-up and exit 0.49, capturing and loading state 0.27, saves, lookups, validation and tasks 0.31. [All stages](edit-latency.md). | `edit_overhead --edits 5 --timelines 3` | Idle, on a contended host |
| | 1,000 such edits by 16 concurrent users, on an older commit | The same | Median 6.23 s, p99 9.51 s; without each edit's own import time 3.54 s and 5.97 s | | **Missed** | The 16 kernels share the machine with the cluster, and kept 22 of its 32 virtual CPUs busy. | `edit_distribution --users 16` | Idle |
| T7 | Export; import of 4 GB | 2× restic per copy written | 3.06 s (2.93–3.47); 5.56 s (5.21–5.71) for two copies | restic 8.27 s (7.98–8.41); 9.41 s (9.39–9.49) | Met (2.7×; 3.4×) | The disk: `cp` with fsync takes 3.49 s (2.97–3.59) for one copy. | `bundles local` | Idle |
| | The same with 1 GB | The same | 1.41 s (1.37–2.35); 2.21 s (2.09–2.44) | restic 2.92 s (2.71–2.97); 3.11 s (2.94–3.19) | Met (2.1×; 2.8×) | `cp` with fsync takes 1.11 s (1.01–1.24). | `bundles local --size-gb 1` | Idle |
| | The same with 10 GB | The same | 6.39 s; 26.3 s. One run; two more exceeded the time allowed for the whole benchmark. | restic 19.5 s; 22.5 s | Export met (3.0×); import **missed** (1.7×) | `cp` with fsync takes 11.9 s for one copy, so 23.9 s for two. On a loaded machine the disk was busy for 89% of the import. 50 GB does not fit on this disk. | `bundles local --size-gb 10` | Idle |
| T8 | 12 ordinary cells, first run | ipykernel plus 10%, 20 ms, 2.7 s per GB of state and 0.3 s per GB read | Assignment 0.021 s (0.019–0.025), imports 1.09 s (0.94–1.24), 40 netCDF writes 1.07 s (1.02–1.19) and reads 0.29 s (0.25–0.29), plot 0.39 s (0.37–0.45), all 12 cells 5.76 s (5.67–6.31). 6 runs. [All cells](final-against-baseline.md#ordinary-cells). | ipykernel 0.008, 0.80, 0.68, 0.13, 0.23, 4.38 s | **Missed** in 5 of 12 cells | Recording six system calls per file; hooks and filter add 10% to imports; a figure serializes in 31 ms against C pickle's 7. The miss of `iterrows` (by 2 ms) is not explained. | `kernel_overhead --timeline` | Idle |
| T9 | xarray anomaly over netCDF, 20,366 tasks: cold; threshold edit | 2× Dask; 10× Dask | 2.72 s (2.70–2.78); 2.35 s (2.30–2.58) | Dask 13.7 s (12.8–13.9); 12.8 s (12.2–13.4) | Cold met (5.0×); edit **missed** (5.4×) | xarray takes 1.48 s to open the files and build the graph, which limits any scheduler to 8.7×. `compute` takes 0.88 s (0.85–0.92) against Dask's 10.4 s. On a loaded machine 42% of it is planning, 53% waiting for two levels of tasks and 3% assembly. | `xarray_anomaly` | Idle |
| | The same with a median filter, two runs (a third timed out) | The same | 20.6 and 21.1 s; 3.0 and 3.3 s | Dask 27.4 and 28.5 s; 25.8 and 26.2 s | Cold **missed** (1.3×); edit **missed** (8.3×) | The filter takes 1.5 s per block (an earlier measurement), so 120 blocks on 12 workers take 15 s, and the cold limit is about 1.7×. The edit spends 1.5 s in xarray and 1.7 s in `compute`, most of it fetching 948 MB of saved blocks. A later planner fix cut a similar `compute` from 2.1 to 1.65 s on a loaded machine; this row was not measured again. | As above | Idle |
| | A plain reduction | Stores under 10% of the bytes read | 0.5% | | Met | | As above | Idle |
| T10 | Proving 40,000 input files unchanged, from the encoded record | 2× one `stat` each, no file read | 0.128 s (0.115–0.160), or 1.00× (0.70–1.22); no file read. 9 runs. | `os.stat` loop 0.131 s | Met | Starting a subprocess and decoding the record, then the `stat` calls in parallel. | `input_validation` | The same machine, shared with other work |
| T11 | 40,000 one-second tasks, whole `recell run`: on 400 workers; on 1,000 nodes (960 workers) | Overhead of at most 3 s | 400 one-core machines: 6.12 s (5.74–6.38). 400 slots, 7 per 8-core machine, with 8 store nodes: 2.67 s, one run. 1,000 nodes: 4.68 s (4.46–4.71), on an older commit. | Not run | **Missed** on one-core machines; met in the one run with a spare core | Limit on one-core machines: 2.9 s. A bare spin loop loses 2.4% while the tunnel has links to 32 store nodes, and slots end half a task apart. Tasks lose 3.7 s: 0.2 s to the worker, 2.3 s to the tunnel and system, 1.2 s to the hypervisor. Start-up takes 0.9 s, idle slots 1.0 s and the commit 0.5 s. [Details](worker-overhead.md). | `load notebook --size 16384` | Cluster |
| T12 | Saved no-op tasks per second, with 6 users and 16 workers per 4 store nodes | 50,000, and 80% of linear from 4 to 32 store nodes | 4 stores: 109,000 (86,000–122,000; eight clusters, three runs). 32 stores: 649,000 (627,000–656,000). | Not run | Rate met; scaling **missed** (75%) | Every map waits for the slowest machine's one Python thread. Eight times the slowest cluster of 4 is 727,000 (84%). That machine is saturated, and needs 20% more CPU per task among 32 nodes, where a node handles 1.6× the requests. [Details](store-scaling.md). | `load throughput --edits 6` | Cluster, with 6-core clients and 8 workers per 8-core machine |
| T13 | Storm: 60 users change 40,000 fingerprints each | All looked up in 5 s, memory bounded | Slowest user 1.28 s (1.25–1.43). Client 58 MiB, store nodes at most 191 MiB. | None | Met | 32 store nodes; not profiled. The tasks are then cancelled, so no answers are checked. | `load storm` | Cluster |
| T14 | Edits of 4 one-second tasks during that storm, 400 workers | Overhead p99 of at most 3 s | Median 0.27 s, p99 1.04 s, maximum 1.89 s. One run of 1,000 edits, all during the storm. | None | Met | Running tasks are not preempted, so an edit waits for a slot. | `load fan-out --tasks 4 --edits 50` | Cluster |
| T15 | 60 users rerun the same edit | At most 1.01 executions per fingerprint | 4,000 executions for 4,000 fingerprints. One run, in which 7 users started late. | None | Met | The limit is 1. | `load same-edit --tasks 4000` | Cluster |
| T16 | A store node and a tenth of the workers lose power at full load: 400 workers; 1,000 nodes | No run fails; at most 5 s added | The run succeeded, with about 0.1 s added beyond the lost capacity (estimated from idle time). No promise violation. One run each. | None | Met at both sizes | Workers pull from the other queues during the failover. Busy slots fell from 398 to 353, and from 959 to 850, in mid-run. | `load notebook --size 16384 --tasks 20000`; `60000` | Cluster |
| | The controller is killed; store traffic only, 8 store nodes | The same | Slowest round 2.13 s (2.02–2.23) | None | Met. With etcd and 20 workers, a 10 s map during which the controller was killed took no longer. | Failure detection timeouts. | `store_failover --stores 8 --entries 100000` | Idle |
| T17 | One map of 1,000,000 tasks | Cost per task within 1.5× of 40,000; kernel of at most 1 GB | 21.0 µs per task, one run, against 27.7 µs (26.8–35.6). Client 301 MiB. | None | Met | Not profiled. | `load fan-out --tasks 1000000 --task-seconds 0` | Cluster |
| | An index of 100 million entries | The same | Map of 40,000 new no-op tasks: 0.56 s (0.53–0.76) against 0.70 s (0.52–0.84) nearly empty, 7 runs each. 1,000,000 tasks: 12.1 s against 12.7 s, one run each; client 442 MiB. 40,000 hits: 0.15 s against 0.17 s. | None | Met (0.8×; 1.0×) | Index inserts are off the request path, and one map does not saturate the stores. The index (1.6 GB a node) fitted in memory. Filling it took 175 s. | `index_fill CLUSTER_FILE`, with `load fan-out --task-seconds 0` before and after | Cluster: 32 stores, 16 workers |
| T18 | Export; import of 50 GB | 70% of the slower of network and disk; flat memory over 10× the size | 1,268 and 1,056 MB/s; 435 and 488 MB/s. At 5 GB, with the fixed costs: 421 and 403; 227 and 271 MB/s. Memory grows by at most 1.4× (exporting client 88 to 125 MB, largest store node 1,048 to 1,428 MB). | Plain TCP on the same routes, second copy included: 2,083 and 1,660; 589 and 795 MB/s | **Missed** (61% and 64%; 74% and 61%) | Export moves packs at 74% and 79% of TCP, after 7 to 9 s of start-up and selecting 120,000 task entries. Import starts after 7 to 8 s, and ends with 27 and 7 s in which one slow link from a primary to its backup (31 and 55 MB/s) runs alone. [Profiles](bulk-transfers.md). | `bundles export URL --size-gb 50 --small-tasks 120000 --input-gb 1`, then `bundles import URL --attach --input-gb 1`; `tcp_limit` | Two sites |
| | Tasks write; read 50 GB of 16 MiB results, whole command | The same | 765 and 671 MB/s; 2,056 and 2,176 MB/s. At 5 GB: 608 and 482; 1,351 and 1,064 MB/s. | Plain TCP: 935 and 711; 2,574 and 2,570 MB/s | Met at 50 GB (82% and 94%; 80% and 85%); **missed** at 5 GB (41–68%) | TCP gives each node an equal share, as hashing does. If fast routes may carry more, it reaches 1,397 and 756; 2,892 and 3,238 MB/s, and the fractions are 55% and 89%; 71% and 67%. No processor is saturated. | Printed by the same `bundles export` | Two sites |
| T19 | A partner attaches a bundle, then reads a first variable; or reruns with nothing executed | At most 10 s at any size | 5 GB: 8.7 and 9.8 s; 5.8 and 5.6 s. 50 GB: 9.9 and 9.1 s; 6.3 and 6.6 s. Apart: a rerun that first hashes 1 GB of local inputs takes 0.9 to 1.3 s. | Until durable: 22 and 18 s; 115 and 103 s | Met, narrowly | Attaching takes 3.6–4.2 s at both sizes: loading `s3fs`, then sequential round trips. The first reads share the links with ingestion. | As T18 | Two sites |
| T20 | GC of half of a 50 GB store (1 MB results) during edits by 26 users and a looping export | Edit p99 of at most 1.2× | Whole command: p99 1.91 s (1,948 edits) against 1.96 s without GC (1,325); slowest 2.71 s against 2.09 s. One run. Cycle 109 s; packs 1.01× two copies; fsck clean. | None | Met (0.97×) | The limit is 1×. Maintenance pauses for four times each step while requests arrive. Not profiled at this size. | `gc_under_load run --cluster FILE --tasks 24000 --size 1040000`, and `gc_under_load edit` on 3 more machines | Cluster: 16 stores, 16 worker slots |
| | The same with a 5 GB store and 12 users | The same | p99 1.58 s (1,540 edits) against 1.44 s without GC (1,009); slowest 2.49 s against 1.69 s. One run of two cycles, 44 and 93 s, which reclaimed 2.5 and 5.0 GB; packs 1.00× two copies; fsck clean. | None | Met (1.10×) | As above. | As above, with `--tasks 2400` and `edit` on 1 more machine | Cluster: 4 stores, 4 worker slots |

The peers of T1 to T5 are joblib 1.6.0, distributed 2027.1.0, nbclient 0.11.0, dill 0.4.1 and marimo 0.26.1.
[The next section](#first-runs-against-daskdistributed) compares 21 other graphs, of which 7 are slower than in Dask.

Extrapolated to 500 GB on the two sites: 6 to 8 minutes to export, 9 to 10 s until the first variable, and 16 to 19 minutes
until the import is durable.

T16 needs spare capacity. Killing one of three saturated store nodes turned a 14.7 s publish of 2.4 million entries
into 26.8 s (one run each, on a machine shared with other work). Two nodes would need 21 s even without recovery.

## First runs against dask.distributed

Measured at 0.1.0 by `python -m benchmarks.dask_graphs --years 3`, with 3 store nodes and 12 workers on an idle 32-core AMD EPYC virtual
machine. The array is 284 MB. Seconds, as the median and range of three runs. `mean` runs first, and includes starting task
processes. `function_chain` has three formulas, and `saved_chain` the same steps as functions whose results are saved.

| Workload | recell | Dask | Speed-up |
| --- | --- | --- | --- |
| `rolling` | 0.74 (0.61–0.83) | 2.66 (2.59–2.73) | 3.6 |
| `to_netcdf` | 0.21 (0.21–0.89) | 0.71 (0.68–0.85) | 3.4 |
| `load` | 0.21 (0.19–1.55) | 0.58 (0.57–1.28) | 2.7 |
| `day_of_year` | 2.44 (2.28–2.77) | 6.19 (6.10–7.01) | 2.5 |
| `small_graphs` | 0.88 (0.82–1.00) | 1.95 (1.79–2.06) | 2.2 |
| `dataframe_csv` | 0.34 (0.31–0.38) | 0.72 (0.65–0.74) | 2.1 |
| `delayed` | 2.14 (2.05–2.28) | 4.23 (4.01–4.72) | 2.0 |
| `point_reads` | 1.23 (0.99–1.25) | 2.13 (1.96–2.31) | 1.7 |
| `weighted_mean` | 0.23 (0.22–0.41) | 0.39 (0.38–0.49) | 1.7 |
| `resample` | 0.60 (0.60–0.81) | 0.95 (0.90–1.13) | 1.6 |
| `season` | 0.41 (0.41–0.62) | 0.60 (0.59–0.75) | 1.4 |
| `function_chain` | 0.31 (0.30–0.34) | 0.36 (0.34–0.36) | 1.2 |
| `dataframe_groupby` | 0.52 (0.51–0.73) | 0.54 (0.53–0.65) | 1.0 |
| `to_zarr` | 0.77 (0.69–0.86) | 0.79 (0.75–1.00) | 1.0 |
| `bag` | 0.56 (0.55–0.58) | 0.52 (0.50–0.53) | 0.9 |
| `delayed_chain` | 1.36 (1.32–1.36) | 1.26 (1.25–1.32) | 0.9 |
| `matrix_product` | 0.32 (0.31–0.49) | 0.25 (0.24–0.28) | 0.8 |
| `dataframe_set_index` | 2.39 (2.39–3.27) | 1.66 (1.49–2.17) | 0.7 |
| `rechunk` | 1.70 (1.62–2.58) | 0.96 (0.95–1.00) | 0.6 |
| `mean` | 0.52 (0.46–0.71) | 0.24 (0.23–0.33) | 0.5 |
| `saved_chain` | 2.45 (2.44–3.49) | 0.35 (0.32–0.35) | 0.1 |

The three workloads below saved large results in that release, which Dask keeps in memory. Since 0.4.0, the slices of the last two are
[transient](../docs/dask.md#transient-values). At 0.1.0, on a shared machine of the same kind:

| Workload | Stored per copy | Writing two copies with `dd conv=fdatasync` | CPU time of stores and workers | CPU time of tasks |
| --- | --- | --- | --- | --- |
| `saved_chain` | 618 MiB | 1.0 s at best | 17.1 s | 4.8 s |
| `dataframe_set_index` | 288 MiB | 0.5 s | 13.0 s | 8.2 s |
| `rechunk` | 163 MiB | 0.25 s | 7.6 s | 4.3 s |

## Plots

One map of 40,000 no-op tasks takes 0.56, 0.54 and 0.57 s on 40, 400 and 960 workers (six runs each). The 40 workers had
8 store nodes, and the others 32.

The plots of these figures, and their samples in `benchmarks/plots`, are in release 0.3.0 (5e4fb11e).
[The comparison with the first working version](final-against-baseline.md) has the other scenarios of T6.
