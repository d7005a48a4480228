"""After `import dask_jobqueue`, Ctrl-C does not stop `recell run`: it waits for every task and then exits with 0.

Trigger: a notebook imports dask_jobqueue, and the user interrupts a later cell that waits for tasks. The run waits
for all of them, without limit while jobs are pending, skips the remaining cells and reports success.
Cause: dask_jobqueue/runner.py installs `signal.signal(SIGINT, lambda *_: sys.exit())` at import. ipykernel resets
the handler before each cell, but `recell run` does not, so notebook/ipython/headless_cells.py:run_cell sees a
deliberate `sys.exit(0)`, and executor.py:Executor.stop_cell waits for the cell's tasks.
Control: the notebook does not import dask_jobqueue.
Extra packages: dask-jobqueue.
"""

import signal
import time

from harness import IS_CONTROL, SetupError, run_scenario, wait_until

CELLS = [
    "import time, recell" + ("" if IS_CONTROL else "\nfrom dask_jobqueue import SLURMCluster"),
    "@recell.task\ndef simulate_year(year):\n    time.sleep(10)\n    return year\n"
    "years = simulate_year.map(range(4))\nopen('started', 'w').close()\ntotal = sum(years.result())",
    "print('total', total)",
]


def interrupt_run(workspace):
    workspace.write_notebook("analysis", CELLS)
    run = workspace.start_process("run", "recell", "run", "analysis.ipynb")
    if not wait_until((workspace.directory / "started").exists, 60):
        raise SetupError(workspace.read_log("run"))
    time.sleep(2)
    run.send_signal(signal.SIGINT)
    is_prompt = wait_until(lambda: run.poll() is not None, 25)
    status = run.wait(120)
    print(workspace.read_log("run"))
    return (
        "exit status 1 within 25 s",
        f"exit status {status} {'within' if is_prompt else 'after more than'} 25 s",
    )


run_scenario(interrupt_run)
