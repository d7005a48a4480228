"""After a restored import cell has succeeded, interrupting a later cell can break numpy or pandas until a restart.

Trigger: restart, run the import cell (restored), run a cell that uses pandas, interrupt it in its first moments, and
run it again. It fails for good with ImportError or AttributeError, or the kernel dies of SIGSEGV in `read_csv`.
Cause: notebook/libraries/deferred_imports.py, `DeferredImports.complete_imports`, performs the postponed import in the
later cell, and does not postpone SIGINT.
"""

import queue
import time

from harness import IS_CONTROL, run_scenario


def get_results(site):
    site.write_file("tas.csv", "tas\n14\n15\n")
    outcomes = []
    for attempt in range(12):
        kernel = site.start_kernel()
        kernel.execute_cells(["import time, pandas as pd"])
        source = f"attempt = {attempt}\ntime.sleep(1)\nprint(pd.read_csv('tas.csv').tas.sum())"
        request_id = kernel.send_cell(source, "cell-2")
        if attempt and not IS_CONTROL:
            time.sleep(0.025 * attempt)
            kernel.send_interrupt()
        try:
            kernel.wait_until_idle(request_id, 20)
            reply = kernel.receive_reply(kernel.send_cell(source, "cell-2"), 20)
            outcomes.append(reply.output or reply.error[:60])
        except queue.Empty:
            outcomes.append(f"kernel exit status {kernel.manager.provisioner.process.poll()}")
        kernel.stop_kernel(is_killed=attempt > 0)
    return ["29"], sorted(set(outcomes))


run_scenario(get_results)
