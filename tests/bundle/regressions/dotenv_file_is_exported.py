"""A bundle with inputs holds the author's `.env` file, and no warning names it.

Promise: docs/security.md: only a hash of such a variable is exported, and a partner needs their own `.env`.
Trigger: a cell calls `load_dotenv`, and the bundle is exported with `--with-inputs` or `--editable-from 1`.
Cause: `Selection.list_input_files` includes credential files in the notebook's directory like any other input.
Control: the export excludes `.env`.
"""

# requires: python-dotenv

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

SECRET = "qzjxkvwp73914628"
SOURCES = ["import dotenv\ndotenv.load_dotenv('.env')", "print(1)"]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    write_file(author.directory / ".env", f"API_TOKEN={SECRET}\n")
    options = ["--exclude-file=.env"] if is_control else []
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command(
        "export", "lab/heat", workspace.root / "bundle", "--allow-env=*", "--with-inputs", *options
    )
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    actual = [path.name for path in partner.directory.iterdir() if SECRET.encode() in path.read_bytes()]
    return [], actual, not actual


run_in(Sites, run_scenario, IS_CONTROL)
