"""A cell that reads through an earlier cell's read-only handle is restored although the file has changed in between.

Cell 3 opens a file, cell 4 updates it, and cell 5 reads through the handle. An edit of cell 4's value leaves cell 5
with the old one. This holds for a netCDF4 dataset, a memory map, and an SQLite database that a program updates.

Cause: the file is an input only of the cell that opened it (tracing/seccomp/handler.py `_open_file`). The reader
depends on the variable's saved digest or lineage (notebook/variables/cell_variables.py), which the update leaves as is.
Control: the reading cell opens the file again.
"""

import sys

from tests.support.scenarios.reference import Run, check_scenarios

SETUP = f"""{sys.executable} - <<'END'
import netCDF4, numpy, sqlite3
numpy.save("template.npy", numpy.zeros(3))
sqlite3.connect("template.db").execute("create table settings as select 0 threshold")
with netCDF4.Dataset("template.nc", "w", format="NETCDF3_CLASSIC") as dataset:
    dataset.createDimension("x", 1_000_000)
    dataset.createVariable("field", "f4", "x")[:] = 0
END
cat > update.py <<'END'
import sqlite3, sys
sqlite3.connect("work.db").executescript("update settings set threshold = " + sys.argv[1])
END"""


def build_steps(suffix: str, open_reader: str, write_value: str, read_value: str) -> list[str | Run]:
    cells = [
        "import netCDF4, numpy, shutil, sqlite3",
        f"shutil.copy('template{suffix}', 'work{suffix}');",
        f"reader = {open_reader}",
        f"{write_value}\ndel writer",
        (f"reader = {open_reader}\n" if "--control" in sys.argv else "") + f"print({read_value})",
    ]
    return [SETUP, *(Run([cell.replace("VALUE", value) for cell in cells]) for value in ("30", "35"))]


check_scenarios(
    {
        "sqlite3": build_steps(
            ".db",
            "sqlite3.connect('file:work.db?mode=ro', uri=True)",
            "writer = !python -P update.py VALUE",
            "reader.execute('select * from settings').fetchall()",
        ),
        "netCDF4": build_steps(
            ".nc",
            "netCDF4.Dataset('work.nc')",
            "with netCDF4.Dataset('work.nc', 'r+') as writer:\n    writer['field'][:] = VALUE",
            "reader['field'][-1]",
        ),
        "memory map": build_steps(
            ".npy",
            "numpy.load('work.npy', mmap_mode='r')",
            "writer = numpy.load('work.npy', mmap_mode='r+')\nwriter[0] = VALUE\nwriter.flush()",
            "reader.max()",
        ),
    }
)
