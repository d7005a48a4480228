# A setting that a cell never used prevented its replay

**Found by** the independent test of the fixes to replays and tasks.

**Symptom.** After a later `os.chdir` or assignment to `os.environ`, a kernel raised ReplayError beside an idle thread or a busy pool.

**Cause.** A replay applied all of its cell's settings, and the fix of [thread-saw-settings-of-replay](thread-saw-settings-of-replay.md) refuses any change beside a thread.

**Fix.** Beside a thread, a replay keeps the variables that its cell did not read. It keeps the working directory and umask if the cell accessed no path.
A record lacks a library's call of `os.getcwd`, so such a call refuses the replay.

**Test.** `test_replay_keeps_settings_that_its_cell_did_not_use` in `tests/notebook/test_replays_beside_threads.py`.

**Still open.** A cell that did use the setting is refused (`tests/known_bugs/scripts/notebook/kernel_refuses_concurrent_replay.py --settings`). Otherwise, the thread could write to the wrong directory.

**Cost.** Beside a thread, a replay in another working directory is refused if a library calls `os.getcwd`.

**Attempts.** None is recorded for what remains open.
