"""A partner's unchanged run fails on a database that the notebook itself creates and fills.

Trigger: the author's run that created the database failed later in that cell. With `--prune`, that run was pruned.
Cause: `find_updated_inputs` takes a database for an input unless a saved checkpoint shows its creation.
`--without-inputs` exports a bundle without inputs.
Control: the author runs the notebook only once.
"""

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_notebook

WRITER = """connection = sqlite3.connect('results.db')
connection.executescript(f'drop table if exists results; create table results as select {threshold} as value')
print(connection.execute('select value from results').fetchone()[0])
connection.close()
del connection"""


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    path = author.directory / "analysis.ipynb"
    if not is_control:
        suffix = "" if "--prune" in sys.argv else "\nundefined_name"
        write_notebook(path, ["import sqlite3", "threshold = 0", WRITER + suffix])
        author.run_notebook(path, "--name", "analysis")
    author.require_output(
        write_notebook(path, ["import sqlite3", "threshold = 1", WRITER]), "--name", "analysis"
    )
    if "--prune" in sys.argv:
        author.require_command("prune", "analysis", "--keep", 1)
    options = [] if "--without-inputs" in sys.argv else ["--with-inputs"]
    author.require_command("export", "analysis", workspace.root / "bundle", *options)
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    run = partner.run_notebook(partner.directory / "analysis.ipynb")
    expected, actual = (0, "1"), (run.returncode, run.stdout.strip())
    return expected, actual, actual == expected


run_in(Sites, run_scenario, IS_CONTROL)
