"""`recell plan` says `restore` for a cell that the run then executes, if a new cell above it mutates its input.

Trigger: insert the cell `config["threshold"] = 35`.
Cause: notebook/planner.py `plan_cells` assumes that a new cell writes only the names that its source binds.
Control: the inserted cell rebinds `config`.
"""

import json
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import nbformat

CELLS = ["config = {'threshold': 30}", "print(config)"]
INSERTED_CELL = "config = {'threshold': 35}" if "--control" in sys.argv else "config['threshold'] = 35"


def run_command(cells: list[str], command: str, *options: str) -> bytes:
    notebook = nbformat.v4.new_notebook(cells=list(map(nbformat.v4.new_code_cell, cells)))
    Path(directory, "analysis.ipynb").write_text(json.dumps(notebook))
    arguments = ["recell", command, "analysis.ipynb", *options]
    return subprocess.check_output(arguments, cwd=directory, env=environment, timeout=90)


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
    environment = {key: value for key, value in os.environ.items() if not key.startswith("RECELL_")}
    environment |= {"RECELL_HOME": f"{directory}/home", "IPYTHONDIR": f"{directory}/ipython"}
    try:
        run_command(CELLS, "run")
        edited_cells = [CELLS[0], INSERTED_CELL, CELLS[1]]
        plan = json.loads(run_command(edited_cells, "plan", "--json"))
        planned_status = (plan["cells"] if isinstance(plan, dict) else plan)[-1]["status"]
        run_command(edited_cells, "run", "--report", "report.json")
        assert json.loads(Path(directory, "report.json").read_text())["cells"][-1]["status"] == "executed"
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        subprocess.run(["recell", "cluster", "down"], env=environment, capture_output=True, timeout=90)
print("expected: uncertain or execute")
print("actual:", planned_status)
sys.exit(1 if planned_status == "restore" else 0)
