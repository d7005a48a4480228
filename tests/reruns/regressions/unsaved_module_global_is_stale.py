"""The users of a local module were restored after its input changed, if it kept that in an unserializable global.

The global is a SQLite connection (--database), or an object with a lock and the content of a file (--lock) or of
an environment variable (--environment). --control connects in each call, or leaves the lock out.
"""

# cases: --database --lock --environment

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
