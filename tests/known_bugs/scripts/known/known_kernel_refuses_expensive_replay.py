"""The Jupyter kernel raises ReplayError for an expensive cell, where ipykernel works.

Trigger: a restored cell of over 1 s wrote a file and left a generator. A new cell needs the generator while a thread
is busy (--thread), or by a computed name inside `mock.patch` (--mock).
Cause: a kernel replays only cheap cells before a thread starts or a mock is installed.
--control makes the cell cheap.
"""

from harness import IS_CONTROL, SLEEP, Run, compare_with_reference, select_case

CELLS = [
    "import math, pathlib, threading, time\nfrom unittest import mock",
    "pathlib.Path('note.txt').write_text('a')\nroots_1 = (value for value in [math.sqrt(4)])"
    + ("" if IS_CONTROL else SLEEP),
]
CASES = {
    "--thread": [
        "def poll():\n    for _ in range(3000):\n        time.sleep(0.01)\n"
        "threading.Thread(target=poll, daemon=True).start()",
        "print(list(roots_1))",
    ],
    "--mock": ["with mock.patch('math.sqrt', abs): print(list(globals()[f'roots_{1}']))"],
}
compare_with_reference(Run(CELLS, interface="kernel"), Run([*CELLS, *select_case(CASES)], interface="kernel"))
