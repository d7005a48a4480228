"""The replay of a cell that empties a directory really empties it, and deletes the later cells' outputs.

Cell 2 recreates `output/` and either submits tasks or creates a symbolic link. It is replayed because it calls
`logging.basicConfig` or leaves a connection. The restored cell 3's `output/summary.txt` is then gone, without a
notice or a backup. The edited cell computes from the incomplete directory, and the run exits with 0.

Trigger: edit the last cell.
Cause: notebook/replay/files.py `_may_have_written` tests whether the replayed cell's paths lie under later cells'
paths, but not the reverse. `isolate_files` therefore omits KEEP_STAGED, and `SyscallHandler._stop_staging` applies
the staged removal. If the tasks wrote files, `engine.install_effects([step.cell])` repeats the removal too.
Control: the cell has nothing that needs a replay.
"""

import sys

from harness import Run, check_scenarios

IMPORTS = """import logging, os, shutil, sqlite3
from pathlib import Path
import recell

@recell.task
def write_mean(year):
    Path(f"output/{year}.txt").write_text("14.2")
"""
CLEAR_DIRECTORY = "shutil.rmtree('output', ignore_errors=True)\nos.makedirs('output')"


def build_steps(replayed_statement: str, unstaged_statement: str, use_statement: str) -> list[str | Run]:
    if "--control" in sys.argv:
        replayed_statement = use_statement = "pass"
    cells = [
        IMPORTS,
        f"{replayed_statement}\n{CLEAR_DIRECTORY}\n{unstaged_statement}",
        "Path('output/summary.txt').write_text('14.2');",
    ]
    last_cell = f"{use_statement}\nprint(sorted(os.listdir('output')))"
    return ["mkdir output; touch grid.nc", Run([*cells, last_cell]), Run([*cells, last_cell + "\npass"])]


check_scenarios(
    {
        "tasks": build_steps(
            "database = sqlite3.connect(':memory:')",
            "write_mean.map([1990, 1991]).result();",
            "database.execute('select 1')",
        ),
        "link": build_steps(
            "logging.basicConfig(level=logging.WARNING)", "os.symlink('../grid.nc', 'output/grid.nc')", "pass"
        ),
    }
)
