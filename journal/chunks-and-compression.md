# Fixed or content-defined chunks, and compression

## Problem

Chunking decides how much two versions of a value share. It also sits inside identity: a value's digest is the
root of its Merkle tree, so every argument, every mutation check and every input file is chunked, including the
6 TB of inputs that are never stored. Compression decides how much of the 2 TB of results crosses the network twice.

All figures are from `python -m benchmarks.chunking` and from `recell.put` on three local store nodes, on a shared
32-core machine. The data is a synthetic 180 × 360 float32 temperature field with noise of 0.5 K.

## Chunking

| One core, 95 MB | Fixed 1 MiB | FastCDC, 1 MiB average |
| --- | --- | --- |
| Cut and hash | 4.07 GB/s | 1.39 GB/s |
| Reused after appending 31 days | 92% | 91% |
| Reused after overwriting 31 days | 90% | 87% |
| Reused after shifting the window by 31 days | 0% | 88% |
| Reused after an anomaly, a threshold or a regional subset | 0% | 0% |

Both were built into the product. Commit 37e7928 has content-defined chunks. Three alternating runs, 189 MB:

| Seconds | Fixed | Content-defined |
| --- | --- | --- |
| First put | 1.04, 0.76, 0.67 | 0.87, 0.84, 0.68 |
| Put of an equal value | 0.04, 0.04, 0.03 | 0.14, 0.10, 0.11 |
| Put of a shifted window | 0.94, 0.71, 0.72 | 0.20, 0.18, 0.25 |

**Chosen: fixed.** Content-defined cuts win one of six edits, and triple the cost of recognizing an unchanged value,
which is what a replay engine does most. Each large buffer starts a new chunk, so the shift that content-defined
chunking usually repairs, a header that changes length, does not occur: an array has the same chunks in any container.

## Compression

Each chunk of 32 KiB or more tries three codecs on an 8 KiB sample, and stays raw unless one saves a quarter.

| Field | Codec chosen | Ratio | Encode, GB/s per core | Decode and verify, GB/s |
| --- | --- | --- | --- | --- |
| Temperature, float32 | shuffle 4, zstd | 1.79 | 0.30 | 0.67 |
| The same cast to float64 | shuffle 8, zstd | 3.32 | 0.39 | 0.99 |
| Anomaly | shuffle 4, zstd | 1.71 | 0.22 | 0.54 |
| NaN below a threshold | zstd | 12.4 | 0.58 | 1.30 |
| Boolean mask | zstd | 56 | 1.18 | 1.48 |
| Uniform random float64 | raw | 1.00 | 4.05 | 4.00 |

On loopback compression loses: the 189 MB put took 0.58, 0.44 and 0.33 s raw, against 1.04, 0.76 and 0.67 s.
**It is on anyway**, because one core encodes faster than a 1 Gb/s link carries the result, and it nearly halves two
copies on disk and the bundle. That gain over a slow link is inferred from the rates, not measured here. Digests
cover uncompressed bytes, so the rule can change without invalidating anything.

## What did not work

- The shuffle uses strided `bytes` slices, at 0.44 GB/s. `bytearray` slices were expected to be faster and gave 0.34.
- NumPy shuffles at 2.4 GB/s, but it is optional, and store nodes and an unchanged notebook must not import it. It is
  now used where it is already loaded ([checkpoint-speed.md](checkpoint-speed.md)).
- Blosc has since replaced this shuffle ([data-path.md](data-path.md)).
