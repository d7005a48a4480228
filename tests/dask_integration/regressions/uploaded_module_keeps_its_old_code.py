"""After a second `client.upload_file` of an edited module, tasks kept running its first version.

The first submission imported the module in the kernel, and tasks carry the loaded version.
--control gives the second version another file name.
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

FIRST_CELL = """
from pathlib import Path
from distributed import Client
client = Client(n_workers=1, threads_per_worker=1, dashboard_address=None)
"""
UPLOAD_CELL = """
Path("{name}.py").write_text("THRESHOLD = {threshold}")
client.upload_file("{name}.py")

def get_threshold():
    import {name}
    return {name}.THRESHOLD

print(client.submit(get_threshold, pure=False).result())
"""
CELLS = [
    FIRST_CELL,
    UPLOAD_CELL.format(name="helper", threshold=30),
    UPLOAD_CELL.format(name="other_helper" if IS_CONTROL else "helper", threshold=303),
    "client.close()",
]

compare_with_reference(Run(CELLS), refusal_pattern="upload_file")
