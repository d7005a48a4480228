# Running a chain of user functions on one worker

## Problem

Each call of a user function is a saved task, so `x.map_blocks(f).map_blocks(g)` fetched every result of `f` from the
store on an arbitrary worker. Dask fuses the two and moves nothing.

## Options

| Option | Outcome |
| --- | --- |
| One task for the chain, returning every link's result | Not built. Its identity covers all links, so editing `g` reruns `f`, equal bytes from an edited `f` rerun `g`, and a crash in `g` loses `f`. |
| The task looks up and publishes an entry per link | Not built. Reads, written files, output and volatility are recorded per task, and a link would hold no claim, so two users would both run it. |
| Reserve the consumer for the producer for 0.5 s | Measured in [result-placement.md](result-placement.md): 16 to 32% faster on network-bound pipelines, 1 to 9% slower on others. |
| Offer the consumer to the producer | Chosen. |

The queue tells the client which worker produced a result of 1 MiB or more. If a call is the first consumer of exactly
one such result, its queue leases it to that worker at once, unless it is another user's turn. The worker keeps its
last 128 MiB of chunks. Reservations probably lost because tasks waited while other workers idled, so a busy worker
declines when no queue has a backlog, and otherwise waits at most 0.1 s plus the time of the transfer at 50 MB/s.
Every link stays an ordinary task, so reuse and failure handling are unchanged.

## Measured

`function_chain` of `benchmarks/dask_graphs.py` over 5 years (three cheap functions, 60 blocks of 8 MB), 3 stores and
5 workers on one loaded machine, 3 alternating runs. The switch was `MIN_LOCAL_INPUT_SIZE`.

| | Wall time | CPU time of the stores |
| --- | --- | --- |
| No offers | 4.29 s (4.27 to 4.45) | 14.7 s |
| Offers | 3.93 s (3.90 to 3.95) | 12.2 s |

The gain is small because saving two copies of every result remains, and loopback is fast. Offers were not measured
on a real network.
