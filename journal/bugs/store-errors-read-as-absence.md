# Errors and bounds of a store node that read as "nothing"

**Found by** a review of every `OSError` handler, `glob` and `MAX_` constant in `storage` and `cluster`, and of the coordinator's files.

| Code | Mistake | Fix and test |
| --- | --- | --- |
| A node's backup and change copies | A read error meant no records, so a recovery could end without a commit's only copy | The node exits and names the file. `test_unreadable_change_copy_is_not_taken_for_an_absent_one` |
| The listings of change copies, of runs and of etcd's log | `glob` hides errors. An unreadable log made the member replace itself | `list_files` raises. No test of its own |
| Tests for an old index, a cluster file and a node's marker | In Python 3.14, `Path.exists` and `is_file` hide every error, so the old index could be deleted unconverted | `read_file_type` raises. No test of its own |
| The index's background verification | Nobody awaited it, so an error left runs unverified and the node "updating" | The error stops the node, or is retried with the same run. `test_error_of_the_background_verification_is_raised_or_retried` |
| A placement map | Only the planner kept replicas on separate machines | A node does not serve a partition with too few machines. `test_partition_whose_replicas_share_a_machine_is_not_served` |

Refusing a whole map was rejected: the controller could not replace it either.

Each of the 20 `MAX_` constants bounds a cache, a step or a pause, and work beyond it takes a slower path. The other suppressed errors precede a second read that reports them,
or concern an optional file.

**Not changed.** An absent register file reads as no disk marks, because a node that has never written one looks the same. A worker's check for readable cluster keys takes any error for "unreadable".
