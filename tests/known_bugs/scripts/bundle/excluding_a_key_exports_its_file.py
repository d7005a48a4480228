"""Excluding the variable that holds a key makes the export include the key's file, without a warning.

Trigger: a cell loads `credentials.json` into a variable, and copies the key into `os.environ`. The careful author exports
`--with-inputs --exclude-variable credentials`. Without the exclusion the file is withheld.
Cause (read from the code): `Exclusions._remove_copies` (bundle/exclusions.py) replaces the cell's volatile reasons.
`Selection.load_checkpoint` (bundle/selection.py) collects `_secret_sources` from the rewritten cells, by the reason
UNSAVED_VARIABLE, which is then gone.
Control: the cell keeps no variable, so nothing is excluded.
"""

from tests.support.scenarios.bundle_exchange import (
    create_site,
    require_results,
    transfer_bundle,
    write_cells,
    write_files,
)
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

SECRET = "qzjxkvwp73914628Tb5n"
LOAD = "json.load(open('credentials.json'))"
SOURCES = [
    "import json, os",
    f"os.environ['API_KEY'] = {LOAD}['key']"
    if IS_CONTROL
    else f"credentials = {LOAD}\nos.environ['API_KEY'] = credentials['key']",
    "print('RESULT', 1)",
]


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    write_files(author, {"credentials.json": f'{{"key": "{SECRET}"}}'})
    write_cells(author, SOURCES)
    require_results(author)
    options = [] if IS_CONTROL else ["--exclude-variable", "credentials"]
    transfer_bundle(author, partner, "--with-inputs", "--allow-env", "API_KEY", *options)
    paths = (path for path in partner.directory.rglob("*") if path.is_file())
    return [], [path.name for path in paths if SECRET.encode() in path.read_bytes()]


run_in(Sites, run_scenario)
