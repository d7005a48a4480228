"""A cell that skips unreadable files saves its partial result after "Too many open files".

Under `ulimit -n 256`, `open` fails with EMFILE for a part of the 400 files. After the limit is raised, the cell is
restored with that partial result.

Cause: tracing/seccomp/handler.py `_open_file` records a read before the kernel runs the call, and never sees its
result.
Control: the first run has a limit of 1,024.
"""

import json
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import nbformat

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
FIRST_COMMANDS = {
    "descriptor limit": f"ulimit -n {1024 if '--control' in sys.argv else 256}; recell run -q analysis.ipynb",
}


def run_case(project: Path, environment: dict[str, str], first_command: str) -> int:
    import numpy as np

    (project / "data").mkdir(parents=True)
    for index in range(FILE_COUNT):
        np.savez(project / "data" / f"{index}.npz", value=[index])
    cells = list(map(nbformat.v4.new_code_cell, [LOAD_FIELDS, "print(field_count)"]))
    (project / "analysis.ipynb").write_text(json.dumps(nbformat.v4.new_notebook(cells=cells)))
    options = {"cwd": project, "env": environment, "stdin": subprocess.DEVNULL, "timeout": 120}
    subprocess.run(["bash", "-c", first_command], **options)
    return int(subprocess.check_output(["recell", "run", "analysis.ipynb"], **options).split()[-1])


actual = {}
for name, command in FIRST_COMMANDS.items():
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        environment = {key: value for key, value in os.environ.items() if not key.startswith("RECELL_")}
        environment |= {"RECELL_HOME": f"{directory}/home", "IPYTHONDIR": f"{directory}/ipython"}
        try:
            actual[name] = run_case(Path(directory, "project"), environment, command)
        except Exception:
            traceback.print_exc()
            sys.exit(2)
        finally:
            subprocess.run(["recell", "cluster", "down"], env=environment, capture_output=True, timeout=90)
expected = dict.fromkeys(FIRST_COMMANDS, FILE_COUNT)
print("expected:", expected)
print("actual:", actual)
sys.exit(0 if actual == expected else 1)
