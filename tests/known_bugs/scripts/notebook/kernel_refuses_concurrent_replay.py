"""The Jupyter kernel raises ReplayError where a replay would damage concurrent code, and ipykernel works.

Trigger: a pool thread reads a restored generator by a computed name (--lookup), a running thread uses a variable that
the generator's cell read with another value (--read) or has another environment than that cell read (--settings), or
that cell keeps the event loop (--loop).
Cause: a replay shares the namespace and the environment with all threads, and cannot enter the kernel's running loop.
--control has a list in place of the generator.
"""

import sys

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

CELLS = [
    "import asyncio, os, threading, time\nfrom concurrent.futures import ThreadPoolExecutor\nscale = 1",
    "offset = scale\nitems_1 = " + ("[1]" if IS_CONTROL else "(value for value in [1])"),
    "scale = 300",
]
if "--loop" in sys.argv:
    CELLS[1] += "\nawait asyncio.sleep(0)\nloop = asyncio.get_running_loop()"
if "--settings" in sys.argv:
    CELLS[1] += "\nunit = os.getenv('SCALE')"
CASES = {
    "--lookup": ["print(ThreadPoolExecutor(1).submit(lambda: list(globals()[f'items_{1}'])).result())"],
    "--read": [
        "threading.Thread(target=lambda: time.sleep(scale), daemon=True).start()",
        "print(list(items_1))",
    ],
    "--settings": [
        "os.environ['SCALE'] = '2'\nthreading.Thread(target=lambda: time.sleep(300), daemon=True).start()",
        "print(list(items_1))",
    ],
    "--loop": ["print(list(items_1))"],
}
compare_with_reference(Run(CELLS, interface="kernel"), Run([*CELLS, *select_case(CASES)], interface="kernel"))
