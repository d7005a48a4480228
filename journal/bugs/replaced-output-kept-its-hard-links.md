# A reused output stayed linked to the user's snapshot

**Found by** an independent test of users' files.

**How it showed.** After `cp -al results snapshot`, a restored cell that empties `results` left its files linked. An edited later cell then overwrote the snapshot.

**Cause.** The publisher skipped a file with equal content, also if the work had replaced that entry.

**Fix.** Such a file gets a new inode if it has other names. That covers a rename, a removed tree and a postponed deletion. Links that the work made itself have a flag, and stay.

**Test.** `tests/outputs/regressions/replaced_output_stays_linked_to_snapshot.py`.
