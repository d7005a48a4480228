"""A row that another process has committed to a SQLite database is lost.

Promise: a run gives the results and files of a fresh run.
Trigger: a cell leaves a connection to an existing database in WAL mode open. Another process then writes to it.
Cause: the kernel opens the database to hash it. Closing any descriptor of a file releases all POSIX locks of the
process on it, so the other process takes itself for the last user, and removes the log that the kernel still uses.
Control: the same statements are in one cell. With `--transaction`, the database has a rollback journal, and the
other process must be refused while the notebook's transaction is open.
"""

# cases: default --transaction

import sys

from tests.support.scenarios.reference import Run, check_scenarios

HAS_TRANSACTION = "--transaction" in sys.argv
JOURNAL_MODE = "delete" if HAS_TRANSACTION else "wal"
CREATE = f"""python -c "import sqlite3
connection = sqlite3.connect('samples.db')
connection.executescript('pragma journal_mode={JOURNAL_MODE}; create table samples(name)')
connection.close()"
cat > insert.py <<END
import sqlite3, sys
connection = sqlite3.connect('samples.db', timeout=0.1)
connection.execute('insert into samples values(?)', sys.argv[1:])
connection.commit()
connection.close()
END"""
DUMP = """python -c "import sqlite3
print(sqlite3.connect('samples.db').execute('select * from samples').fetchall())" > rows.txt
rm samples.db*"""
CONNECT = "import sqlite3, subprocess, sys\nconnection = sqlite3.connect('samples.db')\n"
INSERT = "connection.execute('insert into samples values(1)');"
COMMIT = "connection.commit()"
PROGRAM = "print(subprocess.run([sys.executable, 'insert.py', '{}'], capture_output=True).returncode)"
if HAS_TRANSACTION:
    CELLS = [CONNECT + INSERT, PROGRAM.format("a"), COMMIT, "connection.close()"]
else:
    CELLS = [
        CONNECT + INSERT + COMMIT,
        PROGRAM.format("a"),
        INSERT + COMMIT,
        PROGRAM.format("b"),
        "connection.close()",
    ]
if "--control" in sys.argv:
    CELLS = ["\n".join(CELLS)]
check_scenarios({JOURNAL_MODE: [CREATE, Run(CELLS), DUMP, Run(["pass"])]})
