"""A replayed read-only connection is attached to the replay's discarded copy of the database, not to the real file.

Cell 2 copies a template database and opens it for reading. Cell 3 inserts a row. After an edit of cell 4, its query
through the replayed connection finds no row. A plain `open(path)` handle behaves in the same way.

Cause: notebook/replay/files.py `_stage_writes` discards the staged files although the replay's objects still have
them open. `isolate_files` accepts that replay even if a later cell changes the real file.
Control: the connection is opened in a cell of its own.
"""

import sys

from harness import Run, check_scenarios

SETUP = (
    f"""{sys.executable} -c "import sqlite3; sqlite3.connect('template.db').execute('create table stations (name)')" """
)
first_cells = [
    "shutil.copy('template.db', 'work.db');",
    "reader = sqlite3.connect('file:work.db?mode=ro', uri=True)",
]
INSERT_ROW = """writer = sqlite3.connect('work.db')
writer.execute("insert into stations values ('Oslo')")
writer.commit()
writer.close()
del writer
"""
COUNT_ROWS = "print(reader.execute('select count(*) from stations').fetchone())"
cells = [
    "import shutil, sqlite3",
    *(first_cells if "--control" in sys.argv else ["\n".join(first_cells)]),
    INSERT_ROW,
]
check_scenarios({"sqlite3": [SETUP, Run([*cells, COUNT_ROWS]), Run([*cells, COUNT_ROWS + "\npass"])]})
