"""A run that goes back puts an outdated write-ahead log beside the updated SQLite database, which corrupts it.

Promise: a run gives the results and files of a fresh run (docs/reruns.md#replays).
Trigger: an earlier writer exited without closing the database. A new cell inserts rows idempotently and closes it, and
the next uses a generator whose cell cannot be replayed. SQLite then reports "database disk image is malformed".
Cause: FileRollback restores the `-wal` file that SQLite removed, although the database's update is not undone.
Control: cell 2 leaves a list, so it needs no replay.
"""

import sys

from tests.support.scenarios.reference import Run, check_scenarios
from tests.support.scenarios.script import IS_CONTROL

VALUES = "[int(text) for text in texts]" if IS_CONTROL else "(int(text) for text in texts)"
READER = f"Path('depths.txt').write_text('1 2')\nfile = open('depths.txt')\ntexts = file.read().split()\nvalues = {VALUES}"
CREATION = """import os, sqlite3
connection = sqlite3.connect('rows.db')
connection.executescript('pragma journal_mode=wal; create table rows(value primary key)')
connection.executemany('insert into rows values(?)', zip(range(0, 5000, 2)))
connection.executescript('pragma wal_checkpoint(truncate); insert into rows values(-1)')
os._exit(0)"""
UPDATE = """def insert_rows():
    connection = sqlite3.connect('rows.db')
    with connection:
        connection.executemany('insert or ignore into rows values(?)', zip(range(5000)))
    print(connection.execute('pragma integrity_check(1)').fetchall())
    connection.close()
insert_rows()"""
CELLS = ["import sqlite3\nfrom pathlib import Path", READER]
STEPS = [Run(CELLS), f'"{sys.executable}" -c "{CREATION}"', Run([*CELLS, UPDATE, "print(list(values))"])]
check_scenarios({"database": STEPS})
