"""A partner's unedited run takes the fallback for an excluded local module, and silently prints another result.

Trigger: the notebook imports `local_settings` under `try`, and the export has `--exclude-file local_settings.py`. The
import lists no absent input. The partner's run executes every cell with "module local_settings changed".
Cause, before the fix: `Exclusions._rewrite_source` (bundle/exclusions.py) drops the module, but a local module is a
dependency of the cell and no file observation. So the bundle has no record that the partner lacks it.
Control: nothing is excluded.
"""

from tests.support.scenarios.bundle_exchange import (
    compare_partner_run,
    create_site,
    require_results,
    transfer_bundle,
    write_cells,
    write_files,
)
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "try:\n    import local_settings\n    offset = local_settings.OFFSET\nexcept ImportError:\n    offset = 0",
    "print('RESULT', 10 + offset)",
]


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    write_files(author, {"local_settings.py": "PASSWORD = 'qzjxkvwp73914628'\nOFFSET = 5\n"})
    write_cells(author, SOURCES)
    expected = require_results(author)
    transfer_bundle(author, partner, *([] if IS_CONTROL else ["--exclude-file", "local_settings.py"]))
    return compare_partner_run(partner, expected)


run_in(Sites, run_scenario)
