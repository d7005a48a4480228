"""A cell that starts a thread while it holds a file lock hangs in a restarted kernel.

Promise: the kernel behaves as ipykernel does (docs/jupyter.md), and an edit runs no unaffected cell (BRIEF-2).
Trigger: an earlier cheap cell took the same lock, released it and left a SQLite connection. The edited cell does not
use that connection. The control calls the function without a thread.
Cause: `Thread.start` calls `Replayer.rebuild_cheap_objects`, which replays the earlier cell in the middle of the
running one, so the replay waits for a lock that its own thread holds.
"""

import queue

from harness import IS_CONTROL, SetupError, run_scenario

LOCK = "with open('stations.txt') as file:\n    fcntl.flock(file, fcntl.LOCK_EX)\n"
CALL = "thread.run()" if IS_CONTROL else "thread.start(); thread.join()"
SOURCES = [
    "import fcntl, sqlite3, threading",
    LOCK + "    stations = file.read().split()\nconnection = sqlite3.connect(':memory:')",
    LOCK + f"    thread = threading.Thread(target=file.read)\n    {CALL}\nprint('finished')",
]


def get_results(site):
    site.write_file("stations.txt", "bern oslo\n")
    expected = site.start_kernel("python3").execute_cells(SOURCES).output
    site.write_notebook(SOURCES[:2])
    if site.run_notebook()[1] != ["executed"] * 2:
        raise SetupError("the first run failed")
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES[:2])
    try:
        return expected, kernel.receive_reply(kernel.send_cell(SOURCES[2], "cell-3"), timeout=30).output
    except queue.Empty:
        return expected, "no reply within 30 s"


run_scenario(get_results)
