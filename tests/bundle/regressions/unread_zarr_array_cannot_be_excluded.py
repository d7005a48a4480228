"""`--with-inputs` ships an array that `--dry-run` does not list, and of which `--exclude-file` says that nothing matches.

Trigger: the notebook reads `tas` from a store that also has `patients`. The option adds "all of each Zarr store". The exclusion of
`patients` is refused with "No variable or file matches", and the dry run omits it, so the author drops the exclusion.
Cause, before the fix: `Selection.load_checkpoint` (bundle/selection.py) checks the patterns against the observations before
`list_unread_chunks` runs, and `summarize_bundle` (bundle/summary.py) lists only the assumed inputs.
Control: the notebook reads both arrays.
"""

# requires: zarr

from tests.support.scenarios.bundle_exchange import (
    NAME,
    create_site,
    require_results,
    transfer_bundle,
    write_cells,
)
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

CREATION = "import numpy, zarr\nfor name in ('tas', 'patients'): zarr.open_group('study.zarr').create_array(name, data=numpy.ones(4))"
NAMES = ["tas", "patients"] if IS_CONTROL else ["tas"]
SOURCES = [
    "import zarr",
    f"print('RESULT', [zarr.open_group('study.zarr', mode='r')[name][:].sum() for name in {NAMES}])",
]


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    author.get_python_output("-c", CREATION)
    write_cells(author, SOURCES)
    require_results(author)
    dry_run = ("export", NAME, "--dry-run", "--with-inputs")
    is_listed = "patients" in author.require_command(*dry_run).stdout
    is_excludable = not author.run_command(*dry_run, "--exclude-file", "study.zarr/patients").returncode
    transfer_bundle(author, partner, "--with-inputs")
    is_shipped = (partner.directory / "study.zarr/patients").exists()
    actual = f"is_shipped={is_shipped}, is_listed={is_listed}, is_excludable={is_excludable}"
    return "a shipped array is listed and excludable", actual, not is_shipped or (is_listed and is_excludable)


run_in(Sites, run_scenario)
