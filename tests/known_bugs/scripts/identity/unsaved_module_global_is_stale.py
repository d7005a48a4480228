"""Cells that use a local module are restored after its input changed, if it keeps that in an unserializable global.

Symptom: the import cell executes and names the changed input, but the later cell that calls the module is
restored with the old result. The exit status is 0, and there is no notice.

Triggers: at import, `stations.py` binds
--database     `connection = sqlite3.connect(...)`, and the database is then updated;
--lock         an object with a `threading.Lock` and the content of a file, which is then edited;
--environment  such an object with the value of an environment variable, which then changes.
--control connects in each call, or leaves the lock out.

Cause (read from the code): `ModuleState._record_module` (notebook/libraries/module_state.py) leaves a global that
cannot be serialized out of `import_digests`, and a function that names it counts by the module's source
(`_reduce_to_source` in fingerprint/scopes.py). Nothing ties the module's users to what its import read.
"""

import sqlite3

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

CONNECT = 'sqlite3.connect("stations.db")'
DATABASE_SOURCE = f"""
    import sqlite3

    connection = {None if IS_CONTROL else CONNECT}

    def get_elevation():
        return {CONNECT if IS_CONTROL else "connection"}.execute("select elevation from stations").fetchone()[0]
"""
CATALOG_SOURCE = """
    import os, pathlib, threading

    class Catalog:
        def __init__(self):
            self.lock = {lock}
            self.elevation = int({expression})

    catalog = Catalog()

    def get_elevation():
        return catalog.elevation
"""
LOCK = "None" if IS_CONTROL else "threading.Lock()"
SOURCE = select_case(
    {
        "--database": DATABASE_SOURCE,
        "--lock": CATALOG_SOURCE.format(lock=LOCK, expression='pathlib.Path("elevation.txt").read_text()'),
        "--environment": CATALOG_SOURCE.format(lock=LOCK, expression='os.environ["ELEVATION"]'),
    }
)
CELLS = ["import stations", "print(stations.get_elevation())"]


def set_elevation(elevation):
    def write_inputs(site):
        site.write_file("elevation.txt", str(elevation))
        site.environment["ELEVATION"] = str(elevation)
        connection = sqlite3.connect(site.directory / "stations.db")
        connection.executescript(
            f"drop table if exists stations; create table stations as select {elevation} as elevation"
        )
        connection.close()

    return write_inputs


compare_with_reference(
    lambda site: site.write_file("stations.py", SOURCE),
    set_elevation(98),
    Run(CELLS),
    set_elevation(112),
    Run(CELLS),
)
