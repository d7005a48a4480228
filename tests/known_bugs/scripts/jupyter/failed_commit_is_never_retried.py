"""A kernel never repeats a commit that failed during an outage, so the notebook's name keeps the old values.

Trigger: the user edits and runs a cell, which is saved. The store is killed within the next 0.2 s, and stays down
for 130 s. It returns, and the kernel later shuts down normally, with no message. `load_checkpoint` gives
the value from before the edit. In the control the outage lasts 10 s.
Cause: notebook/jupyter/kernel_checkpoints.py. `_start_commit` clears `_postponed_commit` before the outcome is known.
Neither `_commit_after_saves` nor `close` starts a failed commit again, and `close` suppresses its error.
"""

import os
import signal
import time

from harness import IS_CONTROL, run_scenario, wait_until


def get_results(site):
    site.write_notebook(["threshold = 1"])
    kernel = site.start_kernel()
    kernel.execute_cells(["threshold = 1"])
    wait_until(lambda: site.evaluate_in_checkpoint("checkpoint['threshold']") == "1")
    store_id = int((site.root / "home/cluster/run/store-0.pid").read_text().split()[0])
    site.write_notebook(["threshold = 2"])
    time.sleep(3)
    kernel.execute_cells(["threshold = 2"])
    os.kill(store_id, signal.SIGKILL)
    time.sleep(10 if IS_CONTROL else 130)
    site.run_command("recell", "list").check_returncode()  # Starts the embedded store again.
    time.sleep(15)
    kernel.stop_kernel()
    return "2", site.evaluate_in_checkpoint("checkpoint['threshold']")


run_scenario(get_results)
