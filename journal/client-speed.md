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

## What remains

The client spends about 50 µs per 16 KiB result, against the 17 µs roofline. The rest is per-blob Python work in the
routing, verification and decoding layers.
