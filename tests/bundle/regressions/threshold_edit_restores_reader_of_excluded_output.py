"""After a partner's threshold edit, the next cell is restored with the author's sum, 28 for 22.

Symptom: a cell writes `tas.where(tas >= threshold)` to a Zarr store with mode="w", and the next cell sums the
  store. The export excludes the store. A higher threshold leaves two chunks empty, which Zarr does not write,
  and the other chunks stay equal. The writer executes, and the reader is restored.
  --files: the cell writes one file for each value from the threshold on, and the next one globs them.
Promise: a partner's edit gives the author's answer or AbsentInputError.
Trigger: plain use with `--exclude-file`.
Cause, before the fix: the excluded files are assumed at their recorded digests whenever they are absent, even
  after the cell that wrote them has executed without writing them. `omitted_outputs`, which ends that
  assumption for files outside the roots, leaves out the excluded ones (bundle/exclusions.py).
Control: nothing is excluded.
"""

# cases: default --files
# requires: xarray zarr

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

CASES = {
    "default": [
        "import numpy, xarray\ndataset = xarray.Dataset({'tas': ('x', numpy.arange(8.0))})",
        "threshold = 0\nselected = dataset.where(dataset >= threshold)\n"
        "selected.to_zarr('selected', mode='w', encoding={'tas': {'chunks': (2,)}});",
        "print('RESULT', int(xarray.open_zarr('selected', chunks=None).tas.sum()))",
    ],
    "--files": [
        "import glob, os, pathlib, shutil",
        "threshold = 0\nshutil.rmtree('selected', ignore_errors=True)\nos.mkdir('selected')\n"
        "for value in range(threshold, 8):\n    pathlib.Path(f'selected/{value}.txt').write_text(str(value))",
        "print('RESULT', sum(int(open(path).read()) for path in glob.glob('selected/*.txt')))",
    ],
}


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    write_cells(author, get_case(CASES))
    require_equal(require_results(author), ["28"], "the author's results")
    transfer_bundle(author, partner, *([] if IS_CONTROL else ["--exclude-file", "selected"]))
    edit_cells(partner, "threshold = 0", "threshold = 4")
    return compare_partner_run(partner, ["22"])


run_in(Sites, run_scenario)
