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

Refusing commits would lose finished work, and refusing sessions would block reads. The store nodes refuse new calls and large uploads instead, from a measurement that they
poll. For the same lack of owners, the minimum retention protects all unreferenced data, also the caller's.

## Usage

One traversal carries a bit for each set of checkpoints, so shared data is traced once, and the size of an unchanged set is remembered. A user who has committed once is
traced whole again. Keeping the marks between measurements would avoid that only until the next replaced checkpoint, and a kernel replaces one after each cell.

## The catalog

At 100,000 runs, reading them from etcd was then most of `gc` (11.7 s), `usage` (10.9 s) and a backup (6.6 s). A store node now keeps each notebook's runs, compressed, and reads
the refs together with the runs of the notebooks whose refs have changed, until a read shows no other change. The result is an exact snapshot, so GC and backups use it unchanged.
`prune` writes the unchanged ref for this. etcd's `min_mod_revision` filter was not tried: it shows no deletions.

