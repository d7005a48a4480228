# A task of a killed client overwrote a later run's output

**Found by.** The independent test of the core.

**Symptom.** A task had appended to a log and opened its output when its client was killed. It later wrote into the output of the next run.

**Cause.** The worker confirmed that a client waits only at the open, and the queue lets running attempts finish.

**Fix.** The worker checks each second that a call still waits for an attempt that appends or has stopped staging, and kills it
after 5 s without one. That time lets a client reconnect, so the bug stays open for a run that writes the file within it.

**Test.** `test_unstaged_task_of_a_killed_client_is_killed` in `tests/execution/test_worker_faults.py`. The open case is
`tasks/task_of_killed_client_overwrites_later_output.py`.

**Cost.** Such a task is also killed if its client is disconnected for over 5 s. The call then fails if it had appended.
