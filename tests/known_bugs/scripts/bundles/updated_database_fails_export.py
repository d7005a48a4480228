"""`export --with-inputs` fails if one cell reads a database and a later one writes through the same connection.

Promise: docs/sharing.md says that an input which the run updated in place, such as a database, is included.
Trigger: cell 1 connects to an existing SQLite database and reads it. Cell 2 adds a table.
Cause: the volatile reason of cell 2 has an absolute path, which `list_in_place_outputs` does not convert to the
subject of cell 1. `find_updated_inputs` misses the file, so the export expects the content that cell 1 read.
Control: cell 2 opens a connection of its own.
"""

import contextlib
import sqlite3

from harness import run_check, write_notebook

CONNECT = "database = sqlite3.connect('input.db')\n"


def run_scenario(workspace, is_control):
    author = workspace.start_site("author", store_count=1, worker_count=1)
    with contextlib.closing(sqlite3.connect(author.directory / "input.db")) as database:
        database.executescript("create table days(t); insert into days values (10), (26)")
    sources = [
        f"import sqlite3, pandas as pd\n{CONNECT}days = pd.read_sql('select * from days', database)",
        CONNECT * is_control + "days[days.t > 25].to_sql('hot_days', database, if_exists='replace')",
    ]
    author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    process = author.run_command("export", "lab/heat", workspace.root / "bundle", "--with-inputs")
    return "a bundle", process.stderr.strip(), process.returncode == 0


run_check(run_scenario)
