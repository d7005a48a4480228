"""One interrupt while a restored variable loads deletes it from the kernel and from the committed checkpoint.

Trigger: after a restart, interrupt `len(records)` while the kernel loads `records`, and run the cell again.
Cause: notebook/variables/live_variables.py, `LiveVariables.install_values`, marks the group as loaded, serializes it to
find its indexes, and only then updates the namespace. After an interrupt in between, the next `capture_idle_changes`
records the missing name as a deletion, and the kernel commits that step.
"""

import time

from harness import IS_CONTROL, run_scenario

SOURCES = ["import pandas as pd\nrecords = [{'time': pd.Timestamp(i), 'tas': [i]} for i in range(100_000)]"]


def start_restored_kernel(site, attempt):
    kernel = site.start_kernel()
    kernel.execute_cells([*SOURCES, f"pd.Series([{attempt}]);"])  # The second cell completes the import of pandas.
    return kernel


def get_results(site):
    site.write_notebook(SOURCES)
    start_restored_kernel(site, -2).stop_kernel()
    kernel = start_restored_kernel(site, -1)
    start_time = time.monotonic()
    kernel.execute_cell("len(records)", "query")
    duration = time.monotonic() - start_time
    kernel.stop_kernel()
    expected = {"kernel": "100000", "in checkpoint": "True"}
    for attempt, fraction in enumerate((0.3, 0.4, 0.2, 0.5, 0.1)):
        kernel, query = start_restored_kernel(site, attempt), f"attempt = {attempt}\nlen(records)"
        request_id = kernel.send_cell(query, "query")
        if not IS_CONTROL:
            time.sleep(duration * fraction)
            kernel.send_interrupt()
        kernel.wait_until_idle(request_id)
        reply = kernel.execute_cell(query, "query")
        kernel.stop_kernel()
        actual = {"kernel": reply.output or reply.error}
        actual["in checkpoint"] = site.evaluate_in_checkpoint("'records' in checkpoint")
        if actual != expected:
            break
    return expected, actual


run_scenario(get_results)
