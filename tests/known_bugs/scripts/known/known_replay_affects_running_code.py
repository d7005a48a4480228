"""A replay, or its refusal, changes the outcome of code that is running. The control's edit needs no replay.

--native-cleanup: a cell moves a 20 MB input, and native code deletes it in a `finally` block. No copy remains.
  Cause: the refusal is an exception that skips the copy, and only the removals of Python code are intercepted.
--temporary-directory-change: a thread sees the working directory that the replayed cell enters and leaves again.
  Cause: the process has one working directory, and a record has only the final one.
"""

from harness import IS_CONTROL, Run, compare_with_reference, select_case

READER = "pass" if IS_CONTROL else "list(globals()['ite' + 'MS'.lower()])"
CONSUMER = "pass" if IS_CONTROL else "total = sum(items)"
UNREPEATABLE_CELL = "import ctypes, os, shutil\nsample = os.urandom(8)\nitems = (item for item in sample)"
CLEANUP_CELL = f"""
os.rename("input.bin", "moved.bin")
try:
    {READER}
    shutil.copy("moved.bin", "output.bin")
finally:
    ctypes.CDLL(None).unlink(b"moved.bin")
"""
ENVIRONMENT_CELLS = [
    "import contextlib, os, threading, time",
    "items = (item for item in range(8))\nwith contextlib.chdir('/'): time.sleep(3)",
]
THREAD_CELL = """
def read_scale(state):
    while not state["is_stopped"] and state["scale"] == "2":
        state["scale"] = "1" if os.getcwd() == "/" else "2"
        time.sleep(0.01)

state = {"is_stopped": False, "scale": "2"}
reader = threading.Thread(target=read_scale, args=(state,), name="reader", daemon=True)
reader.start()
"""
JOIN_CELL = "state['is_stopped'] = True\nreader.join()\nprint(state['scale'])"
CASES = {
    "--native-cleanup": [
        "truncate -s 20M input.bin",
        Run([UNREPEATABLE_CELL]),
        Run([UNREPEATABLE_CELL, CLEANUP_CELL]),
        Run(["import glob\nprint(glob.glob('*.bin'))"], interface="script"),
    ],
    "--temporary-directory-change": [
        Run(ENVIRONMENT_CELLS),
        Run([*ENVIRONMENT_CELLS, THREAD_CELL, CONSUMER, JOIN_CELL]),
    ],
}
compare_with_reference(*select_case(CASES))
