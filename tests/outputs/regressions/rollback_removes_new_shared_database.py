"""Going back removes a database that a cell created, although another process has committed a row to it.

Promise: a run undoes a cell's changes "unless someone else has changed the file since" (docs/reruns.md#replays).
Trigger: the other process commits after the cell has closed the new file, and before that cell ends. The control
commits during the next cell.
Cause: the file's version is taken when the cell ends, even if `CloseWatch` has seen the other writer.
"""

import contextlib
import sqlite3
from concurrent.futures import ThreadPoolExecutor

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError, require_within
from tests.support.scenarios.workspace import run_in

SETUP = ["import os, sqlite3, time", "sample = os.urandom(8)\nitems = (item for item in sample)"]
CREATE = """connection = sqlite3.connect('runs.db')
connection.execute('create table if not exists runs(author)')
connection.close()
del connection
"""
WAIT = "open('../reached', 'w').close()\nwhile not os.path.exists('../released'):\n    time.sleep(0.05)"
CONSUMER = "print(len(list(globals()['ite' + 'MS'.lower()])))"


def execute_statement(site, statement):
    with contextlib.closing(sqlite3.connect(site.directory / "runs.db")) as connection, connection:
        return connection.execute(statement).fetchall()


def get_results(site):
    site.write_notebook(SETUP)
    site.run_notebook()
    site.write_notebook([*SETUP, *([CREATE, WAIT] if IS_CONTROL else [CREATE + WAIT]), CONSUMER])
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(site.run_process, "recell", "run", "analysis.ipynb")
        require_within((site.root / "reached").exists, site.timeout)
        execute_statement(site, "insert into runs values ('colleague')")
        (site.root / "released").touch()
        stderr = future.result().stderr
    print(stderr)
    if "The run continues from cell 2" not in stderr:
        raise SetupError("the run did not go back to cell 2")
    return [("colleague",)], execute_statement(site, "select author from runs")


run_in(JupyterSite, get_results)
