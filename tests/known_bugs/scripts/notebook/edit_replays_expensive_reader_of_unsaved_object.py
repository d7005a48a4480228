"""An edit below an expensive cell runs that cell again, because it read an object that cannot be saved.

Trigger: cell 2 takes 5 s and only queries a read-only SQLite connection. Cell 3 uses the connection and is edited.
Cause: every cell that uses an unsaved variable joins its lineage (notebook/variables/capture.py), and
  notebook/replay/replayer.py replays the whole lineage.
--control opens a connection in each cell.
"""

from tests.support.scenarios.reference import check_cell_is_restored
from tests.support.scenarios.script import IS_CONTROL

CONNECT = "sqlite3.connect('file:stations.db?mode=ro', uri=True)"
CONNECTION = CONNECT if IS_CONTROL else "connection"
READER = f"print({CONNECTION}.execute('select count(*) from days where t > ?', [mean + {{}}]).fetchone())"
CELLS = [
    "import sqlite3, time" + ("" if IS_CONTROL else f"\nconnection = {CONNECT}"),
    f"mean = {CONNECTION}.execute('select avg(t) from days').fetchone()[0]\ntime.sleep(5)",
    READER.format(0),
]
WRITE = """python -c "import sqlite3; sqlite3.connect('stations.db').executescript('create table days(t); insert into days values (1), (6), (8)')" """
check_cell_is_restored(CELLS, READER.format(2), 2, WRITE)
