"""A cell that skips unreadable files saves its partial result after "Too many open files".

Under `ulimit -n 256`, `open` fails with EMFILE for a part of the 400 files. After the limit is raised, the cell is
restored with that partial result.

Cause: tracing/seccomp/handler.py `_open_file` records a read before the kernel runs the call, and never sees its
result.
Control: the first run has a limit of 1,024.
"""

import numpy as np

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

FILE_COUNT = 400
LOAD_FIELDS = """import glob
import numpy as np
fields = []
for path in sorted(glob.glob("data/*.npz")):
    try:
        fields.append(np.load(path))
    except OSError:
        pass
field_count = len(fields)
del fields
"""


def check_rerun(workspace):
    (workspace.directory / "data").mkdir()
    for index in range(FILE_COUNT):
        np.savez(workspace.directory / "data" / f"{index}.npz", value=[index])
    workspace.write_notebook("analysis.ipynb", [LOAD_FIELDS, "print(field_count)"])
    workspace.run_process(
        "bash", "-c", f"ulimit -n {1024 if IS_CONTROL else 256}; recell run -q analysis.ipynb"
    )
    return FILE_COUNT, int(workspace.get_output("recell", "run", "analysis.ipynb").split()[-1])


run_in(TaskWorkspace, check_rerun)
