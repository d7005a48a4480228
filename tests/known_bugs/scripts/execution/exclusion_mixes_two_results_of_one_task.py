"""After an export that excludes a log file, the partner's run combines two different results of one task.

Trigger: cell 2 calls a task whose result varies, keeps its mean, and writes `run.log`. Cell 3 makes the same call and
subtracts that mean. The export has `--exclude-file run.log`, and the partner edits the threshold in cell 3. The task
executes again, cell 2 stays restored, and the anomaly's mean is no longer 0. No notice appears.
With `--variable`, the export excludes a variable that cell 2 assigns.
Cause (read from the code): `Exclusions._remove_tasks` and `_remove_shared_tasks` (bundle/exclusions.py) drop the cells'
task trees but keep the cells' index entries, so nothing ties cell 2 to its task's result. `Selection` does unindex a
cell whose tasks were invalidated, for this reason.
Control: a thin bundle, with which the run detects the other result and goes back to cell 2.
"""

# cases: default --variable

from tests.support.scenarios.bundle_exchange import (
    compare_partner_run,
    create_site,
    edit_cells,
    get_case,
    require_results,
    transfer_bundle,
    write_cells,
)
from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

CASES = {"default": ["--exclude-file", "run.log"], "--variable": ["--exclude-variable", "operator_name"]}
SOURCES = [
    "import numpy, recell\n@recell.task\ndef simulate(member):\n    return numpy.random.default_rng().normal(size=10_000)",
    "mean = simulate.submit(1).result().mean()\noperator_name = 'private'\nopen('run.log', 'w').write('done');",
    "threshold = 1e-9\nprint('RESULT', abs((simulate.submit(1).result() - mean).mean()) < threshold)",
]


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    write_cells(author, SOURCES)
    require_equal(require_results(author), ["True"], "the author's result")
    transfer_bundle(author, partner, *(["--thin"] if IS_CONTROL else get_case(CASES)))
    edit_cells(partner, "threshold = 1e-9", "threshold = 1e-10")
    return compare_partner_run(partner, ["True"])


run_in(Sites, run_scenario)
