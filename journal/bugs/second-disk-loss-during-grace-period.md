# Two disks that failed 20 s apart lost a checkpoint

**Found by** the independent test of the manual's admitted losses, on four real store nodes with 240 MB.

**Symptom.** Nothing copied the first node's old data before the second failed, although copying takes a few seconds.

**Cause.** The substitute received old data only after one second for each 2 MB, up to 10 minutes.

**Fix.** The period is at most 5 s, which covers a restart or a short pause. The backfill already ran at half speed beside clients, and
already ended with the epoch when the node returned. `cluster status` no longer advises `drain --force` to end a wait.

**Rejected.** A setting: no default above a few seconds is safe, and few operators would change it. No period at all: each rolling restart would
copy data that is then erased.

**A regression.** The independent test of this fix stopped one of three nodes that were over two thirds full. Within 10 s the substitutes had been filled to their reserves, and all new work failed.
For the first 10 minutes, which is the former period, old blobs now leave a quarter of the space that a substitute had above its reserve. After that a second copy matters more, as before.
(`test_short_outage_leaves_room_for_new_work`)

**What remains.** Data whose two disks fail before it has been copied is lost. No rule can help there; `replicas = 3` does.

**Cost.** An outage or eviction of more than 5 s now copies data, and the returning node receives the finished partitions' entries again. Not measured on a large store.

**Test.** `test_disks_that_fail_20_seconds_apart_lose_nothing` and `test_return_of_a_node_stops_the_copying_to_its_substitute`, in
`tests/cluster/replication/test_catch_up.py`. The original script passed on real processes; it is not kept, because it asserts a speed.
The older tests of the write logs now set the former limit themselves, so that their substitutes stay unfilled as before.
