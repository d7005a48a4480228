# A failover ran two attempts of a call, which failed each other

**Found by** CI, where `tests/execution/regressions/store_restart_fails_logging_tasks.py` failed once after [its fix](store-restart-failed-appending-tasks.md).

**Symptom.** A map of tasks that append to a log failed with "may have been applied twice", although no worker was lost. The script passed
104 further runs. With random pauses of up to 0.8 s in its processes, it failed 2 of 12, and 2 of 12 with nested tasks.

**Causes.**

1. A new primary leased the call to a second worker if the first had not yet claimed it there. Each attempt took the other's update
   marker for that of a lost worker.
2. A lost outcome was recovered only if it was a result, and only if the task itself had modified a file.
3. An attempt was killed if its client needed more than 5 s to resubmit.
4. A nested task that waited for its call blocked the supervisor that it shares with its parent. The parent could not reconnect to resubmit.

**Fix.** An attempt takes a lock in the index before it changes a real file or submits tasks. Its unsaved outcome is stored there, with the
id of its call. Any other attempt is killed, or never starts, and its worker reports that outcome. The lock passes on only if the holder's
worker answers no probe for 8 s in which the store is available. The holder needs a waiting call, but no longer a claim, and waits 60 s
for that call after a failover. A waiting supervisor answers the client threads of other tasks.

**Failed attempt.** Letting the second attempt wait in its process occupied a slot and a supervisor that the first one could need.

**Tests.** `test_failover_neither_repeats_nor_fails_the_attempt_of_a_living_worker`,
`test_lost_exception_of_an_appending_task_is_reported_by_the_next_attempt`, `test_store_restart_fails_no_nested_task_between_two_updates`
and `test_outcome_of_one_call_does_not_answer_an_equal_call`. With the pauses, the script passed 60 of 60 runs, and 32 of 32 with nested tasks.

**Cost.** One index commit for each such task, and one lookup per second while it runs. After a worker's loss, it starts again 8 s later.
The task of a dead client waits 5 s before it is killed at its first change. The protocol has one more method and three optional fields.

**Left.** A task that takes no lock can still execute twice after a failover. Excluding that needs a commit before every task.
