"""A run that goes back deletes the user's backup of a database, but keeps the update that the backup preceded.

Promise: a run gives the files of a fresh run, and a rollback loses no bytes (docs/reruns.md#replays).
Trigger: a new cell has a task copy a database unless the copy exists, and then deletes rows. The cell is idempotent.
The next uses a generator whose cell cannot be replayed. The run exits with 0, and neither file has the rows.
Cause: FileRollback removes created files although an update in place cannot be undone. It keeps no backup of a task's.
Control: cell 2 leaves a list, so it needs no replay.
"""

import sys

from tests.support.scenarios.reference import Run, check_scenarios
from tests.support.scenarios.script import IS_CONTROL

VALUES = "[int(text) for text in texts]" if IS_CONTROL else "(int(text) for text in texts)"
READER = f"Path('depths.txt').write_text('1 2')\nfile = open('depths.txt')\ntexts = file.read().split()\nvalues = {VALUES}"
CREATION = (
    "import sqlite3; sqlite3.connect('rows.db').executescript('create table rows as select 1 as value')"
)
UPDATE = """def copy_database():
    shutil.copy('rows.db', 'backup.db')
def execute_query(path, query):
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        return connection.execute(query).fetchall()
if not Path('backup.db').exists():
    is_recell = 'recell' in type(get_ipython()).__module__
    recell.task(copy_database).submit().result() if is_recell else copy_database()
execute_query('rows.db', 'delete from rows where value = 1')"""
CONSUMER = "print(list(values), execute_query('backup.db', 'select * from rows'))"
CELLS = ["import contextlib, recell, shutil, sqlite3\nfrom pathlib import Path", READER]
check_scenarios(
    {"backup": [f'"{sys.executable}" -c "{CREATION}"', Run(CELLS), Run([*CELLS, UPDATE, CONSUMER])]}
)
