"""A cell that writes a new SQLite database executes in every run, blaming a process that does not exist.

Its status is "runs every time: wrote results.db-journal, which another process then changed".

Cause: tracing/seccomp/handler.py `_handle_unlink` returns early for a file that `is_created_in_place`, without
`CloseWatch.add_removal`. outputs/close_watch.py `handle_event` then takes SQLite's removal of its journal for
another process's.
Control: `journal_mode=memory`.
"""

import sys

from tests.support.scenarios.reference import FileSite, Run
from tests.support.scenarios.workspace import run_in

WRITE_DATABASE = f"""Path("results.db").unlink(missing_ok=True)
connection = sqlite3.connect("results.db")
connection.execute("pragma journal_mode={"memory" if "--control" in sys.argv else "delete"}")
connection.execute("create table means as select 14.2")
connection.commit()
connection.close()
del connection
"""


def check_reuse(site):
    results = [
        site.require_run(Run(["import sqlite3\nfrom pathlib import Path", WRITE_DATABASE])) for _ in range(3)
    ]
    return "restored", results[-1].cell_statuses[1]


run_in(FileSite, check_reuse)
