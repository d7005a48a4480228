# Proving input files unchanged

## Problem

Every run has to check 40,000 input files. The lower bound is one `stat` each, and the target is twice that.

## Design

The plan was a cluster-wide cache from stat signature to digest, consulted for every file. That adds a key hash
and an index lookup per file. Instead each observation carries the signature that its file had, outside its
identity, and the cache is consulted only where that differs.

`python -m benchmarks.input_validation`: 40,000 files of 4 KiB on ext4, warm cache, nine alternating runs.

| Case | `os.stat` loop, s | recell, s | Ratio (range) | Files read |
| --- | --- | --- | --- | --- |
| Unchanged | 0.128 | 0.166 | 1.30 (1.28-1.30) | 0 |
| 1% rewritten | 0.125 | 0.190 | 1.52 (1.51-1.53) | 400 |
| All touched, no cached digests | 0.125 | 1.517 | 15.4 (11.9-16.3) | 40,000 |

- The cache key has the file's base name and signature, not its root-relative path. Inode and change time already
  identify the file, and a colleague who reaches it through a link shares the entry.
- A signature is trusted only if the file's change time is more than one timestamp tick old when hashing starts:
  11 ms on a local disk, 3 s with whole-second timestamps or without a block device. A large file is worth
  waiting one fine tick for. A small one is hashed again next time.
- Threads take over when calls average more than 200 µs, as on a network file system. That threshold, and the 4 MiB
  below which hashing is preferred to the index, are estimates. No network file system was measured.
