"""A partner who imports an updated bundle into the same directory gets the result of the earlier input.

Promise: after importing a bundle, a partner sees identical variables and results.
Trigger: a cell rebuilds its output if the input is newer. The author exports two versions with their inputs.
The partner runs the first, removes the input and notebook that block the extraction, and imports the second.
Cause: the input gets the author's modification time, but the restored output has the time of the partner's run,
so the new input looks older than the output of the earlier one. With the import's time instead, the cell must fail
until the partner accepts that time.

`--present`: both files are included inputs, and the partner already has an equal copy of the older one. That copy
keeps its later time, so the unedited cell overwrites the author's file.

Control: the partner imports only the last version, into an empty directory.
"""

# cases: default --present

import sys
import time

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

SOURCES = [
    "import os, pathlib\nraw = open('raw.txt').read()",
    "if not os.path.exists('mean.txt') or os.path.getmtime('raw.txt') > os.path.getmtime('mean.txt'):\n"
    "    pathlib.Path('mean.txt').write_text(raw)\nprint(open('mean.txt').read())",
]


def run_scenario(workspace, is_control):
    author, partner = (
        workspace.start_site(name, store_count=1, worker_count=1) for name in ("author", "partner")
    )
    path = write_notebook(author.directory / "heat.ipynb", SOURCES)
    has_copy = "--present" in sys.argv
    versions = ["corrected"] if has_copy else ["preliminary", "corrected"]
    for version in versions:
        time.sleep(1)  # File times may have a resolution of one second.
        write_file(author.directory / "raw.txt", version)
        if has_copy:
            write_file(author.directory / "mean.txt", "reviewed")
        expected = author.require_output(path, "--name", "lab/heat")
        author.require_command("export", "lab/heat", workspace.root / version, "--with-inputs")
    for version in versions[-1:] if is_control else versions:
        time.sleep(1)
        for name in ("raw.txt", "heat.ipynb"):
            (partner.directory / name).unlink(missing_ok=True)
        if has_copy and not is_control:
            write_file(partner.directory / "raw.txt", version)
        partner.require_command("import", workspace.root / version, "-o", partner.directory)
        if version != versions[0] and not is_control:
            if "which is not the author's" not in partner.run_notebook("heat.ipynb").stderr:
                return "an error for the time of raw.txt", "none", False
            partner.environment["RECELL_ACCEPTED_INPUTS"] = "raw.txt"
        actual = partner.require_output("heat.ipynb")
    return expected, actual, expected == actual


run_in(Sites, run_scenario, IS_CONTROL)
