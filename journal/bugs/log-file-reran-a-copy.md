# A log file made a colleague's copy rerun every cell

**Found by** writing `tests/reruns/test_main_job_gate.py`.

**Symptom.** After `logging.basicConfig(filename="analysis.log")` in cell 2, a colleague's threshold edit executed all of cells 2 to 11, and a partner without the inputs failed.

**Cause.** The state of `logging` is an input of every later cell. It was described by each handler's `repr`, which has the file's absolute path.

**Fix.** A `FileHandler` is described by its file's name. A cell that logged already checks that a handler has its own path open.

**Cost.** The cells after such a handler execute once after the upgrade.

**The name was too much.** An independent test named the log after the time, `run_20270109_180003.log`, and all later cells executed in every run. A rotating
handler still had its absolute path. A handler is now described by its type and level. If only one log is open, a restored cell writes its lines there. With
several logs, a cell that logged to a renamed one executes.

**Type and level were too little.** A second test changed the log from `/dev/null` to `run.log`. Lines that go to a device are not saved, so the restored cells left the
new log empty. A device's handler is described by its path again. A cell that reads `handler.baseFilename` kept the old name after a rename: the
description is shared by all later cells, and only this one should depend on the path.
Release 0.3.0 was right in both cases. Making a reader of `baseFilename` volatile was considered and not built: a `get_logger` function commonly compares it
to avoid a second handler, and each cell that calls that function would then run every time.

**The path is a setting of its own.** `baseFilename` is now a property of `FileHandler`. An assignment extends a digest of the paths, relative to the notebook, and a
read from outside `logging` makes the cell depend on that digest. Searching the cell's bytecode for the attribute's name would have missed `getattr`, `repr` and libraries.
A colleague's copy has the same relative path, so the callers of `get_logger` are restored.
