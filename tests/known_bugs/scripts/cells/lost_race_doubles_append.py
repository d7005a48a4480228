"""The loser of a race on a large random cell appends a line from its discarded value, and then a second line.

Two users run copies of one notebook at the same time. Cell 2 makes a 12 MB unseeded sample, and cell 3 is
`!echo {sample.mean()} >> results.txt`. One user's file gets two different lines from one run, with no notice.

Cause: notebook/runner.py `_run_remaining_cells` settles a background save only for the names that the next cell's
syntax tree loads, which omits `!cmd {x}`, `%time` and `eval`. saving/background_saves.py `_rebuild_steps` then drops
the executed cell without `CompletedWork.discard_cells`.
Control: the second run starts after the first has ended.
"""

import json
import os
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbformat

CELLS = [
    "import time\nimport numpy as np",
    "sample = np.random.default_rng().random(1_500_000)\ntime.sleep(5)",
    "!echo {sample.mean()} >> results.txt",
]


def run_copy(name: str) -> list[str]:
    (project := Path(directory, name)).mkdir()
    notebook = nbformat.v4.new_notebook(cells=list(map(nbformat.v4.new_code_cell, CELLS)))
    (project / f"{name}.ipynb").write_text(json.dumps(notebook))
    command = ["recell", "run", f"{name}.ipynb"]
    subprocess.run(command, cwd=project, env=environment, stdin=subprocess.DEVNULL, check=True, timeout=120)
    return (project / "results.txt").read_text().split()


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
    environment = {key: value for key, value in os.environ.items() if not key.startswith("RECELL_")}
    environment |= {"RECELL_HOME": f"{directory}/home", "IPYTHONDIR": f"{directory}/ipython"}
    try:
        with ThreadPoolExecutor(1 if "--control" in sys.argv else 2) as pool:
            first, second = pool.map(run_copy, ["first", "second"])
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        subprocess.run(["recell", "cluster", "down"], env=environment, capture_output=True, timeout=90)
print("expected: the same single line in both files")
print("actual:", first, second)
sys.exit(0 if first == second and len(first) == 1 else 1)
