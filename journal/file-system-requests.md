# What recell asks of a shared file system

## Problem

On [400 workers](time-breakdown.md), first runs took 1.7 to 3.8 times the bare read, and each edit made the MooseFS master send 100 MB.

## Method

MooseFS 3.0.117 with default options on one shared machine, at a load of 15 to 50. A proxy between one mount and the master counted messages by type and
delayed each request by 2 ms. The mount's `.oplog` showed which thread made each. The mount was new for every first run, so its caches were empty.

## A first run's requests

Per file of `benchmarks.shared_heatwaves`, with 800 files and 3 workers:

| Who | Requests to the master | Before | After |
| --- | --- | --- | --- |
| netCDF, as in the bare loop | 5 lookups, 3 opens, 2 locks, 1 list of attributes | 11 | 11 |
| The supervisor, while the task waits | A lookup for the status; a lookup and an open for the [first hash](fresh-file-status.md#moosefs-sends-times-late) | 3 | 3 |
| The same | A test for record locks before it closes the file | 1 | 0 |
| The worker, beside the next task | A lookup and an open for the second hash | 2 | 2 |
| The same | The status after that read | 1 | 0 |
| The rest | One `chdir` per lease, directories, the client, and the notebook's other tasks | 1.1 | 1.1 |
| All, in each of three alternating runs | | 19.1-19.3 | 17.1-17.2 |
| The reading cell, s. The bare loop took 11.2, 10.6 and 9.3. | | 13.8, 12.9, 13.3 | 12.7, 13.1, 13.0 |

The difference in time is within the noise here. xarray's first run of 200 files of 1.5 MB, which two tasks open each, fell from 48 requests per file to 45.
I had expected lookups of each component, `access` calls and listings. No task makes any for its input. By the code, one on a machine that also mounts NFS fetches each directory of the path; that was not measured.

- **The lock test** protects the user's locks when recell closes a file in the user's process. The supervisor holds none.
- **The last status.** The mount answers a forced `statx` from the reply to the lookup, but only before the open. The second hash now takes the status first,
  through an O_PATH descriptor, and opens the file through that. If the digest equals the first, nothing is left for a later status to show. Any other outcome takes the old path.

| Option | Result |
| --- | --- |
| The same O_PATH order for the first hash | Built and removed. With a warm page cache, 16.0 requests. With a cold one, 17.0: the `statx` discards the lookup's reply, which had the chunk's location, so the read asks for it. My first measurement was warm, and wrong for a first run. |
| An unforced `fstat` for the first status | One request less, but stale on a mount with an entry cache. |
| No first hash; wait 1.1 s instead, as for large files | Not built. It saves 1 request of 17, and 2 of the 14 for which a slot waits: by that count, 0.8 to 1.8 s of the 400 workers' 14 s, for 1.1 s at the end. It would pay only in longer maps of small files. |
| No `chdir` for a lease in the same directory | Not built. It is 0.3 requests per task, and is how a task learns that the directory was replaced or closed to it. |

**The limit was not comparable.** On 400 workers, a task took 132 ms, of which 5.5 ms were CPU time. The master's machine used two cores and received about
55,000 requests a second, counting 19 per file. At that rate netCDF's own 11 take 8 s, not 3.7 s. The bare loop also ran 32 threads on a machine that has 8 slots. With equal
concurrency, the reading cell takes 1.1 to 1.4 times the bare loop here. xarray's open is bounded by bytes: each file needs a digest, and 60 GB took the bare loop 29 s.

## An edit's listings

Each of a check's 32 shards lists the directory once, because MooseFS answers a thread from a listing that it holds open. Second attempts added 2 to 8, and the client one.
The samples of the 400-worker run show what they cost: the master sent all 80 MB within 0.1 to 0.2 s, at up to 700 MB/s, and a shard then took another 0.3 s, or 250 µs per file.
Single lookups would be 40,000 requests, which the bare loop made in 0.65 to 8.6 s. So the listings pay.

With *n* shards of *N* files in one directory, a check takes *nN* × 0.095 µs + *N*/*n* × 250 µs. That is least at about 50 shards, whatever *N* is.

| Option | Result |
| --- | --- |
| 16 shards | Not built. Half the bytes, and by that formula 0.25 s more for each edit. The master was at 30% CPU in the group's day, and a shard's median rose only from 0.43 to 0.52 s. |
| A pause between a shard's executions, so that more users share one | Not built: the same trade. Users of one record already share every execution that starts late enough for them. |
| A rehearsal only if the record was not checked for 30 minutes, instead of 10 s | Chosen. Workers keep what it caches, and the [simulation](hedged-file-checks.md#measurements) shows no gain for later checks. The 400-worker edits followed each other within 10 s, and so hid that a lone edit listed twice. |
| At most 64 listings of a directory, for shards of up to 10,000 files | Chosen. One listing per 2,000 files grew with the square of the directory. |

A check of one record by 5 workers that share a mount, one run of each version:

| Case | Before | After |
| --- | --- | --- |
| 40,000 files, 11 s after the last check | 64 listings, 159 MB; 2.5 and 2.3 s | 32 listings, 79 MB; 2.1 and 2.3 s |
| The first check of that record | 184 MB; 4.6 s | 189 MB; 3.7 s |
| 200,000 files, a later check, with both changes | 208 listings, 2,579 MB; 18 s | 64 listings, 794 MB; 12 s |
| The first check of that record | 2,840 MB; 25 s | 1,724 MB; 28 s |

## What stands in the way

- A check still costs 79 MB for 40,000 files in one directory, and edits in quick succession cost what they did. Half as many shards would be as fast only if a file needed one FUSE
  request instead of two. A plain `lstat` does, but it is fresh only without an entry cache, and I found no proof of that which an ordinary account can get.
- The client's check during a first run is not by record, and still lists once per 2,000 files. On 400 workers its shards took 8 s beside the tasks. I did not find out why.
