"""The Jupyter kernel raises ReplayError beside a program or a pool of the running cell, where ipykernel works.

Trigger: a restored cell wrote a file and left a generator. A new cell starts a program (--program) or a call in a pool
(--pool), and then reads the generator by a computed name.
Cause: the running cell must observe that work, and the tracer has one observation at a time (notebook/replay/files.py).
--control starts neither.
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

CELLS = [
    "import pathlib, subprocess, threading\nfrom concurrent.futures import ThreadPoolExecutor",
    "pathlib.Path('note.txt').write_text('a')\nitems_1 = (value for value in [1])",
]
READER = "print(list(globals()[f'items_{1}']))"
CASES = {
    "--program": [f"with subprocess.Popen(['cat'], stdin=subprocess.PIPE): {READER}"],
    "--pool": [
        "barrier = threading.Barrier(2)\nwith ThreadPoolExecutor(1) as pool:\n"
        "    pool.submit(lambda: (barrier.wait(), barrier.wait())); barrier.wait()\n"
        f"    try: {READER}\n    finally: barrier.wait()"
    ],
}
NEW_CELLS = [READER] if IS_CONTROL else select_case(CASES)
compare_with_reference(Run(CELLS, interface="kernel"), Run([*CELLS, *NEW_CELLS], interface="kernel"))
