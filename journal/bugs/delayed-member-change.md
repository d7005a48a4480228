# A delayed drain or removal applied to a later node with the same id

**Found by** the search for other requests with the defect of [the catalog's](delayed-catalog-requests.md). It was reproduced only in the simulator.

**How it showed.** A copy of a finished removal, executed after the id had been given to a new node that was down, removed that node.

**Cause.** The request named only the node's id, and `up` reuses ids.

**Fix.** The request carries the member's disk id, and is refused if that differs.

**Test.** `test_delayed_removal_spares_a_later_node_with_the_same_id` in `tests/cluster/replication/test_changed_disks.py`.

**Cost.** One more read of the placement map for each change.
