"""A thin bundle lacks a value that a variable or written file references, and no run at the partner recomputes it.

Trigger: a cell pickles the Ref of a `recell.put` value into a file, or with `--task`, the Ref of a task. The export has
`--thin`, and prints no warning. Each run of the partner's edit that loads the file fails with "The store lacks content".
Cause (read from the code): such a value is kept as one of the cell's task results (docs/storage.md), which
`Selection._is_omitted` (bundle/selection.py) drops from a thin bundle. The restored cell does not execute again.
Control: the bundle is not thin.
"""

# cases: default --task

from tests.support.scenarios.bundle_exchange import (
    FILE_NAME,
    NAME,
    create_site,
    edit_cells,
    get_case,
    require_results,
    transfer_bundle,
    write_cells,
)
from tests.support.scenarios.reference import list_results
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

CASES = {"default": "recell.put(bytes(range(250)) * 200)", "--task": "create_field.submit(200)"}


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    sources = [
        "import pickle, recell\n@recell.task\ndef create_field(count):\n    return bytes(range(250)) * count",
        f"with open('field.pickle', 'wb') as file:\n    pickle.dump({get_case(CASES)}, file)",
        "print('RESULT', 0)",
    ]
    write_cells(author, sources)
    require_results(author)
    transfer_bundle(author, partner, *([] if IS_CONTROL else ["--thin"]))
    edit_cells(partner, "'RESULT', 0", "'RESULT', len(pickle.load(open('field.pickle', 'rb')).result())")
    partner.run_command("run", FILE_NAME, "--name", NAME)
    return ["50000"], list_results(partner.run_command("run", FILE_NAME, "--name", NAME))


run_in(Sites, run_scenario)
