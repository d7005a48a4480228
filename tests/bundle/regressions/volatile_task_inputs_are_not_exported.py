"""A partner's unedited run prints another result than the author's, and exits with 0.

Trigger: the tasks that list and read `data/` are volatile, here because they append to a progress log, or with
`--uncached` because of `cache=False`. The bundle is exported `--with-inputs`. It has no file of `data/`, neither
command warns or lists an absent input, and the partner's tasks find no file and sum to 0.
Cause, before the fix: the observations of volatile tasks are not among those of their cell. Only the files are
kept, in `CellRecord.volatile_inputs`, which `Selection.load_checkpoint` (bundle/selection.py) and
`AssumptionSelector` never read. So these inputs are neither included nor assumed.
Control: the tasks are not volatile.
"""

# cases: default --uncached

from tests.support.scenarios.bundle_exchange import (
    compare_partner_run,
    create_site,
    get_case,
    require_results,
    transfer_bundle,
    write_cells,
    write_files,
)
from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

# The decorator's options, and the first statement of the task.
CASES = {
    "default": ("", "with open('progress.log', 'a') as log: print(year, file=log)"),
    "--uncached": ("(cache=False)", "pass"),
}


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    options, statement = ("", "pass") if IS_CONTROL else get_case(CASES)
    write_files(author, {"data/1990_a.csv": "1", "data/1990_b.csv": "2", "data/1991_a.csv": "4"})
    task_source = f"""
        @recell.task{options}
        def sum_year(year):
            {statement}
            return sum(int(open(path).read()) for path in glob.glob(f'data/{{year}}_*.csv'))
    """
    write_cells(
        author, ["import glob, recell", task_source, "print('RESULT', sum_year.map([1990, 1991]).result())"]
    )
    require_equal(require_results(author), ["[3, 4]"], "the author's result")
    transfer_bundle(author, partner, "--with-inputs")
    return compare_partner_run(partner, ["[3, 4]"])


run_in(Sites, run_scenario)
