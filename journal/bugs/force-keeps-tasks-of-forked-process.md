# Open: `force` and `invalidate` keep the tasks of a process pool

**Found by** the independent test of the core.

**Symptom.** A forked pool's function submitted a task. After either command, the cell still printed the old value.

**Cause.** The child has its own session, whose calls are not in the cell's task tree.

**Failed attempt.** The child sent each fingerprint to the tracer as a note, which the cell added to its tree as an unfinished call. Both commands still kept the value, and the cause was not established. The notes came from the child's untraced I/O thread, so they may not have been delivered.

**Test.** `history/force_keeps_tasks_of_forked_process.py`, expected to fail.

**Cost.** There is no fix yet.
