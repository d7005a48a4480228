# `gc` deleted the tasks that a cell's subprocess had submitted

**Found by** an independent test of checkpoints.

**How it showed.** A cell ran a script that mapped a random task. After `gc`, and at a partner, the unchanged notebook printed another result.

**Cause.** The script is a client of its own, so its tasks were in no task tree, and it did not look in the import's namespace.

**Fix.** An environment variable gives the descendants of a cell or task that work's namespace and a file below `RECELL_HOME`. They append each result before
any thread can read it, because a pool's processes end without exit handlers. The work adds the tables to its tree.

My first version set the variable after the cell's settings were captured, which made every first cell volatile. For a task it waited for a volatile reason,
which only the worker derives later.

The independent test of this fix restored a copy of `os.environ`, which named the first run's file. `subprocess.Popen` now gets the present value of that variable, and of the
one for forced cells. A direct `os.execve` or `os.posix_spawn` with such a copy still gets the old ones.

**Tests.** `checkpoint_omits_tasks_of_subprocess.py`, with a script, a fork, a task's script and an export, and `saved_environment_hides_subprocess_tasks.py`.

**Cost.** One failed `open` for each executed cell, and for each task that started a process. What a background process reports after its cell has ended
goes to the next cell, which keeps tasks only if it is volatile. A process that is started with a cleared environment reports nothing.
