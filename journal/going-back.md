# Going back without undoing files

## The problem

`recell run` goes back to an earlier cell if that cell's values are lost or cannot be replayed. The cells in between then
execute twice. Release 0.3.0 first undid their file changes, from contents kept in memory, truncated logs and moved appends.

A dozen pages of [bugs](bugs) repaired that mechanism, each by capturing one more kind of change. Four strict expected failures
remained: a task's `r+` update, a failed task's append, an input of over 16 MB, and a task without staging. 
The undoing had itself corrupted a SQLite database and deleted a user's backup.
It also made every run read up to 64 MB of the files that each cell replaced, although nearly no run goes back.

## Options

| Option | Result |
| --- | --- |
| Capture more | Not tried again. A failed task's process is gone, and a shared file has other writers, so some update is always missed. |
| Stop at any volatile cell | Reasoned only. It misses a saved cell that replaced an earlier cell's input, and `os.mkdir`. It stops for a mere network read. |
| Stop at any change of an existing file | Reasoned only. Every edit overwrites its figure, so nearly every notebook would stop. It misses a created file that a listing sees. |
| **Stop if a second execution could notice the first** | Chosen |

Going back without undoing equals starting a second run. That gives the files of a fresh run if the repeated cells updated no
file in place, and if every observation that they made of files still holds. recell records both already, so
`replay/file_changes.py` captures nothing, and costs nothing until a run has to go back. The outputs of earlier cells are exempt,
because they are installed or written again first.

A stopped run discards the saved executions that cannot be replayed, so the next run does not need to go back.

## Figures

- The change removed 578 lines of source and added 253. `caa67a1f` has it, and its parent has the undoing.
- The fuzzer (seeds 900 to 908, `--edits 10 --opaque --indirect`) made 88 runs of `recell run` before the change and 88 after it. One
  went back in each campaign, none stopped, and both executed 537 cells in their edits. Seed 904 needs a kernel that was not
  installed, and did not run. The fuzzer overwrites files but never appends, so this shows only that overwriting causes no stop.
- Twelve cases of regression scripts expected a successful undoing. They were replaced by
  `tests/notebook/test_going_back.py`, which asserts that each change is made once.

## Ordinary notebooks stopped at every edit

An independent test ran 20 small notebooks through three threshold values, with 0.3.0 and with this rule. They were written to have a
log or an append beside an unsaved object, so they give no rate for real notebooks. Four failed at every edit, where 0.3.0 gave the
right result: a generator of unseeded numbers, an unseeded `KFold.split`, a thread pool beside unseeded numbers, and an in-memory
SQLite connection in a cell with a `time.time()` timer. The timer was the surprise: it makes the replay differ, with no randomness.
The run after each stop succeeded and was right.

| Option | Result |
| --- | --- |
| Leave the log lines twice | Reasoned only. A logger can write a table of results, which would have wrong rows after exit status 0. |
| Truncate logs from sizes recorded after each cell, as 0.3.0 did | Reasoned only. Every run pays for the bookkeeping. |
| **Remove the logged text if the file ends with it** | Chosen. Records already have that text. Another writer's line stops the run. |
| Keep an appending cell as done, and stop only if it must execute again | Reasoned only. Its file inputs would need a second validation. |
| Replay for all edited cells before any cell executes | Reasoned only. Each failed attempt at a cell above them would pay for an expensive replay. |
| **Replay for the next edited cell before a cell that updated files in the last run** | Chosen (`replay/early_replays.py`). It only moves a replay, and also covers the timer. |

With both, the four notebooks give the results and the line counts of 0.3.0. Each needs the first, the second, or both: the generator
and the folds have only a log, the pool's stop named only an append, and the connection has both.

Another 22 cases changed files in a new cell above the reader, with hard links, symbolic links, extended attributes, rotations and
concurrent writers. None lost data. In one, 0.3.0 removed a concurrent writer's row, which this rule keeps. A file that native cleanup
removed was kept under a random suffix, but the stopped run did not say so, and now does. A value that a cell derives from an extended
attribute and writes back was updated twice, as in 0.3.0. The guess that attributes are not observed was wrong: the file's change time is.
The check took it for another process's change, because setting an attribute is no write. Changed metadata now always stops the run.

## A threshold in its own cell

The early replay covered only a reader that was itself edited. With the threshold in its own cell or from `-p`, every edit still stopped.

| Option | Result |
| --- | --- |
| Replay for every later cell that uses an unsaved variable | Reasoned only. An edit of an unrelated cell would replay, or execute, the object's cell. |
| Also replay for cells whose recorded variables differ now | Reasoned only. It misses a threshold cell below the update, which has not executed yet. |
| **Predict the state through the remaining cells** | Chosen. A cell takes its last record if its variables match, or else a saved execution. Otherwise it executes, and so do the users of what it binds. |

Four test notebooks (threshold above the update, below it, through a derived value, from `-p`) stopped before and now append once per run. A return to a
threshold whose result is saved replays nothing. The prediction runs only before a cell that updated files, in a state with an unsaved variable. It was not timed.
It costs a needless replay if an edited cell below the update produces its old values, or fails.

## What users lose

- A run fails once if a new cell between the two appends, rewrites an input, or removes a file after testing for it. The next run
  repeats the change, as a second run under ipykernel does.
- It fails once if the reader executes only because a file or a volatile cell's value changed, which the prediction does not see.
- It fails whenever it needs a new process, if the cell that opens a log for appending writes a line itself. Records have only the text of later cells,
  so undoing that line needs a new field, and a proof that the cell wrote nothing else to the file. That was not built.
- A new process may execute a volatile cell above the target again. The check then starts at that cell, also if it would have been restored.

## Wrong guesses

- A flag of the task's outcome seemed to cover unstaged tasks. It covers only updates in place. The reasons that end staging now have a
  kind of their own, which also passes through nested tasks.
- A cell that lists its own temporary directory stopped the run. Its next execution creates a new one, so those are exempt.
- Replacing a file by a link was expected to stop the run. It is repeatable, and the rule saw that.

## Keeping rewritten inputs

The stop told the user to put a rewritten input back, and no copy of it existed.

| Option | Result |
| --- | --- |
| Copy every replaced file, as a partner's cell does | Reasoned only. Every edit would copy its old outputs, of any size. |
| Do so only while a restored cell has an unsaved variable | Reasoned only. A lost value also sends a run back, without warning. |
| Copy a file that the same process has read | Reasoned only. It misses the usual case, where one cell or task reads and another writes. |
| **Log the run's reads in a file, and copy a logged file before it is replaced or removed** | Chosen (`tracing/outputs/input_backups.py`) |

The supervisor cannot ask the client, whose thread may be blocked in the call with the GIL, so the log is a file. The records of restored cells are
appended still encoded, and are decoded only if a search finds a replaced file's name or signature in them, or after 16 searches. The signature
finds a file that was read through a link. A file that is newer than the log is the run's own intermediate, and is not copied.
A task finds the log by its notebook's directory, because an id in the view would give each run new task groups.

**Independent testing.** Every run copied what it read and then removed or replaced to the home directory, at any size. `tracing/outputs/kept_files.py` now decides:

- A removal or rename needs only a hard link. Beyond 64 MB, a truncated file also keeps its inode by a link, and the path gets a new one, unless it is locked or has other links.
- Beyond 64 MB, a link to another file system goes into a hidden directory in the file's highest writable ancestor. One beside the file would go with its tree.
- A link still holds the space until the run ends. So the total exceeds 64 MB only if a restored cell may be replayed, and then omits the restored cells' outputs.
  A run that stops for a lost value therefore keeps no more than that.

| Three alternating runs, shared machine, 3 workers | Nothing kept | Copies | Links |
| --- | --- | --- | --- |
| Removing 4 read files of 128 MB, the calls alone | 42–53 ms | 477–607 ms | 9–15 ms, and the space is freed at the end |
| A map of 1,500 tasks that each write a file | 1.75–2.12 s | | 1.70–1.86 s |
| The same map, replacing its files | 1.69–1.81 s | | 1.64–1.84 s |
| A cell that writes 1,000 files | 1.39–1.58 s | | 1.50–1.63 s |
| The heatwave edit, 4,000 files (four runs) | 4.01–4.51 s | | 3.92–4.79 s |

The first column also has no [isolated threads](bugs/hashing-released-posix-locks.md). Three concurrent runs in one directory each kept their own input, and the next run removed what a killed one held.

A task without staging on a worker that does not share `RECELL_HOME` cannot read the log. It keeps every file that it replaces, in a hidden directory on the notebook's
file system that the view names. Beyond 64 MB it keeps only what it has read itself, since the old outputs of a large map would double the disk usage.
Moving every run's log to that file system was rejected by reasoning: it adds a directory to ordinary runs, for the sake of a rare one.

## The remaining undoing

A partner's cell that fails for an absent input leaves invalid files, which a later run would use. `invalid_files.py` still puts back
what that one cell replaced. Contents beyond the memory limits used to be lost, and are now copied to the backup directory first.
Copying 512 MB took 0.24 to 0.28 s in three runs, from the page cache, on a shared machine. Only a cell under an import with assumed
inputs pays that. A hard link would be free, but does not survive a truncation. If the copy fails, the file does not return.

The parallel `shutil.rmtree` bypassed that capture, so a tree of 16 or more entries did not return. The supervisor now captures the tree when it is told of
the removal. Observing each unlink would also work, but took 38 s for a large store ([publishing](publishing-outputs.md)). A partner who replaces a store thus copies it once.

## Moved and updated inputs, and the repeated append

A stopped run now also keeps an input that it moved and then replaced, under its first name, and one of up to 64 MB that it opened for an update. It names every
changed input that has no copy, and the previous size of each file that it appended to ([the bug](bugs/rewritten-input-was-not-kept.md)).

**Failed attempt.** The next run still repeats an append. To stop before the first update, `select_early_variables` was made to return every unsaved variable before any
cell executes, since nothing shows in advance that a new cell will append, or reach a variable by a computed name. The append was then made once. But three tests of reuse
failed: any edit executed a restored cell with an unsaved object again, although no cell needed it. That cell may be the expensive one, so the change was dropped.
`test_run_that_needs_an_unrepeatable_cell_appends_once` is an expected failure.

A larger file that is opened for an update has no copy (`test_stopped_run_keeps_a_large_input_that_it_updated`). The open of a query and of an update are the same call, so
each run would copy each database. A hard link does not survive the update. This was reasoned, not tried; a reflink could serve the file systems that have one.

## A partner's updates in place

A partner's failed cell now undoes its own updates of files up to 16 MB, unless the file is still open or had another writer. SQLite databases stay, because undoing one
corrupted it in 0.3.0 (`test_failed_cell_undoes_its_update_of_a_database` is an expected failure). A task's updates stay too. A replaced file that `RECELL_HOME`
cannot take is copied to the notebook's directory. If that fails as well, the file does not return. Refusing the cell's change then was not tried.
