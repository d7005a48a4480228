"""A replay, or its refusal, changes the outcome of code that is running. The control's edit needs no replay.

--native-cleanup: a cell moves a 20 MB input, and native code deletes it in a `finally` block. No copy remains.
  Cause: the refusal is an exception that skips the copy, and only the removals of Python code are intercepted.
"""

# cases: --native-cleanup

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

READER = "pass" if IS_CONTROL else "list(globals()['ite' + 'MS'.lower()])"
UNREPEATABLE_CELL = "import ctypes, os, shutil\nsample = os.urandom(8)\nitems = (item for item in sample)"
CLEANUP_CELL = f"""
os.rename("input.bin", "moved.bin")
try:
    {READER}
    shutil.copy("moved.bin", "output.bin")
finally:
    ctypes.CDLL(None).unlink(b"moved.bin")
"""
CASES = {
    "--native-cleanup": [
        "truncate -s 20M input.bin",
        Run([UNREPEATABLE_CELL]),
        Run([UNREPEATABLE_CELL, CLEANUP_CELL]),
        Run(["import glob\nprint(glob.glob('*.bin'))"], interface="script"),
    ],
}
compare_with_reference(*select_case(CASES))
