# Limit: the embedded cluster and `--stores 1` keep one copy

**Found by** the comparison of the promises with the manual.

**Symptom.** A flipped bit loses a result, against P1. It is recomputed, with an error if it differs from a value that is in use.

**Cause.** Such a cluster has one store node.

**Options.** None was built except the last.

- Refuse to save. That keeps P1 literally, and makes recell useless on a laptop.
- Start two store nodes on the machine. That survives a flipped bit, but not the loss of the disk, which is what P1 is about. It doubles
  the disk space and the fsyncs of every user without a cluster.
- Never present one copy as two. The summary of `recell run` ends in "(one copy)", its report has `copy_count`, and `recell list` says so.

No fix is possible, because one machine cannot make a copy on a second. The promises state it as a limit.

**Test.** `tests/server/test_one_copy.py`. The expected failure that flipped a bit was removed with the bug's entry.

**The cleanup of `/var/tmp`.** With a home on a network mount, a cleanup by age deleted single files: the old packs and keys of a store in daily use.
That part had a fix. The store node now renews the times of its files at each start and every hour
(`test_files_in_the_scratch_directory_do_not_age_while_the_cluster_is_used`). A store that nobody starts within the site's period is still deleted.
No process of recell runs then, so only an exemption from the cleanup could help, and that is the site's decision. The home itself cannot hold the store,
whose locks and memory maps network file systems do not keep coherent.
