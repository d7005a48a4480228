"""The Jupyter kernel raises ReplayError if TMPDIR differs from that of the saved run, as it does in each SLURM job.

Trigger: a cell has `with TemporaryDirectory() as scratch` and leaves an SQLite connection. A new cell uses the
connection.
Cause: `scratch` has another value in the replay (notebook/replay/temporary_names.py repeats only the base name), so
  notebook/replay/replayer.py refuses it.
--control keeps TMPDIR.
"""

from harness import IS_CONTROL, Run, compare_with_reference

CELL = """
with tempfile.TemporaryDirectory() as scratch:
    connection = sqlite3.connect(":memory:")
"""
CELLS = ["import os, sqlite3, tempfile", CELL]
compare_with_reference(
    Run(CELLS, interface="kernel"),
    Run(
        [*CELLS, "print(connection.execute('select 1').fetchone())"],
        {} if IS_CONTROL else {"TMPDIR": "{root}/archive"},
        interface="kernel",
    ),
)
