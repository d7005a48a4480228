"""A bundle with `--editable-from 3` cannot run at the partner, even unedited, and the export does not warn.

Trigger: cell 2 reads a small file and appends a line to a log, so it runs every time, also at the partner.
Cause, before the fix: `Selection._select_editable_inputs` (bundle/selection.py) adds the inputs of replayed cells and
of those that opened files, but not those of the earlier volatile cells.
Control: the export has `--with-inputs`.
"""

from tests.support.scenarios.bundle_exchange import (
    FILE_NAME,
    NAME,
    create_site,
    require_results,
    transfer_bundle,
    write_cells,
    write_files,
)
from tests.support.scenarios.reference import list_results
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import json",
    "region = json.load(open('region.json'))\nwith open('runs.log', 'a') as log:\n    print(region, file=log)",
    "threshold = 1\nprint('RESULT', threshold + region['offset'])",
]


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    write_files(author, {"region.json": '{"offset": 5}', "runs.log": "earlier runs\n"})
    write_cells(author, SOURCES)
    expected = require_results(author)
    transfer_bundle(author, partner, *(["--with-inputs"] if IS_CONTROL else ["--editable-from", 3]))
    return expected, list_results(partner.run_command("run", FILE_NAME, "--name", NAME))


run_in(Sites, run_scenario)
