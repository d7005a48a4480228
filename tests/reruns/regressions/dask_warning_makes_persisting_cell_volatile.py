"""A NumPy warning in a Dask task makes its cell, and those that read it, execute again after a threshold edit.

Trigger: in the kernel, with a `Client`, a cell calls `persist()`, and a task warns after the cell has returned.
`std()` over a masked grid cell suffices. The notebook then runs under `recell run`, or for a partner.
Cause: `InteractiveEngine._collect_task_output` makes such a cell volatile. Its second execution gives the persisted
array another digest, so its readers execute too.
"""

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import time, dask.array as da, numpy as np\nfrom dask.distributed import Client",
    "client = Client()",
    "def transform(block):\n    time.sleep(1)\n    return np.log(block)",
    f"field = da.arange({int(IS_CONTROL)}, 8, chunks=4).map_blocks(transform, meta=np.array(())).persist()",
    "peak = float(field.max())",
    "print(peak > 1)",
]


def get_results(site):
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES)
    require_within(lambda: site.evaluate_in_checkpoint("checkpoint['peak'] > 0") == "True", site.timeout)
    kernel.stop_kernel()
    site.write_notebook([*SOURCES[:-1], "print(peak > 2)"])
    return ("False", ["restored"] * 5 + ["executed"]), site.run_notebook()


run_in(JupyterSite, get_results)
