# A task of a killed client overwrote a later run's output

**Found by.** The independent test of the core.

**Symptom.** A task had appended to a log and opened its output when its client was killed. It later wrote into the output of the next run.

**Cause.** The worker confirmed that a client waits only at the open, and the queue lets running attempts finish.

**Fix.** Open.

**Failed attempt.** The worker killed an unstaged attempt after 5 s without a client. That left a 5 s window, and
[caused worse bugs](disconnected-client-killed-its-tasks.md), so it was undone.

**Test.** `tasks/task_of_killed_client_overwrites_later_output.py`, which is expected to fail.
