"""The Jupyter kernel raises ReplayError while a thread of the notebook is busy, where ipykernel works.

Trigger: a restored cell wrote a file and left a connection. One new cell starts a thread, and the next uses the
connection.
Cause: notebook/replay/files.py `isolate_files` stages the writes of the whole process.
--control starts no thread.
"""

from harness import IS_CONTROL, Run, compare_with_reference

CELLS = [
    "import pathlib, sqlite3, threading, time",
    "pathlib.Path('note.txt').write_text('connected')\nconnection = sqlite3.connect(':memory:')",
]
THREAD = "pass" if IS_CONTROL else "threading.Thread(target=lambda: time.sleep(60), daemon=True).start()"
compare_with_reference(
    Run(CELLS, interface="kernel"),
    Run([*CELLS, THREAD, "print(connection.execute('select 1').fetchone())"], interface="kernel"),
)
