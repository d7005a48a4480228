"""An expensive cell executes again after an edit of the cell below it.

--seed: it copies a seed from a file to the environment. The control's seed is a literal.
  Cause: four or more digits from a text input may be a PIN, so they are not saved.
--hard-link: its task hard-links an input outside TMPDIR. The control copies it.
  Cause: that link ends staging, which makes the task volatile.
"""

from tests.support.scenarios.reference import SLEEP, check_cell_is_restored
from tests.support.scenarios.script import IS_CONTROL, select_case

CASES = {
    "--seed": "os.environ['SEED'] = " + ("'4711'" if IS_CONTROL else "pathlib.Path('seed.txt').read_text()"),
    "--hard-link": "@recell.task\ndef link_input():\n"
    f"    {'shutil.copy' if IS_CONTROL else 'os.link'}('seed.txt', 'link.txt')\n    os.remove('link.txt')\n"
    "link_input.submit().result()",
}
CELLS = ["import os, pathlib, recell, shutil, time", select_case(CASES) + SLEEP, "print(30)"]
check_cell_is_restored(CELLS, "print(32)", 2, "printf 4711 > seed.txt")
