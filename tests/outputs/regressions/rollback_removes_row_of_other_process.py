"""Going back to an earlier cell removes a row that another process has committed to a SQLite database.

Promise: a run undoes a cell's changes "unless someone else has changed the file since" (docs/reruns.md#replays).
Trigger: the other process commits while the cell has the database open, and closes its connection during a later
cell. The control closes it before the first of those cells ends.
Cause: `CloseWatch` detects another writer only by its close event within the cell. `_attach_previous_entries` then
treats the file as private, although `unclosed_count` is positive, and the rollback writes the earlier content.
"""

import sqlite3
from concurrent.futures import ThreadPoolExecutor

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError, require_within
from tests.support.scenarios.workspace import run_in

SETUP = [
    """import os, sqlite3, time
def wait_for_writer(name):
    open(f'../{name}-reached', 'w').close()
    while not os.path.exists(f'../{name}-released'):
        time.sleep(0.05)""",
    "sample = os.urandom(8)\nitems = (item for item in sample)",
]
APPENDED = [
    """connection = sqlite3.connect('runs.db')
connection.execute("insert into runs values ('cell')")
connection.commit()
wait_for_writer('insert')
connection.close()
del connection""",
    "wait_for_writer('close')",
    "print(len(list(globals()['ite' + 'MS'.lower()])))",
]


def get_results(site):
    path = site.directory / "runs.db"
    connection = sqlite3.connect(path)
    connection.execute("create table runs(author)")
    connection.close()
    site.write_notebook(SETUP)
    site.run_notebook()
    site.write_notebook(SETUP + APPENDED)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(site.run_process, "recell", "run", "analysis.ipynb")
        require_within((site.root / "insert-reached").exists, site.timeout)
        connection = sqlite3.connect(path)
        connection.execute("insert into runs values ('colleague')")
        connection.commit()
        if IS_CONTROL:
            connection.close()
        (site.root / "insert-released").touch()
        require_within((site.root / "close-reached").exists, site.timeout)
        connection.close()
        (site.root / "close-released").touch()
        result = future.result()
    print(result.stderr)
    if "The run continues from cell 2" not in result.stderr:
        raise SetupError("the run did not go back to cell 2")
    return (1,), sqlite3.connect(path).execute(
        "select count(*) from runs where author = 'colleague'"
    ).fetchone()


run_in(JupyterSite, get_results)
