# Leads that suggested lost files

The independent tests of tasks and cells left leads without a script. Each one that suggested a loss was tried. A scenario is an
entry of `SCENARIOS` in `tests/outputs/test_repeated_runs.py`, which runs as a cell and as a task against plain Python.

| Lead | Outcome | Evidence |
| --- | --- | --- |
| A file that is created by appending and deleted is no input | Fixed | [write-ahead-log-is-no-input](bugs/write-ahead-log-is-no-input.md) |
| `to_parquet(existing_data_behavior="delete_matching")` keeps old rows | Fixed | Scenario "replaced partition" |
| Writes through the descriptor of a renamed file are lost | Fixed | Scenario "open file is moved and then written" |
| An append through a new hard link misses the source | Fixed for a task's link to an input. A restored cell's link is a copy. | Scenario "link to an input is appended to" |
| `try: os.mkdir(f"run{i}")` overwrites `run0` | Fixed | Scenario "first free name" |
| A reused write replaces a link, and a reused removal deletes a directory | Fixed | [publication-replaces-other-types](bugs/publication-replaces-other-types.md), and the links in `tests/outputs/test_random_runs.py` |
| Moving a directory with a FIFO, a read-only directory or a name that is not UTF-8 | Fixed | [staged-move-could-not-copy-an-entry](bugs/staged-move-could-not-copy-an-entry.md) |
| A task's umask is ignored | Fixed | [task-umask-was-ignored](bugs/task-umask-was-ignored.md) |
| `Executor(cache=False)` is ignored | Fixed | [executor-options-were-ignored](bugs/executor-options-were-ignored.md) |
| A writable `numpy.memmap` argument is a plain array | A task that changes its copy [fails](bugs/task-writes-to-copy-of-memory-map.md), unless that is an `ndarray` view. | [Tasks](../docs/tasks.md) says to pass the path |
| A directory guard, `cp -r a b` and moving `out` aside overwrite earlier results | Fixed | Scenarios "move aside" and "recursive copy" |
| A restored `cdo cat` resets its output | Fixed | [cdo-cat-replaces-its-output](bugs/cdo-cat-replaces-its-output.md) |
| An append that wrote nothing is no input | Fixed | Scenario "header is appended once" |
| A replay's `os.utime` changes the real file | Fixed | `tests/notebook/test_replay_isolation.py` |

Differential runs also differed from plain Python in these ways, none of which loses content. [bugs/](bugs) has their fixes.

- Reused work creates a missing parent of its output, where the write would have failed. A partner's import depends on that.
- A reused copy has the mode that its source had at first, and a rename over a file keeps that file's mode.
- Reused work does not write through a link that the user has put at the name of its temporary file.
- Times, a cell's hard links, and hard links between a task's own outputs are not reproduced.
