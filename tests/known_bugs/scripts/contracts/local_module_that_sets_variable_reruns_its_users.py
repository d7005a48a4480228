"""Every cell that uses a local module runs every time if importing that module sets an environment variable.

Promise: BRIEF-2. `config.py` has the literal `os.environ["GDAL_CACHEMAX"] = "512"`, or with `--dotenv` a loop that sets
the variables of a `.env` file. An unchanged rerun executes the import cell and each expensive cell that reads `config`.
The latter needs an earlier import of pandas.

Cause: notebook/process/settings.py `_redact_value` searches only the cell's source, so the import cell is volatile,
and its readers then get "state of the interpreter changed". Regression of 9f5096b.
Control: `config.py` sets no variable.
"""

import sys

from harness import IS_CONTROL, run_scenario


def run_case(workspace):
    statement = 'os.environ["GDAL_CACHEMAX"] = "512"'
    if "--dotenv" in sys.argv:
        (workspace.directory / ".env").write_text("OUTPUT_DIRECTORY=results")
        statement = 'os.environ.update(line.split("=") for line in open(".env"))'
    (workspace.directory / "config.py").write_text(f"import os\n{'' if IS_CONTROL else statement}\nSCALE = 3\n")
    cells = ["import time\nimport pandas", "import config", "time.sleep(2)\ntotal = config.SCALE * 2", "print(total)"]
    workspace.run_cells(cells)
    result = workspace.run_process("recell", "run", "analysis.ipynb")
    print(result.stderr)
    return "cell 3 is restored", f"cell 3 is {'executed' if '[3/4] executed' in result.stderr else 'restored'}"


run_scenario(run_case)
