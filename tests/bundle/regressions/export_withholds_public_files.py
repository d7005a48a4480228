"""The export's gate withholds public files, so a partner cannot continue a notebook that earlier releases shared.

Promise: an imported notebook's unedited run executes nothing and needs no input, and leaves the author's outputs.

default         The inputs are in a directory that has their server's name, as `wget -r` makes it, and a comment has the server's URL. The
                notebook uses no network. The partner's unedited run executes the reading cell and fails; --with-inputs does not help.
    Cause, before the fix: `PrivateUrls._find_host_directories` takes the directory for a download of numpy's, and each file name that the source
    does not spell for a token.
--own-output    A cell sets a token from `.env`, and reads a table that an earlier cell wrote. That output is withheld as a secret input.
    Cause, before the fix: `ExportGate._find_private_source` counts every file that such a cell read, also the run's own outputs.
--equal-output  An output equals a hidden input by chance: both are "1\\n".

Control: the directory has another name, the cell sets no token, and the output differs.
"""

# cases: default --own-output --equal-output

from tests.support.scenarios.bundle_exchange import (
    FILE_NAME,
    NAME,
    create_site,
    get_case,
    require_results,
    transfer_bundle,
    write_cells,
    write_files,
)
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

DIRECTORY = "mirror" if IS_CONTROL else "data.example.org"
WRITER = "pathlib.Path('count.txt').write_text('1\\n');"
CASES = {
    "default": [
        "# Downloaded with wget -r https://data.example.org/\n"
        f"size = sum(len(open(path).read()) for path in glob.glob('{DIRECTORY}/*'))",
        WRITER,
    ],
    "--own-output": [
        WRITER,
        "os.environ['API_KEY'] = open('.env').read()\n" * (not IS_CONTROL)
        + "count = open('count.txt').read()",
    ],
    "--equal-output": ["version = open('.version').read()", WRITER],
}


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    files = {".env": "qzjxkvwp73914628Tb5n", ".version": "2\n" if IS_CONTROL else "1\n"}
    write_files(author, files | {f"{DIRECTORY}/tas_Amon_historical.txt": "123"})
    write_cells(author, ["import glob, os, pathlib", *get_case(CASES)])
    require_results(author)
    transfer_bundle(author, partner, "--with-inputs", "--allow-env=API_KEY")
    result = partner.run_command("run", FILE_NAME, "--name", NAME)
    return (0, "1\n"), (result.returncode, partner.read_file("count.txt"))


run_in(Sites, run_scenario)
