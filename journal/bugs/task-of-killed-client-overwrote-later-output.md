# A task of a killed client overwrote a later run's output

**Found by.** The independent test of the core.

**Symptom.** A task had appended to a log and opened its output when its client was killed. It later wrote into the output of the next run.

**Cause.** The worker confirmed that a client waits only at the open, and the queue lets running attempts finish.

**Fix.** While no call waits for an attempt, its worker marks the files that it has open for writing alone. Work that truncates a marked file
gives the path a new inode first. An unstaged attempt also confirms its call again before it replaces or removes a file that other work has
written since it began. Without such a conflict, the attempt still finishes.

**Left.** A file is not protected if it is also open for reading, locked or hard-linked, if its file system has no extended attributes, or
within 0.5 s of the client's death. Marking a file that is open for update would change its signature, and so fail a mere query.

**Failed attempt.** The worker killed an unstaged attempt after 5 s without a client. That left a 5 s window, and
[caused worse bugs](disconnected-client-killed-its-tasks.md), so it was undone.

**Test.** `tests/outputs/regressions/task_of_killed_client_overwrites_later_output.py` and `test_task_of_a_killed_client_keeps_the_output_of_a_later_run`,
whose `w+` case is expected to fail.

**Cost.** One `getxattr` for each unstaged truncation, and two requests per second for a lease that has changed a real file. An attempt that is
killed at a conflict runs no `finally` block.
