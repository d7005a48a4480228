"""A Jupyter kernel that loses a race after its cell has returned commits a checkpoint that mixes both executions.

Symptom: two users run `seed = random; ref = task.submit(seed)` and then `label = "seed " + seed`, while the task is running. The loser's
  kernel replaces `seed` and `ref` with the winner's, with a notice, and keeps its own `label`. It commits that state, and
  `load_checkpoint` gives a colleague a `label` that does not belong to `seed`, with no notice or error.
Trigger: a nondeterministic cell that returns before its tasks, in two kernels at once, and a later cell that runs meanwhile.
Cause (from the manual; the control confirms the trigger): the race is decided only when the tasks finish, the kernel then reruns no
  later cell, and `load_checkpoint` without a cell number does not check for outdated cells.
--control lets the first user's task finish before the second user starts.
"""

import time

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SETUP = """import os, time, recell
@recell.task
def run_model(seed):
    deadline = time.monotonic() + 60
    while not os.path.exists(END_PATH) and time.monotonic() < deadline:
        time.sleep(0.1)
    return seed"""
NAMES = ("first", "second")
COMPARE = "import recell, sys; checkpoint = recell.load_checkpoint(sys.argv[1]); print(checkpoint['label'] == 'seed ' + checkpoint['seed'])"


def check_checkpoints(site):
    end_path = site.ignored_directory / "end"
    cells = [
        SETUP.replace("END_PATH", repr(str(end_path))),
        "seed = os.urandom(4).hex()\nref = run_model.submit(seed)",
        "label = 'seed ' + seed",
    ]
    for name in NAMES:
        site.write_notebook(cells, f"{name}.ipynb")
    kernels = [site.start_kernel(name=f"{name}.ipynb") for name in NAMES]
    for kernel in kernels:
        kernel.execute_cells(cells)
        if IS_CONTROL:
            end_path.touch()
            time.sleep(6)
    end_path.touch()
    time.sleep(6)
    for kernel in kernels:
        kernel.execute_cell("print(ref.result())")
        kernel.stop_kernel()
    results = [site.run_python("-c", COMPARE, name) for name in NAMES]
    is_silently_mixed = any(
        result.stdout.strip() == "False" and not result.stderr.strip() for result in results
    )
    return {"is_silently_mixed": False}, {"is_silently_mixed": is_silently_mixed}


run_in(JupyterSite, check_checkpoints)
