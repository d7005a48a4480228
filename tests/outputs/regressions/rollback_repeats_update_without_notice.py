"""Going back repeats a cell's SQLite insert without the notice that its first update cannot be undone.

Promise: if an update in place cannot be undone, "the run names the file" (docs/reruns.md#replays).
Trigger: two cells update the database, and another process commits between them. The control has no other writer.
With `--task`, an unstaged task creates a CSV, the other process appends to it during that cell, and its row is lost.
Cause: `record_updates` drops the first cell's update when the file has changed since, so restoring the second one
counts as a complete rollback. `FileJournal` takes the version of an unstaged creation when the cell ends.
"""

# cases: default --task

import contextlib
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError, require_within
from tests.support.scenarios.workspace import run_in

USES_TASK = "--task" in sys.argv
SETUP = ["import os, recell, sqlite3, time", "sample = os.urandom(8)\nitems = (item for item in sample)"]
INSERT = """connection = sqlite3.connect('runs.db')
connection.execute("insert into runs values ('{}')")
connection.commit()
connection.close()
del connection"""
TASK = """@recell.task
def create_table():
    if not os.path.exists('runs.csv'):
        with open('runs.csv', 'w') as file:
            print('author', file=file)
        os.symlink('runs.csv', 'latest.csv')
create_table.submit().result()
"""
WAIT = "open('../reached', 'w').close()\nwhile not os.path.exists('../released'):\n    time.sleep(0.05)"
CONSUMER = "print(len(list(globals()['ite' + 'MS'.lower()])))"


def execute_statement(site, statement):
    with contextlib.closing(sqlite3.connect(site.directory / "runs.db")) as connection, connection:
        return connection.execute(statement).fetchall()


def get_results(site):
    execute_statement(site, "create table runs(author)")
    site.write_notebook(SETUP)
    site.run_notebook()
    sources = [TASK + WAIT] if USES_TASK else [INSERT.format("first"), WAIT, INSERT.format("second")]
    site.write_notebook([*SETUP, *sources, CONSUMER])
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(site.run_process, "recell", "run", "analysis.ipynb")
        require_within((site.root / "reached").exists, site.timeout)
        if USES_TASK and not IS_CONTROL:
            with open(site.directory / "runs.csv", "a") as file:
                file.write("colleague\n")
        elif not IS_CONTROL:
            execute_statement(site, "insert into runs values ('colleague')")
        (site.root / "released").touch()
        stderr = future.result().stderr
    if "The run continues from cell 2" not in stderr:
        raise SetupError(f"the run did not go back to cell 2: {stderr}")
    if USES_TASK:
        return "author\n" + "colleague\n" * (not IS_CONTROL), (site.directory / "runs.csv").read_text()
    rows = execute_statement(site, "select author from runs where author = 'first'")
    return [("first",)], rows[:1] if "cannot be undone" in stderr else rows


run_in(JupyterSite, get_results)
