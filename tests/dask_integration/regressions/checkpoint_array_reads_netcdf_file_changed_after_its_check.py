"""A lazy netCDF array from `load_checkpoint` silently gives the values of a file that changed after its check.

Trigger: the notebook saves `xr.open_mfdataset("data/*.nc").tas * 10`, and a script loads it.
    default: the script computes it, `cp` overwrites one input file, and the script computes it again.
    --closed: as default, but the file is replaced by a rename, after xarray's file cache has closed it. An archive
        of more than `file_cache_maxsize` (128) files does that by itself; the script sets the option to 1.
    --during: the file is replaced by a rename during the only computation, under `scheduler=recell.dask_get`,
        after the submission and before a worker reads its block.
    --unchunked: the variable is `xr.open_dataset("data/2.nc")`, without Dask. The file is replaced by a rename
        between `load_checkpoint` and the first read.
    The sum then has the new file's values, and there is no error or warning.
Cause: the file was checked once, when the array was decoded.
Control: the file does not change.
"""

# cases: default --closed --during --unchunked

import sys

from tests.support.scenarios.checkpoint_values import CheckpointProject, judge_outcome
from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import run_in

WRITE_INPUTS = """
os.mkdir("data")
for path, year, value in [*((f"data/{year}.nc", year, 1.0) for year in range(3)), ("corrected.nc", 2, 2.0)]:
    tas = np.full((20, 4000), value)
    xr.Dataset({"tas": (("time", "x"), tas)}, {"time": np.arange(20) + 20 * year}).to_netcdf(path)
"""
RECORDED_SUM = 3 * 20 * 4000 * 10.0
COMPUTE_TWICE = """
import xarray as xr
xr.set_options(file_cache_maxsize={cache_size})
scaled = recell.load_checkpoint("analysis")["scaled"]
print_outcome(lambda: scaled.sum().compute(scheduler="sync"))
{statement}
scaled.isel(time=0).sum().compute(scheduler="sync") if {cache_size} == 1 else None
print_outcome(lambda: scaled.sum().compute(scheduler="sync"))
"""
# The sum depends on a step that waits, so the change has a fixed position in the schedule.
COMPUTE_ON_WORKERS = """
import threading, time
import dask.array as da
gate = {gate!r}

def wait_for_gate():
    open(gate + "/entered", "w").close()
    while not os.path.exists(gate + "/open"):
        time.sleep(0.05)
    return np.float64(0)

def change_input():
    while not os.path.exists(gate + "/entered"):
        time.sleep(0.05)
    {statement}
    open(gate + "/open", "w").close()

threading.Thread(target=change_input, daemon=True).start()
scaled = recell.load_checkpoint("analysis")["scaled"].data
offset = da.from_delayed(dask.delayed(wait_for_gate)(), (), float)
print_outcome(lambda: (scaled + offset).sum().compute(scheduler=recell.dask_get))
"""
READ_UNCHUNKED = """
dataset = recell.load_checkpoint("analysis")["dataset"]
{statement}
print_outcome(lambda: dataset.tas.sum())
"""


def run_scenario(project):
    project.run_plain([WRITE_INPUTS], project.directory)
    if "--unchunked" in sys.argv:
        project.commit_notebook(['dataset = xr.open_dataset("data/2.nc")'])
        statement = "pass" if IS_CONTROL else 'os.replace("corrected.nc", "data/2.nc")'
        (outcome,) = project.run_reader(READ_UNCHUNKED.format(statement=statement))
        return judge_outcome(outcome, 20 * 4000.0, "2.nc", IS_CONTROL)
    project.commit_notebook(
        ['scaled = xr.open_mfdataset("data/*.nc").tas * 10', "print(float(scaled.sum()))"]
    )
    is_copy = not {"--closed", "--during"} & set(sys.argv)
    statement = (
        'os.system("cp corrected.nc data/2.nc")' if is_copy else 'os.replace("corrected.nc", "data/2.nc")'
    )
    statement = "pass" if IS_CONTROL else statement
    if is_copy or "--closed" in sys.argv:
        source = COMPUTE_TWICE.format(statement=statement, cache_size=128 if is_copy else 1)
        first_outcome, outcome = project.run_reader(source)
        require_equal(first_outcome, str(RECORDED_SUM), "the sum before the change")
    else:
        source = COMPUTE_ON_WORKERS.format(gate=str(project.ignored_directory), statement=statement)
        (outcome,) = project.run_reader(source)
    return judge_outcome(outcome, RECORDED_SUM, "2.nc", IS_CONTROL)


run_in(CheckpointProject, run_scenario)
