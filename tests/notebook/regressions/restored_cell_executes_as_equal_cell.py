"""After `%recell restore`, running an unchanged cell executes it, and replaces the checkpoint's sample.

Promise: docs/jupyter.md, "Running a nondeterministic cell again gives its saved result".
Trigger: `%recell restore NAME`, then a threshold edit and Run All.
Cause: `InteractiveEngine._identify_source` takes each step with another `cell_id` for another cell, although the
notebook has only one cell with that source. The steps of a restored checkpoint have no id.
"""

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import numpy as np",
    "sample = np.random.default_rng().normal(size=1000)",
    "threshold = 1",
    "print(sample[0], int((sample > threshold).sum()))",
]


def get_results(site):
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    first_value = kernel.execute_cells(SOURCES).output.split()[0]
    kernel.stop_kernel()
    kernel = site.start_kernel()
    if not IS_CONTROL:
        kernel.execute_cells(["%recell restore analysis"], first_index=0)
    sources = {f"cell-{index}": text.replace("d = 1", "d = 2") for index, text in enumerate(SOURCES, 1)}
    replies = [kernel.execute_cell(source, cell_id) for cell_id, source in sources.items()]
    print(*(reply.status_line for reply in replies), sep="\n")
    executed_indices = [index for index, reply in enumerate(replies, 1) if "] executed" in reply.status_line]
    return ([3, 4], first_value), (executed_indices, replies[-1].output.split()[0])


run_in(JupyterSite, get_results)
