# Any user's task could read the cluster's CA keys

**Found by** the independent test of the known limits.

**Trigger.** `recell cluster up` started workers under the account that owns the cluster directory, and a user of another account submitted
a task.

**Effect.** The task could read `authority.json`, `cluster.toml` and the store nodes' keys.

**Cause.** Workers accepted every credential's tasks, whatever their account could read.

**Fix.** A worker reports whether it can read a key (`cluster/key_access.py`). The queues give it only the tasks of administrators, and of
clients that sign their user name with such a key. If no other worker is connected, the client's private worker runs the task. Confining the
task was rejected without an implementation: Landlock has no deny rule, so it would also deny new files in every ancestor of the cluster
directory; a user namespace hides the owners of files, from which permissions are predicted; and under either, a task of the same account
can still run `ssh localhost`.

**Test.** `tests/server/test_key_access.py`, and `tests/server/regressions/user_task_reads_cluster_authority.py` with two Unix accounts.

**Cost.** Users of other accounts no longer use the workers that `cluster up` starts beside the keys. The group needs workers under a
service account.
