"""A collection from `load_checkpoint` reads a changed file once it is converted to another kind of collection.

Promise: docs/dask.md#lazy-variables: a lazy value gives the checkpoint's data or InputChangedError.
Trigger: load a bag from a checkpoint, change its file, then call `to_dataframe` and compute. With --values, take
  `frame.value.values` of a loaded dataframe, change the file, then compute. `Bag.to_delayed` and `dask.optimize` of a
  delayed call fail alike. The file changes neither during the computation nor after pickling.
Effect: the sum is that of the present file, without a notice.
Cause: client/dask/loaded_graphs.py binds the check to the identity of the loaded expression or output layer. These
  conversions optimize or materialize the graph into new layers, which have no binding.
--control computes without the conversion.
"""

# cases: default --values

import sys

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import SetupError
from tests.support.scenarios.workspace import run_in, write_notebook

CELLS = [
    "import dask.bag as db, dask.dataframe as dd",
    "bag = db.read_text('data.txt').map(int)\nframe = dd.read_csv('data.txt', names=['value'])\n"
    "print(bag.sum().compute(), frame.value.sum().compute())",
]
SCRIPT = """
import pathlib, sys, recell
is_control, is_frame = "--control" in sys.argv, "--values" in sys.argv
checkpoint = recell.load_checkpoint("analysis")
collection = checkpoint["frame"].value if is_frame else checkpoint["bag"]
if is_frame and not is_control:
    collection = collection.values
pathlib.Path("data.txt").write_text("7\\n2\\n")
try:
    if not (is_frame or is_control):
        collection = collection.to_dataframe(meta={"value": int}).value
    print(collection.sum().compute())
except recell.RecellError:
    print("refused")
"""


def check_collection(cluster):
    cluster.start_cluster("--stores", 1, "--workers", 1)
    (cluster.notebook_directory / "data.txt").write_text("1\n2\n")
    write_notebook(cluster.notebook_directory / "analysis.ipynb", CELLS)
    cluster.require_command("run", "analysis.ipynb", "--name", "analysis")
    result = cluster.run_python("-c", SCRIPT, *sys.argv[1:])
    if result.returncode:
        raise SetupError(f"the script exited with {result.returncode}: {result.stderr}")
    output = get_last_line(result)
    return "refused" if output == "refused" else "3", output


run_in(Deployment, check_collection)
