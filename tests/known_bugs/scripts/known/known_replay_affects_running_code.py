"""A replay, or its refusal, changes the outcome of code that is running. The control's edit needs no replay.

--cleanup: a cell moves a 20 MB input, and deletes it in a `finally` block after copying it. No copy remains.
  Cause: the refusal is an exception that skips the copy, and only removals of temporary directories are suppressed.
--environment: a thread sees the environment variable of the replayed cell, which a later cell had changed.
  Cause: a replay sets the environment of the whole process.
"""

from harness import IS_CONTROL, Run, compare_with_reference, select_case

READER = "pass" if IS_CONTROL else "list(globals()['ite' + 'MS'.lower()])"
CONSUMER = "pass" if IS_CONTROL else "total = sum(items)"
UNREPEATABLE_CELL = "import os, shutil\nsample = os.urandom(8)\nitems = (item for item in sample)"
CLEANUP_CELL = f"""
os.rename("input.bin", "moved.bin")
try:
    {READER}
    shutil.copy("moved.bin", "output.bin")
finally:
    os.remove("moved.bin")
"""
ENVIRONMENT_CELLS = [
    "import os, threading, time",
    "os.environ['SCALE'] = '1'\nitems = (item for item in range(8))\ntime.sleep(3)",
    "os.environ['SCALE'] = '2'",
]
THREAD_CELL = """
def read_scale(state):
    while not state["is_stopped"] and state["scale"] == "2":
        state["scale"] = os.environ.get("SCALE")
        time.sleep(0.01)

state = {"is_stopped": False, "scale": "2"}
reader = threading.Thread(target=read_scale, args=(state,), name="reader", daemon=True)
reader.start()
"""
JOIN_CELL = "state['is_stopped'] = True\nreader.join()\nprint(state['scale'])"
CASES = {
    "--cleanup": [
        "truncate -s 20M input.bin",
        Run([UNREPEATABLE_CELL]),
        Run([UNREPEATABLE_CELL, CLEANUP_CELL]),
        Run(["import glob\nprint(glob.glob('*.bin'))"], interface="script"),
    ],
    "--environment": [Run(ENVIRONMENT_CELLS), Run([*ENVIRONMENT_CELLS, THREAD_CELL, CONSUMER, JOIN_CELL])],
}
compare_with_reference(*select_case(CASES))
