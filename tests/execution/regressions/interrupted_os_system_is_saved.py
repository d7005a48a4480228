"""An interrupted cell is saved with a truncated result if it waits in `os.system` for a program that handles SIGINT.

Symptom: the user interrupts the cell. The next run restores it, with the part of the output that the program had written.
Trigger: Jupyter's interrupt, or with --run Ctrl-C in `recell run`, signals the process group. system(3) ignores SIGINT
in the caller meanwhile. The program is an ordinary click command, which prints "Aborted!" and exits with 1. The
cell does not check the status, as is usual with `os.system`. For --run, the program must take over 50 ms to exit:
the controller then forwards the signal, and that is ignored too.
Former cause: tracing/hooks/faults.py:_run_command recognizes an interrupt only by a death of SIGINT or by
the status 130. The launcher and the controller, which did receive the signal, do not tell the cell process.
Control: the cell uses `subprocess.run`.
"""

# cases: default --run

import os
import signal
import sys

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.workspace import run_in

STEP_COUNT = 60
MODEL = f"""
import atexit, pathlib, time, click
atexit.register(time.sleep, 0.5)  # It closes its files.

@click.command()
def main():
    for step in range({STEP_COUNT}):
        print(1, flush=True)
        pathlib.Path("../ignored/started").touch()
        time.sleep(0.1)

main()
"""
CALL = "subprocess.run(command, shell=True)" if IS_CONTROL else "os.system(command)"
CELLS = [
    "import os, subprocess",
    f'command = "exec python model.py > steps.txt"\n{CALL}\nprint(sum(map(int, open("steps.txt"))))',
]


def run_after_interrupt(site):
    site.write_file("model.py", MODEL)
    site.write_notebook(CELLS)
    has_started = (site.ignored_directory / "started").exists
    if "--run" in sys.argv:
        process = site.start_process("recell", "run", "analysis.ipynb")
        require_within(has_started, 60)
        os.killpg(process.pid, signal.SIGINT)
        site.wait_for_process(process)
        return str(STEP_COUNT), site.run_notebook()[0]
    kernel = site.start_kernel()
    kernel.execute_cells(CELLS[:1])
    request_id = kernel.send_cell(CELLS[1], "cell-2")
    require_within(has_started, 60)
    kernel.manager.interrupt_kernel()
    print(kernel.receive_reply(request_id).status_line)
    kernel.stop_kernel()
    reply = site.start_kernel().execute_cells(CELLS)
    print(reply.status_line)
    return str(STEP_COUNT), reply.output


signal.signal(signal.SIGINT, signal.default_int_handler)  # The children of a background job would ignore it.
run_in(JupyterSite, run_after_interrupt)
