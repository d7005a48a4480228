"""The Jupyter kernel raises ReplayError after a function has truncated a file, which stays empty.

Trigger: a branch in a function of the running cell reads the generator of an expensive cell that had read the file.
Cause: only cheap cells are replayed in advance for code that may never execute (`predict_nested_reads`).
With --native, compiled code truncates the file, which `InputGuard` does not see. Without it, the script passes.
--control has no branch.
"""

# cases: --native

import sys

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

CELLS = [
    "import ctypes, pathlib, time",
    "time.sleep(1.5)\nitems = (text for text in [pathlib.Path('names.txt').read_text()])",
]
FILE = "ctypes.CDLL(None).creat(path.encode(), 0o644)" if "--native" in sys.argv else "path"
EXPORT = f"""def export_names(path):
    {"" if IS_CONTROL else "if path: "}open({FILE}, 'w').write(next(items).upper())
export_names('names.txt')
print(pathlib.Path('names.txt').read_text())"""
compare_with_reference(
    "echo bern > names.txt", Run(CELLS, interface="kernel"), Run([*CELLS, EXPORT], interface="kernel")
)
