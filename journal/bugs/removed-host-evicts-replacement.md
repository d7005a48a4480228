# A removed host evicted the node that replaced it

**Found by** the independent test of the operator's tools.

**How it showed.** Two drained hosts rebooted with their units enabled. Their replacements exited, and 9 of 60 saved results got second values.

**Cause.** `up` gave a new host the id of a removed node, and any new process with an id replaces the running one.

**Fix.** A host never gets an id that `issued.json` lists. Where an earlier release reused an id, the eviction remains possible until
the old unit is disabled; with [the rule for changed disks](remounted-disks-erased.md) alone, the script lost no result in one run.

**A reused id.** A node with a used disk now exits at its start if the map lists another disk at another address under its id, and that node answers. It still takes the id while that node is down,
under the rule for changed disks. My first version had the controller ignore its heartbeats, and failed: where the replacement was the controller, the removed host took the lease, which names only the id.
`test_removed_host_does_not_evict_the_node_that_has_its_id` shows that case.

**Test.** `test_new_host_gets_no_id_of_a_removed_one` in `tests/server/test_command_guards.py`.

**Cost.** A host that is removed and added again gets a new id, and therefore a new data directory.
