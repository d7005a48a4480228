# An empty store node created a new cluster over a lost coordinator

**Found by** the independent test of the operator's tools, in four scripts.

**How it showed.** One disk held the coordinator and a store node. After `cluster restore`, the intact nodes erased their entries,
or two empty nodes acknowledged a commit and then erased it. If `up` ran before the restore, no backup could start all nodes.

**Cause.** A node without a backup file initialized an empty coordinator, and published a first placement map after 5 s. Backups
had no map. Maps are compared only by version, so intact nodes adopted the new one and erased what it did not assign to them.

**Fix.** A coordinator is initialized only when every configured store node has declared that it never ran. A node that ran leaves
a marker beside its node file, so it does not declare that with an unmounted disk. Backups include the map. `restore` marks the map as
restored, or writes an empty restored map for an older backup, and the controller then waits without a timeout for every member
and every store node in the cluster file. `drain --force` ends the wait for one node. `restore` refuses a coordinator with another instance.

**Test.** `tests/server/test_lost_state.py`, and the restore cases in `tests/cluster/replication/test_changed_disks.py`.

**Cost.** A new or restored cluster serves only when all store nodes have started; the waits were 5 s and 60 s. To reuse a
cluster directory after deleting all its data, the markers must be deleted too.
