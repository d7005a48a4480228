"""A bundle holds a small file that a task wrote outside the roots, although `export` says that it is left out.

Promise: docs/sharing.md: written files outside the notebook's directory and the data roots are left out.
Trigger: a task copies a token to ~/archive-login.
Cause: `TaskTable.effects` holds the task's original `Entry.effects`, which is inline and has the file's bytes.
`Exclusions.rewrite_effects` rewrites only the entry.
Control: the cell copies the token itself.
"""

from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

SECRET = "qzjxkvwp73914628"
DEFINITION = """import os, shutil, recell
@recell.task
def write_login():
    shutil.copyfile('secret.txt', os.path.expanduser('~/archive-login'))"""


def run_scenario(workspace, is_control):
    author, bundle_path = workspace.start_site("author"), workspace.root / "bundle"
    (home_directory := workspace.root / "home").mkdir()
    author.environment["HOME"] = str(home_directory)
    write_file(author.directory / "secret.txt", SECRET)
    sources = [DEFINITION, "write_login()" if is_control else "write_login.submit().result()"]
    author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    if not (home_directory / "archive-login").exists():
        raise SetupError("The run did not write ~/archive-login")
    author.require_command("export", "lab/heat", bundle_path)
    actual = [
        path.name
        for path in bundle_path.rglob("*")
        if path.is_file() and SECRET.encode() in path.read_bytes()
    ]
    return [], actual, not actual


run_in(Sites, run_scenario, IS_CONTROL)
