"""A bundle holds the chunks that an earlier run wrote to a Zarr store, and not the store as the author has it.

Trigger: a cell writes a store with the arrays `tas` and `pr` if it is absent. A script then corrects `pr`. The next
run reads only `tas`, and is exported `--with-inputs`. The partner's edit reads `pr`, and silently gets the values from
before the correction. With `--deleted`, the author removes `pr` from the store before the run and exports without
any option, and the partner receives the whole array.
Cause, before the fix: `find_earlier_outputs` (bundle/inputs.py) takes every file of a store from an earlier
run's effects if the files that the exported run read are equal, and `Selection.list_input_files` then skips the
files on disk. An export of `NAME~1` takes the files of a later run in the same way.
Control: the store is not changed between the runs, or with `--deleted`, the notebook never writes `pr`.
"""

# cases: default --deleted
# requires: zarr

import shutil
import sys

from tests.support.scenarios.bundle_exchange import (
    compare_partner_run,
    create_site,
    edit_cells,
    require_results,
    run_reference,
    transfer_bundle,
    write_cells,
)
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

IS_DELETED = "--deleted" in sys.argv
NAMES = ["tas"] if IS_DELETED and IS_CONTROL else ["tas", "pr"]
SOURCES = [
    "import os, numpy, zarr",
    f"""
    if not os.path.exists('climate.zarr'):
        for name in {NAMES}:
            zarr.open_group('climate.zarr').create_array(name, data=numpy.ones(4))
    """,
    "print('RESULT', zarr.open_group('climate.zarr', mode='r')['tas'][:].sum())",
]


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    write_cells(author, SOURCES)
    require_results(author)
    if IS_DELETED:
        shutil.rmtree(author.directory / "climate.zarr/pr", ignore_errors=True)
    elif not IS_CONTROL:
        author.get_python_output("-c", "import zarr; zarr.open_group('climate.zarr')['pr'][:] = 7")
    require_results(author)
    transfer_bundle(author, partner, *([] if IS_DELETED else ["--with-inputs"]))
    if IS_DELETED:
        paths = (partner.directory / "climate.zarr/pr").rglob("*")
        return [], sorted(str(path.relative_to(partner.directory)) for path in paths if path.is_file())
    edit_cells(partner, "['tas'][:]", "['pr'][:]")
    return compare_partner_run(partner, run_reference(author, partner))


run_in(Sites, run_scenario)
