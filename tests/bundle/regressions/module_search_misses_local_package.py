"""A partner's threshold edit silently finds fewer local modules than the author's run of the same cell.

Promise: work that tests for an absent input through `pkgutil` or `find_spec` fails.
Triggers, both plain use with `--with-inputs`, and their causes before the fix:
  default: `pkgutil.iter_modules(plugins.__path__)`, where the notebook imports one of two modules. The bundle
    has only that one. `_get_importer` (tracing/hooks/imports.py) records only a probe of the directory,
    which exists at the partner.
  --namespace: `find_spec` of a package without `__init__.py`. `record_found_module` needs `has_location`.
Control: the notebook imports both modules.
"""

# cases: default --namespace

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

# The further imports, the expression, and the further files.
CASES = {
    "default": (
        ", plugins.heat",
        "[module.name for module in pkgutil.iter_modules(plugins.__path__)]",
        ["plugins/__init__.py"],
    ),
    "--namespace": ("", "importlib.util.find_spec('plugins') is not None", []),
}


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    imports, expression, paths = get_case(CASES)
    write_files(author, dict.fromkeys(["plugins/heat.py", "plugins/frost.py", *paths], "OFFSET = 1\n"))
    imports = "import importlib.util, pkgutil" + (", plugins.heat, plugins.frost" if IS_CONTROL else imports)
    write_cells(author, [imports, f"threshold = 1\nprint('RESULT', threshold, {expression})"])
    require_results(author)
    transfer_bundle(author, partner, "--with-inputs")
    edit_cells(partner, "threshold = 1", "threshold = 2")
    return compare_partner_run(partner, run_reference(author, partner))


run_in(Sites, run_scenario)
