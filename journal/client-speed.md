# Fetching results in the client

## Problem

With 40,000 saved results of 16 KiB, lookups took 0.3 s and fetching the 655 MB took over 4 s. The roofline for one
Python process is about 0.7 s: 0.18 s of hashing at 3.6 GB/s, about 0.3 s on the loopback socket, and one copy into the
values. The profile was flat, but the process had 347,000 page faults where the values themselves need 160,000.

## Changes, each by itself

One or two runs each on a machine with a load average above 50, so the fault counts and system time are the reliable columns.

| Version | Fetch, s | System CPU, s | Page faults |
| --- | --- | --- | --- |
| Fetch 1,024 results, then deserialize them | 4.3–4.6 | 1.4–1.6 | 347,000 |
| Four 2 MiB batches in flight while earlier ones are deserialized | 3.9 | 1.4–1.8 | 278,000 |
| Also stop glibc from trimming freed buffers | 2.3 | 0.7 | 173,000 |

Pipelining was the first guess and gained little, because receiving, hashing and unpickling share the GIL. The larger
cost was glibc returning each message buffer to the kernel and faulting it in again.

On an idle machine, with 8,000 results and three alternating runs, the commit with both took 0.47 s (0.43–0.54) against
the baseline's 0.55 s (0.55–0.69). Page faults are much cheaper there, and other changes were in that commit too.
Large frames are also assembled in huge pages, which avoids zero-filling under the GIL; that was not measured separately.

## Page faults, and which thread verifies

The unchanged map still took 2.3 s, as long as joblib. The first roofline was too low: it left out the page faults of the
values, and it assumed data in the cache. Measured by themselves, per 16 KiB result:

| Step | µs |
| --- | --- |
| Faulting in 4 new pages for the value | 10 to 11 |
| The same with `MADV_POPULATE_WRITE`; with huge pages | 7 to 8; 36 to 41 |
| BLAKE3 after a 4-byte prefix; with the body first | 12; 4 |
| Copying from the cache; from memory, in the profile | 0.4; 2.2 |
| Connecting, fingerprinting and the lookup | 6 |

So a blob's body is now hashed before its child list. The faults happened inside `pickle.loads`, with the GIL held. Now the
consumer allocates a block for each batch, another thread writes to it without the GIL, and the consumer frees it just
before it unpickles. This relies on `malloc` reusing the block. With 32 MiB batches, which glibc maps separately, the gain is lost.

Whole map on an idle machine, median (range) of three, all from one commit:

| Version | Seconds |
| --- | --- |
| The consumer verifies, 4 MiB batches, no prefaulting | 1.85 (1.73–1.98) |
| With prefaulting (3d82ab3) | 1.51 (1.50–1.78); repeated last, 1.66 (1.55–1.72) |
| The same with 2 MiB batches; 16 MiB batches | 1.95 (1.71–2.05); 1.24 (1.22–1.45) |
| The I/O thread verifies, 1 MiB batches; 4 MiB batches | 2.16 (2.05–2.18); 1.43 (1.42–1.55) |
| The I/O thread verifies, 8 MiB batches (chosen, 7724922) | 1.30 (1.24–1.30) |

Verifying on the consumer should have overlapped hashing with receiving. It did not: the wall time stayed the sum of both
threads' CPU time. BLAKE3 releases the GIL for 4 µs per blob, which wakes the waiting thread too late for it to do
anything, and about 15% of the profile was in the scheduler. Verifying on the I/O thread is as fast with half the memory in
flight, and no unverified blob leaves `ContentClient`. More batches in flight, a shorter switch interval and pinning to
four cores changed nothing. Disabling the cyclic collector gained less than the noise.

## Less work under the GIL

The map took 1.24 s, half of joblib's time; the target is a third. The profile had no step above a fifth. Each change
below was switched off by itself, in 21 alternating runs at a load average of 20. Median (quartiles), in seconds:

| Version | Seconds | Verdict |
| --- | --- | --- |
| All changes | 0.99 (0.93–1.04) | |
| The I/O thread verifies small blobs, instead of the consumer | 1.13 (1.09–1.18) | The consumer verifies. It then reads each blob from memory once, and the I/O thread copies from the socket meanwhile. The iterator of `ContentClient` does it, so no unverified blob leaves that class. |
| Receive buffers are zero-filled | 1.05 (0.99–1.08) | They are uninitialized. |
| One-frame blobs take the general path | 1.02 (0.95–1.08) | The shorter path stays: 7 lines. |
| A decoding context per value, instead of a shared one (f652305) | 0.99 (0.97–1.05) | Sharing was removed. |
| 8 MiB batches, instead of 16 MiB (f652305) | 0.98 (0.90–1.04) | 8 MiB. |
| In addition, the consumer routes the requests, decodes the responses and reuses one hasher | 0.92 (0.85–0.98) | Not kept. It is a second store client without retries or fallbacks, and still misses the target. |

Six idle runs of each could not resolve these differences. Together they gave 1.04 s (0.98–1.13) against 1.23 s
(1.17–1.39) at f7a999a, in nine idle runs each. No gain came from `SO_RCVLOWAT`, although it removed a third of the context
switches, from six batches in flight, or from pinning each thread to a core.

`RefList.result` also fetched nothing before a block of 1,024 tasks had finished, and left three batches to load after the
last task. Blocks now shrink towards the end of a running map. With 12 workers, the wait after the last task of T2 fell
from about 0.06 s (loaded) to 0.03 s (idle).

## What remains

Medians of six idle runs with timers, which took 1.08 s. The last two rows are divided by the CPU time of loaded runs.

| The consuming thread | Seconds |
| --- | --- |
| Connects, serializes the arguments and forms batches | 0.15 |
| Waits for lookups | 0.02 |
| Waits for batches, mostly while the I/O thread still fingerprints | 0.16 |
| Verifies and unpickles: CPU time | 0.48 |
| Waits for the GIL meanwhile | 0.25 |

A bare loop that only hashes and unpickles received messages into reused memory takes 5.4 µs per result, or 0.22 s. With
the 0.22 s of the same map without stored results, the limit for one Python process is 0.44 s. Each of the three store nodes
needs 0.5 s of CPU time, starting 0.1 s into the run, so they limit it to 0.6 s.

Hashing cannot overlap the rest: it releases the GIL for 4 µs at a time, which is less than a thread takes to wake. That
needs either a hash call that takes many buffers, which the library lacks, or helper processes that verify. Those were not
built, for at most 0.25 s on 655 MB. One digest of a whole response, computed by the store, would take one call, but the
client would no longer verify each result against its own digest.

## One call at a time

Client wall time per call in µs, for 2,000 calls. One run each, on a loaded machine.

| Pattern | Before | After | Change |
| --- | --- | --- | --- |
| `f.submit(i)` | 1,025 | 585 | The view and the snapshot are reused while they are equal. The globals are still hashed per call. |
| `f.submit(1, scale=i)` | 1,154 | 572 | Also, a single call's keywords travel with the call. Each call used to be a group and a lease of its own. |
| `Executor.submit`, 2 KB results | 1,718 | 723 | Also, the results of finished futures are fetched together. |
| `ref.result()` over a `RefList` | 652 | 95 | Reading ahead after two consecutive reads. |
| `Executor.map` | 877 | 91 | The same. |

In a traced kernel, every `submit` releases the GIL in `getcwd`, so the I/O thread sent one lookup per call. A single call now
starts after 0.6 ms per pending call, and at most 5 ms. A lone call has no delay. For 8,000 submits in `recell run`, that and a
cheaper search for accessors took 1,035 µs per call to 646 µs, and 606 to 416 µs with saved results (one run each, loaded).
Appending calls to one batch would save more, but the queue could then no longer cancel one of them.

Most of a `submit` is the function's snapshot. Skipping the hash of the globals would need proof that none was mutated, and a wrong proof is a stale answer.
