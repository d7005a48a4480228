"""A task that queries an SQLite database in WAL mode is reused after another connection has committed rows.

Trigger: the task first runs while no connection is open, so `-wal` is absent. A program then commits a row
and keeps its connection open, so the row is in `stations.db-wal` and `stations.db` is unchanged.
Cause: SQLite tests for the `-wal` file, creates it, and deletes it at close. tracing/recording/recorder.py
`_classify_updates` discards the PROBE of a file that the work created in place and removed, so the absence of
the write-ahead log is no input.
Control: the writer closes its connection, which moves the row into `stations.db`.
"""

import sqlite3

from harness import IS_CONTROL, require_equal, run_case

PROGRAM = """
    import contextlib, sqlite3
    import recell

    @recell.task
    def count_stations():
        with contextlib.closing(sqlite3.connect("stations.db")) as connection:
            return connection.execute("select count(*) from stations").fetchone()[0]

    print(count_stations.submit().result())
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)

    def count_rows():
        return int(workspace.run_python("program.py"))

    connection = sqlite3.connect(workspace.directory / "stations.db")
    connection.executescript("pragma journal_mode=wal; create table stations(id); insert into stations values (1)")
    connection.close()
    require_equal(count_rows(), 1, "The first row count")
    connection = sqlite3.connect(workspace.directory / "stations.db")
    connection.execute("insert into stations values (2)")
    connection.commit()
    if IS_CONTROL:
        connection.close()
    row_count = count_rows()
    connection.close()
    return 2, row_count


run_case(run_scenario)
