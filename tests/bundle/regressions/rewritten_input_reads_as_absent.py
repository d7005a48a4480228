"""A partner's threshold edit silently misses an input that a later cell of the notebook writes again.

Trigger: cell 2 sums `data/*.csv`, and cell 3 saves one of those files again, with equal content. The export has
`--with-inputs`. It leaves that file out without a warning, the import lists no absent input, and the edit of cell 2
sums the other files. With `--probe`, cell 2 loads a settings file if it exists, and cell 3 saves it.
Cause, before the fix: `Selection._list_unwritten_files` (bundle/selection.py) drops every path that any cell
wrote, and `_InputPaths` (tracing/observations/assumptions.py) drops `FileLayout.output_paths` from the inputs, also
for the cells before the write. `updated_paths` has only the files that one and the same cell read and changed.
Control: cell 3 writes another path.
"""

# cases: default --probe

from tests.support.scenarios.bundle_exchange import (
    PRINT_SUM,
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

# The author's files, the reading statements, and the path that cell 3 writes.
CASES = {
    "default": ({"data/a.csv": "5", "data/b.csv": "2"}, f"pattern = 'data/*.csv'\n{PRINT_SUM}", "data/a.csv"),
    "--probe": (
        {"offset.txt": "5"},
        "print('RESULT', threshold + (int(open('offset.txt').read()) if os.path.exists('offset.txt') else 0))",
        "offset.txt",
    ),
}


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    files, reader, path = get_case(CASES)
    write_files(author, files)
    writer = f"with open({'saved.txt' if IS_CONTROL else path!r}, 'w') as file:\n    file.write('5')"
    write_cells(author, ["import glob, os", f"threshold = 1\n{reader}", writer])
    require_results(author)
    transfer_bundle(author, partner, "--with-inputs")
    edit_cells(partner, "threshold = 1", "threshold = 2")
    return compare_partner_run(partner, run_reference(author, partner))


run_in(Sites, run_scenario)
