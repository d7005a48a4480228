"""A partner's unedited run crashes if the notebook changes into the directory of its inputs.

Promise: an absent input is taken at its recorded digest, and nothing executes.
Trigger: a cell calls `os.chdir("data")`, and the bundle has no inputs. `recell run` ends with a FileNotFoundError
traceback of its own.
Cause: `apply_settings` in notebook/process/settings.py calls `os.chdir` on the restored directory, which is absent.
Control: the notebook names `data` in its pattern.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    for value in range(1, 5):
        write_file(author.directory / "data" / f"{value}.txt", str(value))
    sources = [
        "import glob, os\nfrom pathlib import Path",
        "pattern = 'data/*.txt'" if is_control else "os.chdir('data')\npattern = '*.txt'",
        "total = sum(int(Path(path).read_text()) for path in glob.glob(pattern))",
        "print(total)",
    ]
    author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle")
    author.directory.rename(workspace.root / "unreachable")
    author.directory.mkdir()
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = "a failed run" if process.returncode else process.stdout.strip()
    return "10", actual, actual == "10"


run_in(Sites, run_scenario, IS_CONTROL)
