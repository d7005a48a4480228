"""A restored `da.from_zarr` array whose directory is absent gives fill values.

Trigger: an author opens an archive with `da.from_zarr("/absolute/data.zarr")` and exports a bundle. A partner
without that archive imports it on another cluster. After a threshold edit, `recell run` succeeds and counts 0
values instead of 16, and the variable from `load_checkpoint` has the mean 0.0 instead of 288.0. The control opens
the store with `zarr.open_array` first, and gets errors that name it.

Cause: `da.from_zarr(path)` creates an FsspecStore, as do `file://` URLs and `fsspec.get_mapper`.
`fingerprint/adapters/zarr.py:restore_local_store` guards only LocalStore.
"""

import shutil

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

READER = """
import recell
checkpoint = recell.load_checkpoint('analysis')
try:
    print('RESULT', float(checkpoint['array'].mean().compute()))
except Exception as error:
    print('RESULT', 'named error' if 'data.zarr' in str(error) else repr(error))
"""
EXPECTED = {"count after edit": "16 or an error", "loaded mean": "288.0 or an error"}


def check_command(project, *arguments):
    if (process := project.run_command(*arguments)).returncode:
        raise SetupError(process.stderr)


def create_cells(source, threshold):
    return [f"array = da.from_zarr({source})", f"print('RESULT', (array > {threshold}).sum().compute())"]


def run_scenario(project, is_control):
    root = project.directory.parent
    path = str(root / "archive" / "data.zarr")
    project.run_plain([f"zarr.create_array({path!r}, data=np.full((4, 4), 288.0), chunks=(2, 4))"])
    source = f"zarr.open_array({path!r}, mode='r')" if is_control else repr(path)
    if (recorded := project.run_notebook(create_cells(source, 280))) != ["16"]:
        raise SetupError(recorded)
    check_command(project, "export", "analysis", str(root / "bundle"))
    check_command(project, "cluster", "down")
    shutil.rmtree(root / "archive")  # The archive is not mounted at the partner's site.

    project.directory = root / "partner"
    project.directory.mkdir()
    project.environment["RECELL_HOME"] = str(root / "partner-home")
    check_command(project, "import", str(root / "bundle"))
    (mean,) = project.run_plain([READER], project.directory)
    (count,) = project.run_notebook(create_cells(source, 281))
    return EXPECTED, {
        "count after edit": EXPECTED["count after edit"]
        if count == "16" or count.startswith("exit")
        else count,
        "loaded mean": EXPECTED["loaded mean"] if mean in ("288.0", "named error") else mean,
    }


run_in(DaskProject, run_scenario, IS_CONTROL)
