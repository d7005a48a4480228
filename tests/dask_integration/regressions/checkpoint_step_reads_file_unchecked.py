"""A delayed function from `load_checkpoint` silently reads a file that was rewritten after the commit.

Symptom: the value is 8 for 4.
Promise: such a value gives its recorded values, or an error that names the input.
Triggers, both plain use, and their causes:
  default: the function uses only `numpy.memmap`. `is_numeric_function` (client/dask/array_functions.py)
    takes each class of numpy for a scalar type, so the step is not traced.
  --hdf5: the function opens an HDF5 file with mode "r+", and only reads. `TaskReads` (observed_reads.py)
    neither checks `updated_files` nor refuses a reason in IN_PLACE_KINDS.
Control: `numpy.fromfile`, or the mode "r".
"""

# cases: default --hdf5
# requires: xarray zarr h5py

from tests.support.scenarios.bundle_exchange import get_case
from tests.support.scenarios.checkpoint_values import CheckpointProject, judge_outcome
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

MODE = "r" if IS_CONTROL else "r+"
# The statement that writes `values`, and the body of the step.
CASES = {
    "default": (
        "values.tofile('data/tas.bin')",
        f"return np.{'fromfile' if IS_CONTROL else 'memmap'}(path, float).sum()",
    ),
    "--hdf5": (
        "with h5py.File('data/tas.bin', 'w') as file: file['tas'] = values",
        f"with h5py.File(path, {MODE!r}) as file: return file['tas'][:].sum()",
    ),
}


def write_input(project, value):
    source = f"import h5py, numpy as np\nvalues = np.full(4, {value})\n{get_case(CASES)[0]}"
    project.get_python_output("-c", source)


def run_scenario(project):
    (project.directory / "data").mkdir()
    write_input(project, 1.0)
    function = f"import h5py\ndef sum_file(path):\n    {get_case(CASES)[1]}"
    project.commit_notebook([function, "total = dask.delayed(sum_file)('data/tas.bin')"])
    write_input(project, 2.0)
    [outcome] = project.run_reader("print_outcome(recell.load_checkpoint('analysis')['total'].compute)")
    return judge_outcome(outcome, 4.0, "tas.bin", False)


run_in(CheckpointProject, run_scenario)
