# `cluster restore` needed SSH although etcd was running

**Found by** the recovery from an old etcd disk.

**Symptom.** With nodes started from their node files, as under systemd, `restore` failed with "cannot start every node".

**Cause.** It always launched the etcd members.

**Fix.** It launches them only if none serves a read.

**Test.** `tests/cluster/regressions/old_etcd_disk_loses_commits.py`.

**Cost.** Up to 2 s for each unreachable member.
