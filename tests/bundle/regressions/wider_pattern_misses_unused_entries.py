"""A partner widens a pattern, and the run silently uses only the files that the author's run read.

Triggers, and their causes before the fix:
- default: the notebook writes `data/avg_1990.csv`, which has the shape of the unused `data/tas_2000.csv`.
  `_InputPaths._find_absent_shapes` (tracing/observations/assumptions.py) counts the restored output as that entry.
- `--sibling`: the data is in `../data`, and the partner copies the file that the import lists as absent.
  `_count_unused_shapes` skips the directories outside the roots.
- `--forwarded`: the first partner exports the notebook to a third site. `_build_manifest` (bundle/exporter.py) counts
  the shapes on that partner's disk, and drops those of the import's layout.
- `--elsewhere`: a plain export starts in another directory, and the partner copies the listed file. The shapes are
  counted in the working directory, without a warning.
- `--output-directory`: the unused file is in a directory of `data/` to which the notebook writes. That directory is a
  known name, so it is no unused entry, and it holds no input, so its entries are not counted.
Control: the same edit without the trigger, which fails.
"""

# cases: default --sibling --forwarded --elsewhere --output-directory

import sys

from tests.support.scenarios.bundle_exchange import (
    PRINT_SUM,
    compare_partner_run,
    create_site,
    edit_cells,
    require_results,
    run_reference,
    transfer_bundle,
    write_cells,
    write_files,
)
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

OPTIONS = ("--sibling", "--forwarded", "--elsewhere", "--output-directory")
CASE = next((argument for argument in sys.argv if argument in OPTIONS), "default")
TRIGGER = None if IS_CONTROL else CASE
OUTPUT_PATHS = {"default": "data/avg_1990.csv", "--output-directory": "data/model/notes.txt"}


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    directory = "../data" if TRIGGER == "--sibling" else "data"
    used_path, unused_path = f"{directory}/tas_1990.csv", f"{directory}/tas_2000.csv"
    pattern, wider_pattern = f"{directory}/tas_199*.csv", f"{directory}/tas_*.csv"
    if CASE == "--output-directory":
        used_path, unused_path = "data/observed/tas_1990.csv", "data/model/tas_1990.csv"
        pattern, wider_pattern = "data/observed/*.csv", "data/*/*.csv"
    write_files(author, {used_path: "1", unused_path: "2"})
    writer = f"with open({OUTPUT_PATHS.get(TRIGGER, 'summary.txt')!r}, 'w') as file:\n    file.write('10')"
    write_cells(author, ["import glob", writer, f"pattern = {pattern!r}\n{PRINT_SUM}"])
    require_results(author)
    if CASE in ("--sibling", "--elsewhere"):
        transfer_bundle(author, partner, cwd=author.directory.parent if TRIGGER == "--elsewhere" else None)
        write_files(partner, {used_path: "1"})
    else:
        transfer_bundle(author, partner, "--with-inputs")
    if TRIGGER == "--forwarded":
        require_results(partner)
        first_partner, partner = partner, create_site(sites, "third")
        transfer_bundle(first_partner, partner, "--with-inputs")
    edit_cells(partner, pattern, wider_pattern)
    return compare_partner_run(partner, run_reference(author, partner))


run_in(Sites, run_scenario)
