# Quotas, core-hours and the size of the catalog

## Problem

One user could fill the store for all, anybody's `gc --keep-unused 0s` deleted everybody's script results, and etcd's quota gave no warning.
`usage` ran one traversal for each notebook and each user, in sequence: 66 s for 100 notebooks. An edit must not gain a round trip.

## What a quota counts

| Option | Outcome |
| --- | --- |
| An owner in each blob's row | Counts script results too, but changes the format. The first writer would pay for data that only colleagues still use, and could not free it. Not built. |
| Bytes written per period | Cheap, but a user cannot get back under it by deleting. Not built. |
| The bytes that the user's runs reference | Chosen. `prune` frees them at once, without GC. Scripts are not bounded. |

Runs used to count for the user named before the `/`. Anybody may create such a name, and so could have used up a colleague's quota. They now count for their committer.

Refusing commits would lose finished work, and refusing sessions would block reads. The store nodes refuse new calls, new imports and large uploads instead, from a measurement that they
poll. For the same lack of owners, the minimum retention protects all unreferenced data, also the caller's.

## Usage

One traversal carries a bit for each set of checkpoints, so shared data is traced once, and the size of an unchanged set is remembered. A user who has committed once is
traced whole again. Keeping the marks between measurements would avoid that only until the next replaced checkpoint, and a kernel replaces one after each cell.

## The catalog

At 100,000 runs, reading them from etcd was then most of `gc` (11.7 s), `usage` (10.9 s) and a backup (6.6 s). A store node now keeps each notebook's runs, compressed, and reads
the refs together with the runs of the notebooks whose refs have changed, until a read shows no other change. The result is an exact snapshot, so GC and backups use it unchanged.
`prune` writes the unchanged ref for this. etcd's `min_mod_revision` filter was not tried: it shows no deletions.

My first version read up to 120 changed notebooks in one transaction. After 900 were added, `gc` took 35 s on a loaded machine and nodes failed over. With long histories such a read
could outlast etcd's timeout every time, so each notebook now has its own.

| 100,000 runs of one checkpoint, shared machine, one run | Without the cache | With it |
| --- | --- | --- |
| `usage` | 10.9 s | 1.8 s |
| `gc`: with 90,000 new runs; after one more | 11.7 s; not run | 9.4 s; 2.9 s |
| `recell cluster backup`, whose process has no cache | 6.6 s | 6.1 s |

At 10,000 runs of 100 notebooks, `usage` takes 0.6 s (66 s in 0.3.0).

**Not solved.** A node still decodes every run for each cycle, and encodes every run for each backup. That stalled requests for up to 1.7 s at 100,000 runs, with a peak of 760 MB.
It needs a backup format with one segment for each notebook.
