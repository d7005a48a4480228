"""A partner's unedited run fails if a cell builds public URLs from a list of station numbers.

Promise: after importing a bundle, a partner sees identical results in minutes.
Trigger: a cell reads 725030-14732 from stations.txt, and then 725030-14732.csv from a server.
With --with-inputs the bundle holds the list itself, and the partner still executes the cell.
Cause: bundle/private_urls.py withholds each URL with a hashed token that no source or value shows, even a
token that its rule for words accepts. It does not search the included inputs.
Control: the list has 725030, which is too short to be hashed.
"""

# cases: default --with-inputs
# marks: full_environment

import sys

from tests.support.scenarios.http_archive import serve_directory
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    station = "725030" if is_control else "725030-14732"
    write_file(workspace.root / f"archive/{station}.csv", "31")
    write_file(author.directory / "stations.txt", f"{station}\n")
    options = [item for item in sys.argv if item == "--with-inputs"]
    with serve_directory(workspace.root / "archive") as url:
        sources = [
            "import fsspec",
            f"total = sum(int(fsspec.filesystem('http').cat_file(f'{url}/{{name}}.csv'))\n"
            "            for name in open('stations.txt').read().split())",
            "print(total)",
        ]
        author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
        author.require_command("export", "lab/heat", workspace.root / "bundle", *options)
        partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
        actual = [cell["status"] for cell in partner.run_notebook("heat.ipynb").cells]
    return ["restored"] * 3, actual, actual == ["restored"] * 3


run_in(Sites, run_scenario, IS_CONTROL)
