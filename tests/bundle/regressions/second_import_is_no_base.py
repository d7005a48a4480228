"""`import --attach` refuses a `--since` bundle whose base the cluster holds under a second name.

Promise: docs/sharing.md: a `--since` bundle needs only that the partner imported its base first.
Trigger: the partner imports the base under two names, deletes the first name and runs `gc`.
Cause: the second import's namespace is the digest with a suffix, and the check of the bases looks for the digest.
Control: the first name is kept.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_notebook

SOURCES = [
    "import random, recell",
    "blocks = recell.task(lambda seed: random.Random(seed).randbytes(9000)).map(range(4))",
    "print(len(blocks.result()))",
]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    base_path, update_path = workspace.root / "base", workspace.root / "update"
    for sources, arguments in ((SOURCES[:2], [base_path]), (SOURCES, [update_path, "--since", base_path])):
        author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
        author.require_command("export", "lab/heat", *arguments)
    for name in ("first", "second"):
        partner.require_command("import", base_path, "--name", name)
    if not is_control:
        partner.require_command("delete", "first")
    partner.require_command("gc")
    process = partner.run_command("import", update_path, "--name", "second", "--attach")
    return 0, process.returncode, process.returncode == 0


run_in(Sites, run_scenario, IS_CONTROL)
