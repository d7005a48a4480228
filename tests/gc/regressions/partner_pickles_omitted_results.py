"""After a thin import, an edit that pickled the Refs of reused tasks wrote a file whose values never existed.

--control exports without `--thin`.
"""

from tests.support.scenarios.bundle_exchange import create_site, require_results, transfer_bundle, write_cells
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

DEFINITION = """
import pathlib, pickle, random, recell
@recell.task
def compute_field(seed):
    return random.Random(seed).randbytes(5000)
"""
READ_PICKLE = "import pickle; print(sum(map(len, pickle.load(open('fields.pkl', 'rb')).result())))"


def check_pickled_results(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    write_cells(author, [DEFINITION, "print(sum(map(len, compute_field.map(range(3)).result())))"])
    require_results(author)
    transfer_bundle(author, partner, *([] if IS_CONTROL else ["--thin"]))
    write_cells(
        partner,
        [DEFINITION, "pathlib.Path('fields.pkl').write_bytes(pickle.dumps(compute_field.map(range(3))))"],
    )
    for _ in range(2):
        require_results(partner)
    return "15000", partner.run_python("-c", READ_PICKLE).get_summary()


run_in(Sites, check_pickled_results)
