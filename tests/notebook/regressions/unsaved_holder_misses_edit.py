"""An edit of an object reaches a variable that holds it where the garbage collector does not see it.

Promise: a change is never missed, and variables that shared objects or memory still do after a restore.
Trigger: cell 1 makes an object, and an unserializable variable that reaches it only through a class
attribute, a column of dtype object, a weak proxy or native code. A pint quantity such as `3 * registry.meter`
reaches its `UnitRegistry` through its class. Cell 2 changes the object, and cell 3 reads it through the
variable. Cell 2 is edited, and then cell 3. Except with pint, all cells are cheap.
Former cause: the two variables were in separate groups, because `search_references` skips classes, and a weak
reference, a polars Series and an HDF5 identifier do not report what they hold.
Control: the unserializable variable holds the object in an instance attribute.
"""

# cases: --pint --class-attribute --object-column --weak-proxy --polars --hdf5
# requires: pint polars h5py

from tests.support.scenarios.reference import SLEEP, Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

SETTINGS = "import sqlite3, types, weakref\nclass Settings: limit = 0\nshared = Settings()\n"
CONNECTION = "sqlite3.connect(':memory:')"
SETTINGS_EDIT = "shared.limit = {}"
# Each has cell 1, cell 2 with a field for the value, and the expression of cell 3.
CONTROL_CASE = (
    SETTINGS + f"model = types.SimpleNamespace(settings=shared, connection={CONNECTION})",
    SETTINGS_EDIT,
    "model.settings.limit",
)
CASES = {
    "--class-attribute": (
        SETTINGS + f"class Archive:\n    settings = shared\n    connection = {CONNECTION}",
        SETTINGS_EDIT,
        "Archive.settings.limit",
    ),
    "--object-column": (
        SETTINGS + f"import pandas\ncatalog = pandas.DataFrame(dict(settings=[shared], db=[{CONNECTION}]))",
        SETTINGS_EDIT,
        "catalog['settings'][0].limit",
    ),
    "--weak-proxy": (
        SETTINGS + "model = types.SimpleNamespace(settings=weakref.proxy(shared))",
        SETTINGS_EDIT,
        "model.settings.limit",
    ),
    "--polars": (
        "import numpy, polars\nshared = numpy.zeros(3)\nseries = polars.Series(shared)",
        "shared[0] = {}",
        "series.sum()",
    ),
    "--hdf5": (
        "import h5py\nshared = h5py.File('scratch', 'w', driver='core', backing_store=False)\n"
        "dataset = shared.create_dataset('limit', (1,), 'f8')",
        "shared['limit'][0] = {}",
        "dataset[0]",
    ),
    # pint is outside the core, so its cheap users would be replayed.
    "--pint": (
        "import time, pint\nshared = pint.UnitRegistry()\ndepth = 3000 * shared.meter",
        "shared.define('layer = {} * meter')" + SLEEP,
        "time.sleep(1.5) or depth.to('layer').magnitude",
    ),
}


def create_run(value, factor):
    first_cell, edit, expression = CONTROL_CASE if IS_CONTROL else select_case(CASES)
    return Run([first_cell, edit.format(value), f"print(({expression}) * {factor})"])


if __name__ == "__main__":
    compare_with_reference(create_run(30, 1), create_run(32, 1), create_run(32, 2))
