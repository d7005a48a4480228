"""A cell that read its own output through a symbolic link is restored after the link gets another target.

Symptom: a cell writes `run1/summary.txt`, and reads `reference/summary.txt` while `reference` links to `run1`.
After `ln -sfn run2 reference`, the cell is restored and still prints the content of `run1`. The exit status is
0, with no notice. --task does the same in a task.

Trigger: the link exists before the work, and leads to a path that the same work has written or removed.
--control writes to `run3`, so the read is of no output.

Cause (read from the code): `OutputSet.is_determined` (tracing/outputs/output_set.py) compares physical paths, so
the read counts as one of the work's own output and leaves no observation. Nothing records the link through which
the two spellings agreed.
"""

import sys

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

CELLS = [
    f"""
    import recell
    from pathlib import Path

    def compare_with_baseline():
        Path("{"run3" if IS_CONTROL else "run1"}/summary.txt").write_text("1.5")
        return 1.5 - float(Path("reference/summary.txt").read_text())
    """,
    "print(recell.task(compare_with_baseline).submit().result())"
    if "--task" in sys.argv
    else "print(compare_with_baseline())",
]

compare_with_reference(
    "mkdir run1 run2 run3; echo 1.5 > run1/summary.txt; echo 1.0 > run2/summary.txt; ln -s run1 reference",
    Run(CELLS),
    "ln -sfn run2 reference",
    Run(CELLS),
)
