# Two users who write one path

## Problem

Alice's cell wrote 30 to a path and read it back. Bob's wrote 99 in between. Alice got 99, as plain Python would, but recell also saved
that, and restored it when she ran alone. If her cell wrote the file itself, Bob's bytes were even saved as her output.

## Options

| Option | Outcome |
| --- | --- |
| Lock output paths | Not built: paths are known only when they are opened, a lock would be held for hours, and other programs ignore it. |
| Publish again and repeat the read | Not built: two such clients would undo each other. |
| Require every read of a written path to equal the written content | Not built: it rejects a task that reads a file and then replaces it. |
| Also allow the content that the write replaced | Not built: unsound. Bob's earlier run leaves 99, so that is the replaced content. |
| Compare only the reads that follow the write | Chosen for tasks. The client publishes their files, so it knows the order, and needs no system call. |

A cell writes in place, so its own bytes are known only at `close`.

| Way to see that moment | Outcome |
| --- | --- |
| Stage the writes of cells too | Not built: tasks and other programs must see them at once. |
| Intercept `close` | Not built: every input file would cost another round trip to the supervisor. |
| Examine the file at the cell's next system call | Not built: the cell in the example sleeps, and makes none. |
| inotify | Chosen. Only the cell's own `close` must be local; a later change from any machine shows in `lstat`. |

`tests/outputs/test_shared_paths.py` has seven pairs of writer and reader, each with an overwrite, a replacement and a deletion. The first
version failed 4 of the 21. It did not check a parent task's own reads, and after a rename it kept accepting the destination's earlier
state, in case the rename had failed. Under load one more failed, because the file was deleted before the supervisor had handled its `close`;
deletions and renames are now taken from the order of events too. Six other sequences check that the work's own changes raise no conflict.

## Whole-second times

The version was first the inode, size and modification time. On real MooseFS, 1 of 62 racing executions saved another machine's bytes, which had
the same size and were written in the same second. Where times are whole seconds, the version now includes a digest of the first and last MiB, and
it is also compared at each read. Hashing whole files would make a loop of appends quadratic.

With two MooseFS mounts and a rewrite 150 ms after the cell's write, 30 of 30 races were detected, and none of 30 undisturbed runs was rejected. A
remote write before the `close` is handled remains unseen. A lock file beside each output would exclude other cells, for about three more round
trips per file and a rerun after each killed machine. It was not built.

## Merged events

The promise check found a restored answer with another run's text, in one of ten local runs. inotify merges equal consecutive events that are
unread, so two `close` calls looked like the cell's own. In 9,000 races within 3 ms, with 12 processes on two cores:

| Also watched, to separate the two events | Losers that were not told |
| --- | --- |
| Nothing | 2,090 |
| Opens | 529 |
| Writes (chosen) | 188; 166 in a repeat |
| Both | 201 |

The rest presumably have both writes before both `close` calls. A second watch on the file itself would separate those, but a new file does
not exist when its `open` is intercepted. The cost of the added events was not measured by itself.

## Writer locks

[Counting opens](bugs/simultaneous-close.md) left one case: a new file whose two opens, two writes and two closes all merge. The promise check then failed `own-write` once more. Its history was not kept,
so that this case caused it is an inference. Recent changes to truncation were the first suspect, but they keep only files that are older than the run, and this file is new.
The client validates a shared task's result on arrival, which excludes that route too. Both were read, not run.

Pairs of processes, each with its own `CloseWatch`, wrote one new file at the same clock tick: 4,500 races, on a shared machine, alternating.

| Version | Losers that were not told |
| --- | --- |
| Events only | 59, 71 |
| With writer locks | 0, 0 |

| Option | Outcome |
| --- | --- |
| An extended attribute or a lock on the file | Not built: a new file does not exist when its `open` is intercepted, and a lock on it would disturb SQLite. |
| Wait for the other writer | Not built: a file can be open for hours. |
| Hold a lock until the cell ends | Not built: a long cell would make every later writer of its closed files volatile. |
| A shared lock on one byte of the directory, from `open` until `close` | Chosen. It needs no file and no write permission, and ends with its process. |

Each cell locks, and then tests for another holder, so the later one always sees the earlier. The earlier one tests again when it handles its `close`, which may be after the later one has finished.
The later one therefore opens and closes the file once more before it unlocks. That open separates two close events, so the earlier cell sees either the lock or a close too many.

It costs four `fcntl` calls for each written file, and one open for each directory. Other programs take no such lock, and a directory's locks are local to a machine, so the manual's limits for those remain.

An independent test found two defects, both with two cells that have one SQLite database open. SQLite opens its file for writing even to read it.

- Both cells were volatile although nobody wrote; in 0.3.0, the one that closed last was. A conflict now needs a signature other than the settled one from before
  the cell's first open. That costs one more status call for each existing file that a cell opens for writing.
- The extra open and close released the cell's POSIX locks on the file, if the connection outlived the cell. It now runs on an isolated thread, as does the lease test.

## Cells on two machines

| Option | Outcome |
| --- | --- |
| A lease for each output path in the index | Not built. The supervisor, which sees the `open`, has no connection, and one file has different paths on different machines. |
| A byte-range lock on the file | Not built. NFS turns HDF5's `flock` into a lock of the whole file, which it would block. |
| A hidden symbolic link beside the open file | Chosen, on shared mounts only. Creating it is atomic and needs no `close`. |

The second cell fails to create the link and removes it, and the first then fails to remove it. So both know, with no clock. `tests/shared_files/test_concurrent_writers.py` shows
that on two FUSE mounts, with and without caches. It was not run on NFS, Lustre or MooseFS.

It cost four requests for each file that a cell wrote itself (24 for the six of a Zarr store's metadata). Tasks pay nothing. A killed cell's link makes the next writer volatile once.
Judging the link by its age would need two clocks. If a third cell creates a link after the second has removed the first one's, the first removes that and misses the conflict.

**No fix is possible for another program** on another machine. It takes no part in any protocol, and the cell's own `write` calls are not observed. A file that both wrote
has the same inode, and can have the same size and times, as one that the cell wrote alone, so nothing that the client can read tells them apart. The same holds on one machine
when all of that program's events merge with the cell's: inotify events name no process, and fanotify names one only to a privileged listener.

**Overwriting another owner's file cannot be atomic.** The only atomic replacement is a rename, which gives the path the renaming user's inode, and only root may give that away.
