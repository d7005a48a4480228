"""A lazy value from `load_checkpoint` silently reads a file that was replaced after the commit.

Trigger: the notebook defines a lazy value and does not compute it. Its step opens a file by path, and is not a
    bare Python function of the user. The file is then replaced, and a script loads and computes the value.
    default: a user function under `xr.apply_ufunc(..., vectorize=True)`, which wraps it in `numpy.vectorize`.
    --callable-object: an instance of a user class with `__call__`, given to `map_blocks`.
    --lazy-array: an instance of a user class with `__getitem__`, given to `da.from_array`.
    --from-map: `dd.from_map(pd.read_csv, paths, meta=...)`.
    --delayed-reader: `dask.delayed(np.load)(path)`.
    --npy-stack: `da.from_npy_stack`, one of Dask's own readers.
    The result has the new file's values under the threaded scheduler and under `recell.dask_get`, with no error.
    The same user function without `vectorize=True` raises InputChangedError.
Cause (read from the code): `find_unread_files` (client/dask/unbound_reads.py) sets `function_texts` only if
    `list_graph_data` (client/dask/graph_data.py) reaches an object of type FunctionType from a user module. It
    does not descend into `numpy.vectorize` or user instances, and a library function does not count. With
    `function_texts` None, no named file is checked, the graph is not moved to workers, and
    `TaskReads.find_changed_file` returns at once.
Control: the file is not replaced.
"""

# cases: default --callable-object --lazy-array --from-map --delayed-reader --npy-stack

import sys
import time

from tests.support.scenarios.checkpoint_values import CheckpointProject, judge_outcome
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

WRITE_INPUTS = """
np.save("weights.npy", np.full(4, {value}))
pd.DataFrame({{"weight": np.full(4, {value})}}).to_csv("weights.csv", index=False)
if os.path.exists("stack"):
    np.save("stack/0.npy", np.full(4, {value}))
else:
    da.to_npy_stack("stack", da.full(4, {value}))
"""
VECTORIZED = """
def apply_weights(series):
    return (series * np.load("weights.npy")).sum()
ones = xr.DataArray(da.ones((1, 4)), dims=["cell", "time"])
value = xr.apply_ufunc(
    apply_weights, ones, input_core_dims=[["time"]], vectorize=True, dask="parallelized", output_dtypes=[float]
)
"""
CALLABLE_OBJECT = """
class Weighting:
    def __init__(self, path):
        self.path = path
    def __call__(self, block):
        return block * np.load(self.path)
value = da.ones(4).map_blocks(Weighting("weights.npy"), meta=np.empty(0))
"""
LAZY_ARRAY = """
class WeightFile:
    shape, ndim, dtype = (4,), 1, np.dtype(float)
    def __getitem__(self, index):
        return np.load("weights.npy")[index]
value = da.from_array(WeightFile(), chunks=2, meta=np.empty(0))
"""
FROM_MAP = """
import dask.dataframe as dd
value = dd.from_map(pd.read_csv, ["weights.csv"], meta={"weight": float}).weight
"""
# The cell and the input's name.
CASES = {
    "--callable-object": (CALLABLE_OBJECT, "weights.npy"),
    "--lazy-array": (LAZY_ARRAY, "weights.npy"),
    "--from-map": (FROM_MAP, "weights.csv"),
    "--delayed-reader": (
        'value = da.from_delayed(dask.delayed(np.load)("weights.npy"), (4,), float)',
        "weights.npy",
    ),
    "--npy-stack": ('value = da.from_npy_stack("stack")', "0.npy"),
}
READER = 'print_outcome(lambda: recell.load_checkpoint("analysis")["value"].sum().compute())'


def run_scenario(project):
    cell, input_name = next((CASES[name] for name in sys.argv if name in CASES), (VECTORIZED, "weights.npy"))
    project.run_plain([WRITE_INPUTS.format(value=1.0)], project.directory)
    time.sleep(2)
    project.commit_notebook([cell])
    if not IS_CONTROL:
        time.sleep(2)
        project.run_plain([WRITE_INPUTS.format(value=2.0)], project.directory)
    (outcome,) = project.run_reader(READER)
    return judge_outcome(outcome, 4.0, input_name, IS_CONTROL)


run_in(CheckpointProject, run_scenario)
