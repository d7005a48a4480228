"""One `--from-cell --checkpoint IMPORT` run makes every later plain run of the user's own notebook use the import.

Trigger: the partner has run an own notebook with the same stochastic cell, and continues once from the imported
checkpoint. The next plain run prints the author's sample instead of the partner's first saved one, without a notice.
Cause: notebook/continuation.py, `Continuation.__init__`, calls `use_namespace`, so the commit carries the import's
namespace. notebook/cell_sequence.py, `CellSequence.__init__`, then inherits it from the head on every later run.
Control: the `--from-cell` run is left out.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_notebook

SOURCES = ["import random\nsample = random.random()", "print('sample', sample)"]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle")
    path = write_notebook(partner.directory / "own.ipynb", SOURCES)
    expected = partner.require_output(path)
    partner.require_command("import", workspace.root / "bundle")
    if not is_control:
        partner.require_output(path, "--from-cell", 2, "--checkpoint", "lab/heat")
    actual = partner.require_output(path)
    return expected, actual, actual == expected


run_in(Sites, run_scenario, IS_CONTROL)
