"""A partner's unchanged run fails if tasks read their inputs through a Path that a local module defines.

Trigger: `config.DATA` is `Path(__file__).parent / "data"`, tasks read files there, and the partner lacks those files.
The last cell uses `config.OUTPUT`. With `--write`, it writes there.
Cause: the substitute of `build_substitute_entries` restores cell 1 without its paths. Its replay is refused for an
absent input that only the tasks read, although executing cell 1 would reuse all tasks.
Control: the paths are strings.
"""

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, run_in, write_file, write_notebook


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    path_type = "str" if is_control else "Path"
    write_file(
        author.directory / "config.py",
        "from pathlib import Path\n"
        f"DATA = {path_type}(Path(__file__).parent / 'data')\n"
        f"OUTPUT = {path_type}(Path(__file__).parent / 'result.txt')\n",
    )
    for index in range(4):
        write_file(author.directory / "data" / f"{index}.csv", str(index))
    statement = (
        "Path(OUTPUT).write_text(str(selected))" if "--write" in sys.argv else "name = Path(OUTPUT).name"
    )
    cells = [
        "import recell\nfrom pathlib import Path\nfrom config import DATA, OUTPUT",
        "@recell.task\ndef read_value(index):\n    return int(Path(DATA, f'{index}.csv').read_text())\n"
        "values = read_value.map(range(4)).result()",
        "threshold = 1",
        f"selected = [value for value in values if value > threshold]\n{statement}\nprint(selected)",
    ]
    author.require_output(write_notebook(author.directory / "analysis.ipynb", cells), "--name", "analysis")
    author.require_command("export", "analysis", workspace.root / "bundle", "--editable-from", 3)
    author.directory = author.directory.rename(workspace.root / "unreachable")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    path = partner.directory / "analysis.ipynb"
    runs = [partner.run_notebook(path)]
    replace_text(path, "threshold = 1", "threshold = 2")
    runs.append(partner.run_notebook(path))
    expected, actual = [(0, "[2, 3]"), (0, "[3]")], [(run.returncode, run.stdout.strip()) for run in runs]
    return expected, actual, actual == expected


run_in(Sites, run_scenario, IS_CONTROL)
