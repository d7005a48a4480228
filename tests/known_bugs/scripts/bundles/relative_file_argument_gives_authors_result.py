"""`recell.File("relative/path")` gives a partner or colleague the result of the author's file.

Trigger: a cell passes `recell.File('data/station.txt')` to a task. The partner imports the bundle and has other
content in `data/station.txt`. With `--colleague`, there is no bundle: a copy of the notebook runs in another
directory on the same cluster, and the run prints no notice at all.
Cause: client/file.py, `File.__init__`, calls `make_absolute` without recording that the path was derived from
the notebook's directory. The input is saved as the author's literal absolute path, which is assumed at the
partner and still unchanged for a colleague. (`--with-inputs` omits the file for the same reason.)
Control: the task receives the path as a string.
"""

import sys

from harness import run_check, write_file, write_notebook


def run_scenario(workspace, is_control):
    argument = "'data/station.txt'" if is_control else "recell.File('data/station.txt')"
    sources = [
        "import recell\n@recell.task\ndef find_maximum(path):\n    return max(map(float, open(path)))",
        f"print('maximum', find_maximum.submit({argument}).result())",
    ]
    author = workspace.start_site("author")
    write_file(author.directory / "data" / "station.txt", "30\n31\n")
    author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    directory = workspace.root / "copy"
    write_file(directory / "data" / "station.txt", "30\n31\n45\n")
    if "--colleague" in sys.argv:
        site = author
        write_notebook(directory / "heat.ipynb", sources)
    else:
        site = workspace.start_site("partner")
        author.require_command("export", "lab/heat", workspace.root / "bundle")
        site.require_command("import", workspace.root / "bundle", "-o", directory)
    actual = site.run_notebook(directory / "heat.ipynb").stdout.strip()
    return "maximum 45.0", actual, actual == "maximum 45.0"


run_check(run_scenario)
