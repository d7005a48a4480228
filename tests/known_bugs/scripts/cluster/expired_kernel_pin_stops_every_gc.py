"""Every `gc`, also the scheduled one, fails once a killed kernel's pin expires together with 127 other records.

Symptom: `recell gc` exits with "coordinator transaction exceeds 128 operations" and collects nothing, each time. Scheduled cycles
  only log a warning, so the disks fill. No command removes a kernel's pin or an audit event.
Trigger: an ordinary fault. An idle Jupyter kernel was killed 14 days ago. Since the last cycle, 127 clients were killed too, as
  when a job array is cancelled. With --audit, no client is killed, but the audit log has 200 events beyond its 10,000, as it
  has on an old cluster after a nightly `prune` or `export` of many notebooks. That surplus only grows, so the failure is permanent.
  The store nodes' clock is advanced only to let the 14 days pass.
Cause (verified: the script passes with batches of 127): cluster/gc/roots.py, `remove_expired_records`, deletes
  MAX_OPERATIONS keys in one transaction. If one of them is a pin, server/coordinator_guard.py adds its marker key as the 129th write.
--control advances the clock by only 13 days.
"""

# cases: default --audit

import sys
import time

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, require_condition
from tests.support.scenarios.store_disks import DAY, ShiftedClock
from tests.support.scenarios.workspace import run_in

CELLS = ["threshold = 1"]
KILL_CLIENTS = """
import os, signal, recell
recell.put
for index in range(127):
    if not os.fork():
        recell.put(index)
        os.kill(os.getpid(), signal.SIGKILL)
    os.wait()
"""
# The command runs in one process only to spare its start-up. Each export adds two events.
REPEAT_EXPORTS = """
import runpy, shutil, sys
path = sys.argv[1]
for _ in range(1275):
    sys.argv = ["recell", "export", "analysis", path]
    try:
        runpy.run_module("recell", run_name="__main__")
    except SystemExit as exit:
        assert not exit.code
    shutil.rmtree(path)
"""


def check_collection(site):
    clock = ShiftedClock(site.root)
    options = ["--dir", site.cluster_directory, "--stores", 1, "--workers", 0]
    site.require_command("cluster", "up", *options, **clock.variables)
    site.environment["RECELL_CLUSTER"] = str(site.cluster_directory / "cluster.toml")
    site.write_notebook(CELLS)
    kernel = site.start_kernel()
    kernel.execute_cells(CELLS)
    if "--audit" in sys.argv:
        time.sleep(40)  # The kernel pins its checkpoint after 30 idle seconds.
        processes = [
            site.start_logged_process("exports", sys.executable, "-c", REPEAT_EXPORTS, f"bundle-{index}")
            for index in range(4)
        ]
        require_condition(
            not any(process.wait(800) for process in processes), site.read_log("exports")[-2000:]
        )
    else:
        site.require_process(sys.executable, "-c", KILL_CLIENTS)
        time.sleep(80)  # A session expires after about 65 s.
    kernel.stop_kernel(is_killed=True)
    clock.set_offset((13 if IS_CONTROL else 15) * DAY)
    results = [
        site.run_command("gc", *options) for options in ([], ["--mode", "full"], ["--keep-unused", "0s"])
    ]
    return [0] * 3, [result.returncode and result.get_summary() for result in results]


run_in(JupyterSite, check_collection)
