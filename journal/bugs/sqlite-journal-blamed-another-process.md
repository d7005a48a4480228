# A cell that wrote a SQLite database blamed another process

**Found by** the independent test of cells.

**Trigger.** A cell writes a new database with a rollback journal.

**Effect.** It ran every time, with `wrote results.db-journal, which another process then changed`.

**Cause.** The close watch was not told that the cell had removed the journal itself.

**Fix.** `Recorder.record_transient_removal` tells it.

**Test.** `tests/tracing/regressions/sqlite_writer_runs_every_time.py`.

**Cost.** One more notice to the close watch for each such removal; not measured.
