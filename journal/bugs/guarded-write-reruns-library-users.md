# A skipped write reruns later users of unlisted libraries (open)

**Found by** the test of a scientist's workflow, where the reason read "state of numcodecs changed".

**Symptom.** With intake and xclim in use, a cell writes a lazy dataset only if the file is absent. In the second run it takes the other branch, and the next cell executes too. Its Dask tasks are reused.

**Cause (inferred from the reasons that the run prints).** recell cannot see whether a cell changed an unlisted library, so each execution of a cell that may have done so starts a new lineage.

Without the guard, the cell has to be replayed. 0.2.0 did that, and also replayed the next cell. The replay is now refused, because the cell submits tasks after it has written, and they would need its private files on the real file system. Both cells then execute.

**Fix.** None was attempted. Keeping the lineage would assume that both branches leave those libraries in one state. Some of them, such as polars,
keep state in native code, so that cannot be checked.

**Test.** `tests/known_bugs/scripts/reruns/guarded_write_reruns_library_users.py`, also with `--unguarded`, expected to fail. Its control, with only core libraries, keeps its reuse.

**Cost.** The edit took 6.6 s with the guard and 15 s without, against a first run of 16 to 18 s that is mostly imports. With a later cell of 5 s, it took 12 s with the guard.
That cell was then replayed for the state of polars and ujson, so this is the [open case of native libraries](edit-replays-expensive-native-library-cell.md), reached through
their dependents. One run each, on a shared machine.
