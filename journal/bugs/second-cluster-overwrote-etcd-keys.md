# A second cluster overwrote the TLS files of a running etcd member

**Found by** the independent test of the operator's commands, with a mistyped `--dir` and a host list that has `data=`.

**Symptom.** Every new connection to the coordinator failed until the whole cluster was restarted.

**Cause.** Only store nodes checked the owner of their directory.

**Fix.** A member records its node and cluster in the file `owner`, and refuses another's directory before any write. In a directory of an earlier release, the CA certificate identifies the cluster.

**Test.** `tests/cluster/regressions/second_cluster_overwrites_etcd_keys.py`.
