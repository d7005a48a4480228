"""A partner's threshold edit silently computes without a file that the bundle leaves out.

Trigger: one cell writes a file, and the edited cell applies it if it exists. The export has `--exclude-file` for it.
With `--zarr`, the excluded files are the chunks of an array, which the partner reads as fill values.
With `--scratch`, the export has no option: the file is an intermediate outside the roots, written only if absent.
Cause, before the fix: `_InputPaths.find_probed_input` (tracing/observations/assumptions.py) accepts any probe
of a path in `FileLayout.absent_paths`, whichever cell found it absent. `Exclusions._observe_omitted_files`
(bundle/exclusions.py) adds such an observation for each excluded write, and a guard adds one too.
Control: nothing is excluded, and the intermediate is in the notebook's directory.
"""

# cases: default --zarr --scratch
# requires: zarr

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

OPTIONAL_READ = "(int(open(path).read()) if os.path.exists(path) else 0)"
WRITE = "open(path, 'w').write(open('raw.txt').read())"
# The path, the writing cell, the expression that reads the path, and the options of the export.
CASES = {
    "default": ("corrections.txt", WRITE, OPTIONAL_READ, ["--exclude-file", "corrections.txt"]),
    "--zarr": (
        "counts.zarr",
        "import numpy, zarr\n"
        "zarr.create_array(path, data=numpy.full(4, int(open('raw.txt').read())), chunks=(2,), overwrite=True);",
        "zarr.open_array(path, mode='r')[:].sum()",
        ["--exclude-file", "counts.zarr/c"],
    ),
    "--scratch": (
        "corrections.txt" if IS_CONTROL else "../corrections.txt",
        f"if not os.path.exists(path):\n    {WRITE}",
        OPTIONAL_READ,
        [],
    ),
}


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    path, writer, reader, options = get_case(CASES)
    write_files(author, {"raw.txt": "5"})
    write_cells(
        author,
        [f"import os\npath = {path!r}", writer, f"threshold = 1\nprint('RESULT', threshold + {reader})"],
    )
    require_results(author)
    transfer_bundle(author, partner, *([] if IS_CONTROL else options))
    edit_cells(partner, "threshold = 1", "threshold = 2")
    return compare_partner_run(partner, run_reference(author, partner))


run_in(Sites, run_scenario)
