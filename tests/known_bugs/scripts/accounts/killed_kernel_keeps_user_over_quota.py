"""After a Jupyter kernel was killed, deleting its notebook does not bring the user under the quota for 14 days.

Symptom: Alice has deleted every notebook, and `recell list` is empty. `recell usage` still charges her for the deleted
  one, and each new task call raises QuotaExceededError, whose advice is to run `recell delete` and `recell usage`.
  No command removes the cause, and `gc --keep-unused 0s` does not.
Trigger: an ordinary fault. A kernel that has been idle for 30 s is killed, as by the end of a batch job, the OOM killer or a
  reboot. With --running, the kernel is only left open in another tab.
Cause (read from the code): cluster/gc/usage.py, `measure_usage`, groups `Roots.runs`, to which cluster/gc/roots.py adds the
  run of every pin. A killed kernel never removes its pin, which expires after KERNEL_PIN_LIFETIME.
--control shuts the kernel down in the regular way.
"""

# cases: default --running

import sys
import time

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.store_disks import issue_credential, set_exceeded_quota
from tests.support.scenarios.workspace import run_in

CELLS = ["import os\nfield = os.urandom(3_000_000)"]
CALL_TASK = """
import recell
@recell.task
def double_number(number):
    return 2 * number
print(double_number.submit(21).result())
"""


def check_quota(site):
    site.start_cluster(2, 1)
    alice = issue_credential(site, "alice")
    site.write_notebook(CELLS)
    kernel = site.start_kernel(**alice)
    kernel.execute_cells(CELLS)
    time.sleep(40)  # The kernel pins its checkpoint after 30 idle seconds.
    if IS_CONTROL or "--running" not in sys.argv:
        kernel.stop_kernel(is_killed=not IS_CONTROL)
    set_exceeded_quota(site, "alice", "1M")
    site.require_command("delete", "alice/analysis", **alice)
    require_equal(site.list_notebooks(), [], "the list of notebooks")
    site.require_command("gc", "--keep-unused", "0s")
    site.require_command("usage", **alice)
    time.sleep(6)  # Store nodes poll the measurement every 2 s.
    return "42", site.run_python("-c", CALL_TASK, **alice).get_summary()


run_in(JupyterSite, check_quota)
