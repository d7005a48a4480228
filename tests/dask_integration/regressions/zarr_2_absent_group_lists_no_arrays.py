"""With Zarr 2, a group from `load_checkpoint` is silently empty if its directory is absent.

Needs Zarr 2. Trigger: a notebook opens a group. Its directory is then moved, and a script sums the arrays of the
checkpoint's group. The sum is 0, with no error. The control leaves the directory in place.

Cause: `BoundDirectoryStore` in fingerprint/adapters/zarr_2.py checks only `__contains__` and `__getitem__`, and
inherits `listdir`, which returns no names for an absent directory.
"""

# requires: zarr<3

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

SCRIPT = """
import recell
group = recell.load_checkpoint('analysis')['group']
print(sum(int(array[:].sum()) for _, array in group.arrays()))
"""


def run_scenario(project, is_control):
    project.write_inputs("xr.Dataset({'rain': ('x', np.ones(8))}).to_zarr('input.zarr')")
    if errors := project.run_notebook(["group = zarr.open_group('input.zarr', mode='r')"]):
        raise SetupError(errors)
    if not is_control:
        (project.directory / "input.zarr").rename(project.directory / "archive.zarr")
    process = project.run_python("-c", SCRIPT)
    is_refused = not is_control and process.returncode and "input.zarr" in process.stderr
    return "8", "8" if is_refused else process.stdout.strip() or process.stderr[-300:]


run_in(DaskProject, run_scenario, IS_CONTROL)
