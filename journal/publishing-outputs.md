# Who puts a task's files in place

## Problem

A worker used to stage a task's files in its TMPDIR, ask the queue whether a client still waited, and rename them into place.
Tests outside the promise check found four faults in that one step.

| Fault | Cause |
| --- | --- |
| A worker that was paused for a few seconds replaced the output of a later run | A check followed by a rename fences nothing. |
| A killed worker left a partial file beside the output | Its temporary name was random, so nobody could claim it. |
| Under a service account, outputs had the wrong owner and umask. A rename from TMPDIR also lost the default ACL | Only root can change an owner, and an ACL is inherited only at creation. |
| With TMPDIR full, `cdo` wrote half a file, and that was saved as the result | The tracer sees no result of `write`. |

## Options

| Option | Outcome |
| --- | --- |
| The worker renames from a directory that the client revokes, as Hadoop's committers do | Not built. A client that is killed revokes nothing, so a later cell, or the user's editor, can still be overwritten. It also cannot give the right owner, so the next option would be needed as well. |
| The client downloads every file | Built. Right, and the only choice under a service account. All bytes pass through one machine. |
| The client renames, and a worker of the same account offers the file beside the destination | Chosen, with downloading as its fallback. Revocation remains, but only to remove garbage: no answer depends on it. |

Both of the last two are in the product, so the comparison needs no separate commit.

Whole command, one directory on MooseFS 3.0.117 with a round trip of 2 ms, six workers on one mount and the client on another.
Three alternating runs on 32 shared cores, at a load of about 40.

| Files | Worker renames (9b181f8) | Client downloads | Client takes offers |
| --- | --- | --- | --- |
| 600 of 10 KB | 26.9–27.5 s | 11.2–12.7 s | Not offered |
| 150 of 300 KB | 7.3–7.5 s | 3.4–3.6 s | 3.6–3.9 s |
| 24 of 4 MB | 1.5–1.7 s | 1.3–1.4 s | 1.3–1.5 s |

An offer saves no round trip, only bytes, and loopback has bytes to spare. I had guessed 256 KiB for the threshold, and raised it to
1 MiB. The gain on a real network was not measured.

**What it costs.** One machine now makes every rename, and its kernel holds a directory's lock during each round trip. In a bare loop
with 32 threads on that mount, a file took 17 ms with a temporary name, 12.5 ms with temporary subdirectories (not adopted), 8.9 ms
with no rename at all, and 2.6 ms when spread over 32 directories. So a client publishes about 55 files a second into one directory
and 400 into many. Workers on 24 machines would have reached about 500 in one directory (extrapolated). The main job writes 2 a second.

## A Zarr store on a shared file system

On real machines, a store of 400 small chunks was far slower than the table above suggests. It has 800 directories, and I had put only the
operations on files on threads. The same MooseFS set-up reproduced it, with workers under a service account. Each figure is one whole
`recell run` under a profiler, with the client's requests to the master.

| Run | At first | Parallel client | And fewer requests by tasks |
| --- | --- | --- | --- |
| First | 32 s, 12,200 | 26 s, 8,200 | 14 s, 7,600 |
| Restored into an empty directory | 21 s, 12,300 | 4.8 s, 6,000 | 6.0 s |
| Restored with every file in place | 15 s, 8,400 | 2.7 s, 3,800 | 3.0 s |
| Executed again with `mode="w"` | 78 s, 30,500 | 28 s, 12,300 | 17 s, 11,600 |
| Restored over the other version | 26 s, 19,600 | 9.4 s, 15,100 | 9.6 s |

- The client checks reused files in one batch, as it does inputs, and a file in place settles its directories. It creates a directory
  without asking first, and asks nothing about the entries of one that it created.
- `rmtree` took 38 s, because the supervisor examined each entry and the cell then saved its tasks' chunks again as its own. A cell's tree is
  now emptied by untraced threads, and only its root is observed: 2.7 s.
- A task asked 18 times whether paths below its own new directory exist, and now makes 5 requests. The directory counts as empty only for
  calls that write. For a read, or an append, it would hide a sibling's file.

What remains is mostly one lookup per chunk and pass in the array's top directory, which the kernel serializes.

## Staging space

Staging beside the destination would give its free space, but costs a round trip for each operation and needs write permission. So
TMPDIR stays the default, and the destination is the fallback.

The first design examined the free space when the task ended. That misses the usual case: two tasks fill the disk, and the first to finish
frees its files. A thread now samples every 20 ms, and whoever finds the disk full waits 100 ms before freeing anything.

A symbolic link in TMPDIR first pointed to an area that had moved. The test of a full tmpfs failed, because a link of over 128 bytes needs
a page. The location is now kept in memory.

## 20,000 tasks that each write 10 KB

`python -m benchmarks.written_files` is this workload. Six slots and three store nodes on ext4 without a journal; whole command, three
alternating runs at a load of 38 to 49 on 32 cores. Each row lacks one change.

| Variant | Time | CPU of tasks and supervisors | Of workers | Of the client |
| --- | --- | --- | --- | --- |
| joblib, with no cache | 1.7–2.3 s | 8–9 s in all | | |
| Final | 4.6–5.2 s | 18–21 s | 6 s | 2.8 s |
| A staged file mirrors its whole path, instead of having a flat name | 9.2–14.3 s | 29–33 s | 22–24 s | 3.6–4.0 s |
| Small files are downloaded on a local disk too | 6.5–7.6 s | 21–25 s | 6 s | 4.4–5.0 s |
| Descriptors are scanned for open outputs, instead of requesting a read lease | 5.8–6.4 s | 27–30 s | 6 s | 2.8 s |

That is 2.3 to 2.7 times joblib's time, but the load slows joblib more. On a quiet machine with 32 cores, three alternating runs gave 4.5–5.6 s,
against 7.3–7.6 s for 9b181f8 and 0.93–1.09 s for joblib: 4.9 times, where the target is 2. Restoring the deleted files took 3.0–3.3 s, against
26–27 s.

In a profile of one worker, about a third of the samples are in the three
exchanges between a task and its supervisor: the open, the injected descriptor and the log. The floor for the client is one rename per
file, and it spends 140 µs.

Threads made local publishing slower, since they only contend for the GIL. Workers first moved files to the handoff directory by renaming;
Linux serializes such renames per file system, so they now link.

### Fewer exchanges and system calls

`python -m benchmarks.written_files --repeats 1 --no-reruns` on an idle machine with 32 cores, in two sets of three alternating
rounds. Every run had a new cluster. **The target is missed: the kept design's 4.7 s is 4.2 times joblib's time.**

| Set | Design | Seconds | Kept |
| --- | --- | --- | --- |
| 1 | joblib, 15 runs | 1.13 (1.05-1.64) | |
| 1 | 96f8f15 | 4.7, 5.5, 5.3 | |
| 1 | Three system calls resolve the output's directory, and the worker resolves roots once per lease (6e57880, 029cae5) | 4.9, 5.0, 4.9 | Yes |
| 1 | And injecting the descriptor completes the open (9bf9c92) | 4.5, 5.0, 4.7 | Yes |
| 1 | That, with each task process and its supervisor pinned to one core for good | 4.1, 3.4, 3.3 | No |
| 2 | joblib, 12 runs | 1.30 (1.13-1.53) | |
| 2 | 96f8f15 | 5.2, 5.8, 5.0 | |
| 2 | 9bf9c92, and the log is requested by a notification instead of a message (614ef44 with bc80352) | 4.6, 5.3, 4.4 | No |
| 2 | That, with a separate response after the injection | 4.4, 4.7, 4.8 | No |
| 2 | That, with both processes pinned only during the injection (f462cc2) | 4.7, 4.7, 4.5 | No |

- Permanent pinning was an experiment to bound the cost of moving between cores, which is over a quarter of the time. It would
  confine a task's threads and subprocesses to one core, and two workers could choose the same one.
- I expected the same gain from making every exchange a synchronous notification. Neither design obtained any of it.
- The bottleneck is a slot's serial path of about 1.2 ms. The supervisor makes over 300 Python calls for one new file.
  On a loaded machine, a task cost 0.44 ms of CPU time there, 0.34 ms in its own process, 0.20 ms on the store nodes, 0.19 ms in
  the worker and 0.11 ms in the client.
- **Roofline.** Twice joblib's time leaves a slot about 0.6 ms per task. The task process alone needs half of that, and the
  client's 0.11 ms per file add up to 2.2 s on one GIL. Meeting the target would take an open that the supervisor does not
  see, and so a second implementation of staging inside the task process. That was not built.
- If the machine has any NFS or FUSE mount, the supervisor fetches every ancestor of a new file afresh, even on a local disk. With
  a FUSE mount, that was a third of its profile.

## Found on real file systems

The same notebook ran on MooseFS and on NFS 3 and 4.2 (Linux 6.1 in QEMU), with separate mounts for client and workers, under one account
and under two. Only MooseFS showed a fault. If a write crosses a second boundary, its client reports the final time seconds after `close`.
One file in 250 then seemed to change while a task read it. The publisher now sets the time explicitly there.

The test of a paused worker found another: after killing a revoked attempt, the supervisor went on to apply its staged files.

## Quotas and a cell's own files

`statvfs` does not report quotas, so a cell that ignored EDQUOT was saved with its truncated file. So was one that filled its disk
and then deleted an intermediate file. Cells now use the staging area's probe, a hidden file of 64 KiB, once per file system
when they end and before each series of deletions. It is written only if a file has 1 MiB or more or ends on a sector boundary.
The test uses a FUSE file system with a quota; no kernel quota was tried.

## Files with several hard links

Publication renames, so a task or a restored cell that rewrote such a file left the old content under its other names. A task's truncating open
now ends staging, and the publisher reports a conflict if a saved rewrite differs from the file, so the work executes. The cost is that a task which
executes such a write is volatile while the link exists.

Overwriting in place at publication would keep that reuse. It was not built: it is not atomic, and it would change input backups that share the inode.
Those backups are subtracted from `st_nlink`, by a walk of the kept files that only a file with several links triggers. The worker removes a staged
file before it reports the result, so the link of a handoff does not count either.
