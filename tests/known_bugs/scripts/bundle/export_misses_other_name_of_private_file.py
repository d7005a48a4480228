"""A bundle holds a hidden or excluded file under the name of a link to it, and no warning says so.

Triggers and causes (read from the code):
- default: the notebook reads `token.txt`, a symbolic link to the hidden `.archive_token` outside the project, and the
  export has `--with-inputs`. `find_private_inputs` (bundle/inputs.py) tests only the link's own name.
- `--excluded`: a cell writes `patients.csv` and hard-links it as `latest.csv`. The export, which includes no inputs,
  excludes `patients.csv` and starts in another directory. `FileAliases` (bundle/file_aliases.py) finds links by
  `stat` below the working directory, and takes a missing file for one without links.
Control: the notebook reads the hidden file by its own name, or the export starts in the notebook's directory.
"""

# cases: default --excluded

import sys

from tests.support.scenarios.bundle_exchange import (
    FILE_NAME,
    NAME,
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


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    if "--excluded" in sys.argv:
        write_files(author, {"raw.txt": SECRET})
        source = "import os, shutil\nshutil.copyfile('raw.txt', 'patients.csv')\nos.link('patients.csv', 'latest.csv')"
        options, directory = (
            ["--exclude-file", "patients.csv"],
            None if IS_CONTROL else author.directory.parent,
        )
    else:
        write_files(author, {"../.archive_token": SECRET})
        name = ".archive_token" if IS_CONTROL else "token.txt"
        (author.directory / name).symlink_to(author.directory.parent / ".archive_token")
        source, options, directory = f"print('RESULT', len(open({name!r}).read()))", ["--with-inputs"], None
    write_cells(author, [source])
    require_results(author)
    transfer_bundle(author, partner, *options, cwd=directory)
    partner.run_command("run", FILE_NAME, "--name", NAME)
    paths = (path for path in partner.directory.rglob("*") if path.is_file())
    return [], [path.name for path in paths if SECRET.encode() in path.read_bytes()]


run_in(Sites, run_scenario)
