"""A partner's unedited run prints 0 for 5 and exits with 0, after an export with `--with-inputs`.

Promise: the partner gets the author's answer, or an error that names the input.
Trigger: plain use. A volatile task loads `state.txt` if it exists, and its cell then saves that file again.
Cause, before the fix: `load_inventory` (notebook/inventory.py) drops what a volatile task saw of any path that its
  cell wrote, also before the write.
Control: the cell does not save the file.
"""

from tests.support.scenarios.bundle_exchange import (
    compare_partner_run,
    create_site,
    require_results,
    transfer_bundle,
    write_cells,
    write_files,
)
from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

TASK = """
import os, pathlib, recell
@recell.task(cache=False)
def load_state():
    return int(open('state.txt').read()) if os.path.exists('state.txt') else 0
"""
SAVE_STATE = "" if IS_CONTROL else "pathlib.Path('state.txt').write_text(str(state))"


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    write_files(author, {"state.txt": "5"})
    write_cells(author, [TASK, f"state = load_state.submit().result()\n{SAVE_STATE}\nprint('RESULT', state)"])
    require_equal(require_results(author), ["5"], "the author's results")
    transfer_bundle(author, partner, "--with-inputs")
    return compare_partner_run(partner, ["5"])


run_in(Sites, run_scenario)
