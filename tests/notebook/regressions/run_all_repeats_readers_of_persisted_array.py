"""Run All after a threshold edit executes a cell that persisted an array, and the cells that read that array.

Trigger: in the kernel, with a `Client`, a cell returns before the tasks of its `persist()` have finished. The user
edits a later cell and runs all cells in the same kernel. The control waits for the tasks in their cell.
Cause: the cell marks its sample counts as undecided (client/dask/sample_counts.py), and then reads its own mark as a
changed setting, although no task drew. Its second execution gives the array another digest.
"""

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import time, dask.array as da, numpy as np\nfrom dask.distributed import Client, wait",
    "client = Client()",
    "def transform(block):\n    time.sleep(1)\n    return block * 2.0",
    "field = da.arange(8, chunks=4).map_blocks(transform, meta=np.array(())).persist()"
    + "\nwait(field);" * IS_CONTROL,
    "peak = float(field.max())",
    "print(peak > 1)",
]


def get_results(site):
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES)
    sources = [*SOURCES[:-1], "print(peak > 2)"]
    replies = {index: kernel.execute_cell(sources[index - 1], f"cell-{index}") for index in range(3, 7)}
    print(*(reply.status_line for reply in replies.values()), sep="\n")
    return [6], [index for index, reply in replies.items() if "] restored" not in reply.status_line]


run_in(JupyterSite, get_results)
