"""A cell that writes a new SQLite database executes in every run, blaming a process that does not exist.

Its status is "runs every time: wrote results.db-journal, which another process then changed".

Cause: tracing/seccomp/handler.py `_handle_unlink` returns early for a file that `is_created_in_place`, without
`CloseWatch.add_removal`. outputs/close_watch.py `handle_event` then takes SQLite's removal of its journal for
another process's.
Control: `journal_mode=memory`.
"""

import sys
import traceback

from harness import Run, run_both

WRITE_DATABASE = f"""Path("results.db").unlink(missing_ok=True)
connection = sqlite3.connect("results.db")
connection.execute("pragma journal_mode={"memory" if "--control" in sys.argv else "delete"}")
connection.execute("create table means as select 14.2")
connection.commit()
connection.close()
del connection
"""
try:
    _, results = run_both([Run(["import sqlite3\nfrom pathlib import Path", WRITE_DATABASE])] * 3)
    assert not any(result.observed["exit status"] for result in results), results
except Exception:
    traceback.print_exc()
    sys.exit(2)
status_line = next(line for line in results[-1].status_lines.splitlines() if line.startswith("[2/2]"))
print("expected: [2/2] restored")
print("actual:", status_line)
sys.exit(0 if status_line.startswith("[2/2] restored") else 1)
