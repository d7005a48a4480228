# Checking a cell's files by the digest of its record

## Problem

An unchanged run of the heatwave notebook over 20,000 local files spent 130 to 160 ms on the record of its reading cell. The client fetched 1.9 MB,
started a program that decoded it and forked 8 times, and waited. On a shared file system it also decoded the record, grouped, sorted and encoded the
names, and compared every stamp. At 400,000 files that was 2.9 s of CPU time for each run of each user.

All figures are from a shared 32-core machine at a load of 30 to 60, unless stated. Every check had to find a file that was rewritten just before it.

## Roofline

A sound check needs one `stat` per file, because nothing logs the changes of an ordinary file system. From Python that took 2.5 µs with a directory
descriptor and 3.4 µs with an absolute path. On 8 cores, that is 17 ms for 40,000 files and 0.17 s for 400,000, plus two round trips. The client's
share can be constant. On a shared mount the limit is the metadata server ([shared-file-checks.md](shared-file-checks.md)).

## Design

1. The client asks for a *summary* of the record: at most 64 directories above its files, and the observations that are not files. It is a function
   of the digest, so the store node that routes it answers from memory.
2. It resolves those directories in its own view. Users whose links lead to the same data then send equal requests, which the stores merge.
3. Each worker checks its shard, which it keeps decoded, and returns what it could not prove. The client checks those as before.

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| Who may check a local file? | A worker with the same boot id, mount and user namespaces, root directory, user, groups and capabilities. It runs the client's own function, so permissions need no reasoning. | Equal mount tables, as on shared mounts. Cloned virtual machines have equal disks, inodes and times. Access classes, which need a walk of each directory. |
| Where does it run? | In resident processes, one per slot up to 8. The embedded cluster is one worker, whose threads would share one GIL with its event loop. | `statx` through io_uring, which containers often refuse. |
| How does a worker get the record? | It fetches it by its digest. | An upload by the client after a miss. It could not be verified, and is the work per file that this removes. |
| What does a later question about these files cost on a shared mount? | The proof is remembered without its paths. They are loaded once a sixteenth of the files has been asked for, minus what the run wrote meanwhile. | Loading them at once, which an edit of a threshold never needs. |

Local stamps are not remembered, so two local records that overlap are both checked. On a shared mount, a second record with the
same directories is compared with the remembered stamps in the client. So is any record once the run has written a file, since MooseFS's delay depends on the names.

## Measurements

`python -m benchmarks.record_checks`, methods alternating. Seconds, median (range) of 3 to 5. "Client" is the earlier path, which remains for sites
without such workers. Its CPU time includes its subprocesses.

| Files and workers | Client | Its CPU | By digest | Its CPU | One `stat` loop |
| --- | --- | --- | --- | --- | --- |
| 40,000 local; 4 workers | 0.130 (0.109-0.145) | 0.28 | 0.055 (0.055-0.074) | 0.01 | 0.094 |
| The same; one embedded worker with 4 slots | 0.125 (0.123-0.142) | 0.30 | 0.057 (0.053-0.061) | 0.01 | 0.125 |
| 400,000 local; 8 workers | 1.63 (1.51-1.69) | 2.9 | 0.445 (0.413-0.482) | 0.01 | 1.34 |
| 40,000 local; 8 workers; 8 users at once, as threads | 0.71 (0.69-0.78) | 2.7 | 0.183 (0.154-0.195) | 0.07 | 0.19 |
| 40,000 on the tests' FUSE mount; 4 workers; load up to 340 | 9.8 (8.2-12.6) | 0.25 | 7.9 (7.0-9.3) | 0.04 | |

The FUSE row shows only the client's CPU time. Its one Python server limits both methods, and 400,000 files were not run on it.
The local check takes about 2.5 times its roofline under that load.

**The first check is slower:** 0.36 s against 0.15 s for 40,000 files, and 2.6 s against 1.5 s for 400,000. The processes start, and each fetches and
decodes the whole record. That would have been every colleague's first edit, so saving a cell now sends the same requests from a thread. The first
check after a worker restarts still pays.

## The small records cost more

The wrong guess was that the large record was the cost of checking. The other 14 records of the notebook, of 28 bytes to 49 KB, took 189 ms of
CPU time. Each repeated the search for edits in the installed packages that its cell used, which is a `stat` of every source file.

| Change | Its own measurement | Before | After |
| --- | --- | --- | --- |
| The record is checked by digest | The reading cell's check, 20,000 files; one or two runs | 130, 160 ms | 63 ms |
| A package is examined once, until a cell executes or a period begins | CPU time of the small records, three alternating runs | 187-190 ms | 69-75 ms |
| The search for guarded files looks for the written paths in the encoded record | Decodings of the large record per edit, by reading the code; not timed | 2 | 0 |
| The check starts with the prefetch of the likely cells, and any execution or file change of the run discards it | The wait for that record at its cell's lookup, three alternating runs | 82, 126, 74 ms | 3, 23, 1 ms |
| Only the source lines of a package's RECORD are matched | CPU time for six packages, median of five | 20.5 ms | 15.9 ms |
| The recorded digests are loaded only once hashing would cost as much | Not timed | | |

## Tried and dropped

| Option | Result |
| --- | --- |
| `stat` relative to a directory descriptor, in a loop of C callables | 3.9 µs per file against 5.1 µs, before the tests of device and access. It would be a second copy of the rule for a quarter of the time. |

## Independent test

Real runs and a kernel over 2,600 files, local and on the FUSE mount, gave the right answer after each of these: a rewrite with equal size and
modification time, a removal, an addition, a swapped directory, a colleague's copy, an import, a write by an earlier cell, task or subprocess,
and paused or dead workers. So did checks that began while those of two other users ran.

One stopped record process cost every later run 20 s (21.0 and 21.3 s against 0.7 s), and kept a thread of its worker for each request. The worker
still answered pings, so nothing replaced the process. It is now killed after 10 s, plus time for decoding. Paused workers still delay a check
of local files that needs no worker: 2.9 and 3.2 s with both paused, on a heavily loaded machine.

[hedged-file-checks.md](hedged-file-checks.md) continues with slow and replaced workers, and the [last section](#what-still-grew-with-the-files-in-an-edit) with the client.

## The first run's calls per file

`strace` of a cell that reads small local files shows five status calls by recell for each, beside Python's own two. One takes the signature at the
open, one looks for a known digest, two enclose the hashing, and the last shows that the file did not change while the variables were captured. Each
guards against a change at another time, and together they cost less than the two thread switches with which each file was hashed on an
[isolated thread](bugs/hashing-released-posix-locks.md). One switch now serves up to 32 files. For 3,000 files, three alternating runs of three at a
load above 300, hashing took a median of 59 µs of CPU time per file before (41-155) and 34 µs after (29-122).

## What still grew with the files in an edit

A sampling profile of the archive edit of one member on MooseFS, with 20,000 files, and of a local edit below 200,000 files. Single runs on a shared machine.

| Found | Cost | Change | Afterwards |
| --- | --- | --- | --- |
| The first cell's few probes waited for the lock of the large check, so the notebook's imports could not overlap that check. | Cell 1 took 1.3 to 1.45 s | Fewer than 200 paths do not wait for it. Only existing files count towards the 32 that may skip MooseFS's wait. | 0.5 s; 0.83 s of imports ran during the check |
| Two records had the same files: the opening cell's, and that of an earlier edit. Whichever began second was checked in the client. | Two records decoded and compared: about 0.1 s | A worker computes the *difference* of the two records, which the stores keep. The client checks only that. | No work per file |
| The record was fetched for the log of inputs, for guarded files, for a dataset's versions and for remembered stamps. | Four downloads; 25 to 50 ms to decode it for each computing cell | It is fetched once, during the check, and searched by bisection (`observation_tables.py`). | One download, off the critical path |
| A directory whose signature differs from a record's was listed and hashed in each run. | 0.65 to 0.9 s for 200,000 entries | The index keeps the state of a large listing by signature. | 0.04 s, after one run |
| The listings of a deep tree were all checked by the client. | Not timed | From 200 on, they are part of the shards. | |
| A cell that read a restored RefList serialized it twice. | 20 to 35 ms each for 20,000 | It is immutable, so it is not examined. | Not timed |
| An early check of the wrong record returned 199,000 differences, whose decoding held the GIL. | 0.56 to 0.76 s in a cell with 1,000 files | An early check leaves large responses to the lookup. | 0.3 s |
| A partner without the 40,000 inputs had workers report each absence, checked it again and applied the assumption item by item. | Edit of 1.92 to 1.99 s | An absent directory answers for its files, and assumptions are applied in bulk. | 1.50 to 1.59 s |

The first design for overlapping records was a digest of each record's files. It fails as soon as one cell also reads a mask, so it was not built.

The first version let any later lookup of a local record use an early check's proof. A replay looks its cell up while another cell runs, whose local writes
nothing reports. A local proof therefore serves one lookup of each record, as before. That was found by reading the callers, and has a test.

What remains per file or item:

- 0.3 µs to copy the record into the log of inputs, and to search that log when the run overwrites a file. A bound on change times would be constant, but would
  make a run keep copies of old outputs.
- 0.2 to 0.5 µs to load a list of paths or Refs that the edited cell reads, and to rehash the list of paths, which is mutable.
- About 15 µs under an import without the inputs, because the assumptions are a list of files.
- The whole record, up to three times, if the inputs have returned to an *older* version than the newest saved one: 0.4 s for each cell of 6,000 files on MooseFS.
  The key of an archived entry is a digest of all its states.
