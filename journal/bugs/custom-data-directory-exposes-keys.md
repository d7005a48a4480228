# With `data=`, a worker that could read the cluster's keys ran other accounts' tasks

**Found by** the independent test of the operator's tools.

**Symptom.** The store nodes had `data=`, and the cluster's account started a worker outside the cluster directory. Another user's task ran there.

**Cause.** The worker derived the cluster directory from the nodes' data directories.

**Fix.** The configuration has the directory. A node file's path implies it, and an issued file names it if no data directory does.

**Test.** `test_keys_are_found_with_custom_data_directories`.

**Cost.** One optional key in cluster files. Such a cluster must issue again the files that earlier releases wrote.
