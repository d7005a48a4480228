"""On a shared file system, a queued Jupyter cell is restored for an input that changed before the cell's turn.

Symptom: during a Run All of restored cells, another machine changes `input.txt` from 30 to 32. Seconds later the last cell, which
  prints that file, is restored with 30. ipykernel prints 32. The next execution of the cell is right.
Trigger: the file is on a shared mount, and an earlier restored cell of the same Run All checked it. On a local disk it is seen.
Cause: all queued cells shared one period of checks, however long their restoration took.
--control sends each cell after the reply to the previous one. --edit makes the last cell execute, and passes.
"""

# requires: mounts mfusepy

import datetime
import sys
import time

from tests.support.network_file_system import mount_network_file_system
from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, enter_mount_namespace, require_condition
from tests.support.scenarios.workspace import run_in, write_file

READ = "Path('shared/input.txt').read_text()"
CHANGE_INDEX = 30


def check_last_cell(site):
    input_path = write_file(site.root / "server/input.txt", "30")
    site.cleanup.enter_context(mount_network_file_system(input_path.parent, site.directory / "shared"))
    cells = [
        "from pathlib import Path",
        *(f"value_{index} = {READ}" for index in range(100)),
        f"print({READ})",
    ]
    site.write_notebook(cells)
    time.sleep(3)
    kernel = site.start_kernel()
    kernel.execute_cells(cells)
    kernel.stop_kernel()
    if "--edit" in sys.argv:
        cells[-1] = f"print({READ} + '')"
        site.write_notebook(cells)
    kernel = site.start_kernel()
    if IS_CONTROL:
        kernel.execute_cells(cells[:CHANGE_INDEX])
        input_path.write_text("32")
        reply = kernel.execute_cells(cells[CHANGE_INDEX:], CHANGE_INDEX + 1)
    else:
        request_ids = [kernel.send_cell(source, f"cell-{index}") for index, source in enumerate(cells, 1)]
        kernel.receive_reply(request_ids[CHANGE_INDEX - 1])
        input_path.write_text("32")
        change_time = datetime.datetime.now(datetime.UTC)
        reply = [kernel.receive_reply(item) for item in request_ids[CHANGE_INDEX:]][-1]
        delay = (reply.messages[0]["header"]["date"] - change_time).total_seconds()
        print(f"The last cell began {delay:.2f} s after the change: {reply.status_line}")
        require_condition(delay > 0, "the last cell began before the change")
    actual = {
        "Run All": reply.output,
        "next execution": kernel.execute_cell(cells[-1], f"cell-{len(cells)}").output,
    }
    kernel.stop_kernel()
    input_path.write_text("30")
    actual["after undoing the change"] = site.run_notebook()[0]
    return {"Run All": "32", "next execution": "32", "after undoing the change": "30"}, actual


enter_mount_namespace()
run_in(JupyterSite, check_last_cell)
