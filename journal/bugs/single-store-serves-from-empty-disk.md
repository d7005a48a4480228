# A cluster's only store node served from an empty disk

**Found by** an examination of a case that an independent test had suggested.

**Symptom.** With `--stores 1` and the disk unmounted, a saved task executed again and returned another value. The first value
returned with the disk.

**Cause.** `can_replace_disk` accepted any disk if the cluster kept one copy.

**Fix.** That exception is gone, so the node waits and logs why. `cluster drain NODE --force` removes the waiting node from the placement
map, and it joins as a new member. The command is refused once the node has joined with its disk. The embedded cluster does not wait:
its store shares a directory with its coordinator, and it is created on demand.

**Failed attempt.** Without that command and the embedded case, a cluster whose store directory was deleted never served again.

**Test.** `test_only_store_waits_for_its_disk_until_that_is_given_up` and
`test_embedded_cluster_serves_after_its_store_directory_was_deleted` in `tests/server/test_lost_state.py`.

**Cost.** Replacing the only store node's disk needs one command.
