"""The choice of the newest file is stale if the user's own script makes it in a subprocess.

Trigger: `!python scripts/latest.py` picks a file by `os.path.getmtime`. The older file is then written again with
the same   content.
Cause: a subprocess's use of times counts only for tracing/environment/programs.py `_TIME_COMMAND`.
--control has the same code in the cell.
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

SOURCE = "import glob, os; print(int(open(max(glob.glob('runs/*'), key=os.path.getmtime)).read()))"
RUN = Run([SOURCE if IS_CONTROL else "!python scripts/latest.py"])
compare_with_reference(
    f'mkdir runs scripts; echo "{SOURCE}" > scripts/latest.py',
    "echo 1 > runs/a; echo 2 > runs/b; touch -d 2020-01-01 runs/a; touch -d 2021-01-01 runs/b",
    RUN,
    "echo 1 > runs/a",
    RUN,
)
