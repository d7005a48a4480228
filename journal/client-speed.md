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

## What remains

The map takes 1.24 s (1.13–1.40), half of joblib's time; the target is a third. The client's two threads run almost in
turn: 6 µs per result to look it up, 4.5 to hash it, about 5 in two copies, and the rest in a flat tail of Python work and
allocation. Each store node needs 0.55 s too. Overlap needs either a hash call that takes many buffers, which the library
lacks, or helper processes that verify into shared memory. The second was not built: it would add process start-up to
every fetch, to gain at most 0.7 s on 655 MB.

## One call at a time

Client wall time per call in µs, for 2,000 calls. One run each, on a loaded machine.

| Pattern | Before | After | Change |
| --- | --- | --- | --- |
| `f.submit(i)` | 1,025 | 585 | The view and the snapshot are reused while they are equal. The globals are still hashed per call. |
| `f.submit(1, scale=i)` | 1,154 | 572 | Also, a single call's keywords travel with the call. Each call used to be a group and a lease of its own. |
| `Executor.submit`, 2 KB results | 1,718 | 723 | Also, the results of finished futures are fetched together. |
| `ref.result()` over a `RefList` | 652 | 95 | Reading ahead after two consecutive reads. |
| `Executor.map` | 877 | 91 | The same. |

Skipping the hash of the globals would need proof that none was mutated, and a wrong proof is a stale answer.
