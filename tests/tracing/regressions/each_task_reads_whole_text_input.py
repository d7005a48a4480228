"""Each task reads the whole of a large text input again, although it uses only 1000 bytes of it.

Promise: a file is hashed once while it is unchanged, so a task's overhead does not grow with its input.
Trigger: each task of a map reads a part of one large CSV file, and writes below `Path.cwd()`.
Former cause: `mark_dual_paths` (tracing/locations/path_literals.py) searches every text input for absolute
paths after each task, with no cache.
Control: the output directory is a relative path.
"""

import time

import psutil

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in

FILE_SIZE_MIB, TASK_COUNT = 128, 16
TASK_CELL = """
@recell.task
def copy_part(index):
    with open("table.csv", "rb") as file:
        file.seek(index * 1000)
        return (output_directory / f"{index}.txt").write_bytes(file.read(1000))
"""


def measure_read_mib(workspace):
    worker = psutil.Process(int((workspace.cluster_directory / "run/worker-0.pid").read_text().split()[0]))
    return sum(item.io_counters().read_chars for item in [worker, *worker.children(recursive=True)]) >> 20


def check_read_size(workspace):
    with open(workspace.directory / "table.csv", "wb") as file:
        file.writelines(b"1234,5678,abcde\n" * 65536 for _ in range(FILE_SIZE_MIB))
    time.sleep(3)  # The digest of a recently changed file is not cached.
    workspace.start_cluster(1, 1)
    directory = "Path('out')" if IS_CONTROL else "Path.cwd() / 'out'"
    first_cell = f"import recell\nfrom pathlib import Path\noutput_directory = {directory}"
    cells = [first_cell, "output_directory.mkdir()", TASK_CELL]
    workspace.write_notebook("parts.ipynb", [*cells, f"copy_part.map(range({TASK_COUNT})).result()"])
    workspace.require_command("run", "parts.ipynb")
    read_mib, limit_mib = measure_read_mib(workspace), FILE_SIZE_MIB * TASK_COUNT // 2
    return f"the worker reads under {limit_mib} MiB", f"{read_mib} MiB", read_mib < limit_mib


run_in(Workspace, check_read_size)
