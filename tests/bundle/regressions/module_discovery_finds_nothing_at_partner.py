"""A partner's threshold edit silently finds none of the local modules that the author's run of the same cell found.

Trigger: the cell lists the modules of `plugins/` with `pkgutil.iter_modules`, or with `--find-spec`, tests for a local module
with `importlib.util.find_spec`. It imports none of them. The export has `--with-inputs`.
Cause, before the fix: a bundle has only the imported modules, and a search by the import system leaves no assumed input for
`Assumptions.find_missed_inputs` (tracing/observations/assumptions.py).
Control: the cell also imports the modules.
"""

# cases: default --find-spec

from tests.support.scenarios.bundle_exchange import (
    compare_partner_run,
    create_site,
    edit_cells,
    get_case,
    require_results,
    run_reference,
    transfer_bundle,
    write_cells,
    write_files,
)
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

CASES = {
    "default": "[module.name for module in pkgutil.iter_modules(['plugins'])]",
    "--find-spec": "importlib.util.find_spec('correction') is not None",
}


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    write_files(
        author, dict.fromkeys(["plugins/heat.py", "plugins/frost.py", "correction.py"], "OFFSET = 1\n")
    )
    imports = "import importlib.util, pkgutil" + (
        ", correction, plugins.heat, plugins.frost" if IS_CONTROL else ""
    )
    write_cells(author, [imports, f"threshold = 1\nprint('RESULT', threshold, {get_case(CASES)})"])
    require_results(author)
    transfer_bundle(author, partner, "--with-inputs")
    edit_cells(partner, "threshold = 1", "threshold = 2")
    return compare_partner_run(partner, run_reference(author, partner))


run_in(Sites, run_scenario)
