# A forked child saved results under other calls

**Found by.** The independent test of tasks.

**Symptom.** After a task's `os.fork` child ended with `sys.exit`, later calls of the map had their neighbours' values.

**Cause.** The runner caught SystemExit in the child too, which then wrote a record and took further tasks. The worker pairs
records with tasks by position.

**Fix.** A child exits when it leaves the function, with the status that an interpreter would give it. That precedes the end
of the observation, whose number is in shared memory.

**Test.** `test_forked_child_exits_when_it_leaves_the_function` in `tests/execution/test_attempt_lifetime.py`.

**Cost.** One `getpid` per task, which was not measured.
