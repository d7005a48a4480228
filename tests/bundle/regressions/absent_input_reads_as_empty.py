"""A partner's edit computes on a listing that lacks absent inputs, and exits with 0.

--volatile-task: a task with `cache=False` globs the inputs. The control's task is saved.
  Cause: the client drops the observations of volatile tasks.
--partial-listing: a file arrives before the export, and the partner has some of the files. In the control none arrives.
  Cause: the export recovers a listing's names only while its digest matches.
--unknown-root: `export` runs without the run's RECELL_DATA_ROOTS. The control keeps it.
  Cause: a checkpoint does not record the directories of the data roots.
"""

# cases: --partial-listing --unknown-root --volatile-task

import shutil
import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, run_in, write_file, write_notebook


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    has_root, is_partial = "--unknown-root" in sys.argv, "--partial-listing" in sys.argv
    data_directory = workspace.root / "archive" if has_root else author.directory / "data"
    for year in (1991, 1992, 1993):
        write_file(data_directory / f"{year}.txt", "1")
    if has_root:
        author.environment["RECELL_DATA_ROOTS"] = f"archive={data_directory}"
    paths = f"glob.glob('{data_directory if has_root else 'data'}/*.txt')"
    total = (
        f"scale * len({paths})" if is_partial else f"scale * sum(int(open(path).read()) for path in {paths})"
    )
    sources = ["import glob, recell", "scale = 1", f"print({total})"]
    if "--volatile-task" in sys.argv:
        sources.append(f"task = recell.task(cache={is_control})(lambda: scale * len({paths}))")
        sources[2] = f"scale_one = len([open(path).read() for path in {paths}])"
        sources.append("print(task.submit().result() if scale > 1 else 0)")
    author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    if not is_control and has_root:
        del author.environment["RECELL_DATA_ROOTS"]
    if not is_control and is_partial:
        write_file(data_directory / "1990.txt", "1")
    author.require_command("export", "lab/heat", workspace.root / "bundle")
    shutil.rmtree(data_directory)
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    if is_partial:
        write_file(partner.directory / "data" / "1991.txt", "1")
    replace_text(partner.directory / "heat.ipynb", "scale = 1", "scale = 2")
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = (
        "AbsentInputError"
        if "AbsentInputError" in process.stdout + process.stderr
        else process.stdout.strip()
    )
    return "6, or AbsentInputError", actual, actual in ("6", "AbsentInputError")


run_in(Sites, run_scenario, IS_CONTROL)
