"""An export without any option holds the author's `.env` file, and no warning names it.

Trigger: a temporary cell creates `.env` with `%%writefile`. The author deletes that cell, so that the notebook shows no
key, and loads the file with `load_dotenv`. `--allow-env` "adds no value that the store lacks", and the export even
warns that "the partner does not get" the variables.
Cause (read from the code): `Selection.load_checkpoint` (bundle/selection.py) adds `find_earlier_outputs` to every
bundle. Only `list_input_files` applies `find_private_inputs`, and it skips those files.
Control: an editor creates the file.
"""

# requires: python-dotenv

from tests.support.scenarios.bundle_exchange import (
    create_site,
    require_results,
    transfer_bundle,
    write_cells,
    write_files,
)
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

SECRET = "qzjxkvwp73914628Tb5n"
SOURCES = ["import dotenv\ndotenv.load_dotenv('.env')", "print('RESULT', 1)"]


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    if IS_CONTROL:
        write_files(author, {".env": f"API_TOKEN={SECRET}\n"})
    else:
        write_cells(author, [f"%%writefile .env\nAPI_TOKEN={SECRET}"])
        require_results(author)
    write_cells(author, SOURCES)
    require_results(author)
    transfer_bundle(author, partner, "--allow-env", "API_TOKEN")
    paths = (path for path in partner.directory.rglob("*") if path.is_file())
    return [], [path.name for path in paths if SECRET.encode() in path.read_bytes()]


run_in(Sites, run_scenario)
