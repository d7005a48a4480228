# State that was kept by process id outlived the process

**Found by** the independent test of limits, in two forms.

**A stale answer.** The tracing mode of each thread is in a table that forks share. A pool's child exits without resetting its threads' entries, so after the ids wrapped around, a program with such an id was not observed.
Forks now have a table of their own, in which an entry has the time of its assignment. The supervisor ignores it for a thread that started later. Clearing exited threads at each cell's start would have left a wrap within one cell open.
The cost is one read of /proc for each suspended call of a fork. A fork's flag for unrecorded programs now applies only to its own children.

**A needless rerun.** A cell "left a program running" if an unrelated process had the id of one that had ended. The exit now removes the id.

**Tests.** `reused_process_id_hides_input.py` and `reused_process_id_reruns_cell.py`.
