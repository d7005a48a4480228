# Trusting a file's status on a network file system

## Problem

A file counted as unchanged if one `stat` gave its recorded size, times and inode. That restored an old answer in five ways:

1. NFS answers `stat` from a cache that is up to a minute old.
2. With whole-second times from a clock that is over 3 s behind, a file that was just written counted as settled.
3. Two squashfs images built with `SOURCE_DATE_EPOCH` gave different files the same signature.
4. A user who could `stat` a file but not read it got the results computed from it.
5. MooseFS shows the times of an overwritten file a second late.

## Bypassing the caches

Linux 6.1 under QEMU, one export mounted twice with `nosharecache`. One mount changed the file, and the other checked
`latest/input` at once, where `latest` is a link to a directory. NFS 3 and 4.2 gave the same results.

| Check | Rewritten | Replaced | Removed | Created | Directory replaced | Link retargeted |
| --- | --- | --- | --- | --- | --- | --- |
| `stat` | stale | stale | stale | stale | stale | stale |
| `statx` with `AT_STATX_FORCE_SYNC` on each component, from the top | fresh | fresh | fresh | fresh | fresh | fresh |

`open` and `fstat` would also refresh a file, but not a cached absence, and an open costs more requests on Lustre and MooseFS.

FUSE keeps a name for its entry timeout even when the directory has changed. Comparing inodes with a listing of each
parent was the first plan, and would cost a listing of directories that may be huge. A call that would create the name
makes the kernel look it up again, and `link("/", path)` is such a call that cannot succeed. With timeouts of 600 s, all
six changes are then noticed (`tests/shared_files/test_fresh_checks.py`). It is not relied on for read-only mounts or
before Linux 5.11; neither was measured.

## Clock skew

| Rule for "a later write gets another change time" | Right under skew | Cost |
| --- | --- | --- |
| The local clock says that the file is 3 s old | No | None |
| Create a file and read its time | Only where one server sets all times | Needs write permission, which archives lack |
| This process saw the same status a tick ago | Always | Each file waits up to 2 s |
| A later change time was seen on this file system | Where one server sets all times | A `stat` of the parents |

The last two are combined. Old data is proven by its directory's time, and only the newest files wait or are hashed twice.
On Lustre and GPFS each writer uses its own clock, so there the fourth rule also needs an age of 5 minutes. Small files
that are younger than that when a task reads them get no signature, and later runs look their digests up in the index.
Tested with offsets from -100,000 s to +3,600 s.

## Signatures that collide

A mount's id and device number are reused at once, so neither tells two images apart. The signature of the image file
does, and is equal on every machine. While writing that, a second collision turned up: sshfs numbers inodes in order of
use, so two Zarr chunks named `0.0`, of one size and one second, can swap signatures between mounts. There the signature
includes the location.

## MooseFS sends times late

The source of `mfsmount` 3.0.117 showed that a file's lookup always reaches the master, so a check seemed fresh there.
That was a wrong guess: it covered only the reader. The promise check then found stale results in 2 of about 10 reruns in
a kernel. The *writer* sends the times of written files from a thread that wakes once a second (`fs_send_amtime_inodes`).
After an overwrite that keeps the size, other machines read the new bytes at once and saw the old signature for another
0.4 to 0.7 s here.

| | Stale, of 60 overwrites checked at once |
| --- | --- |
| Forced `statx` | 57 |
| Begin the check 1.1 s after the run did | 0 |

`recell run` counts from the start of the command and imports libraries meanwhile. In Jupyter the cell waits, so up to 32 files and 16 MB are
hashed instead.

That covers lookups. Saving had two gaps. A task that read a large file just after an overwrite was saved under the remembered, old
digest. Small inputs were hashed when the task ended, which was thought to be safe, but an overwrite between the read and that hash saved the
old answer under the new digest. A test of reads on either side of a write failed in 5 of its 8 cases, for cells too.

| Option | Outcome |
| --- | --- |
| Hash every input when the work ends | Has the second gap, and reads all of a file of which a task uses one slice. |
| Always check the signatures 1.1 s after the work ends | Right, but adds 1.1 s to every cell that reads a small table. Not built. |
| Hash up to 32 files of 4 MiB together at the open and at the end; beyond that, wait | Chosen. A worker's slot runs other tasks during the wait. |

On the test suite's FUSE emulation, with 2 slots, three alternating runs at a load of 10 to 28. Real MooseFS was not measured.

| Map | Before, s | After, s |
| --- | --- | --- |
| 200 tasks that each read 1.5 MB | 3.15, 4.22, 3.50 | 4.48, 4.39, 4.58 |
| 1 task that reads from a file of 20 MiB | 1.14, 1.14, 1.14 | 2.24, 2.24, 2.24 |
| 500 such tasks | 3.40, 3.39, 3.43 | 4.49, 4.50, 4.48 |
