"""A cell that catches recell's own ClusterUnavailableError is saved, so an outage changes the answer for good.

Trigger: a cell has `try: table.query("... @years") except Exception`, where `years` is a restored variable that
loads at that moment. The store is down for over 120 s. The fallback value is saved, and every later run restores it.
Cause: notebook/variables/access_tracker.py, `AccessTracker._load_variables`, raises a store error into the cell's code
without making the cell volatile. `Executor.capture_cell` does so only for a ReplayError.
"""

import time

from harness import IS_CONTROL, run_scenario, wait_until

SOURCES = [
    "import time, pandas as pd\nyears = list(range(5000))\ntable = pd.DataFrame({'year': [2001, 9000]})",
    """open('started', 'w').close()
time.sleep(8)
try:
    row_count = len(table.query('year in @years'))
except Exception:
    row_count = 0""",
    "print(row_count, 'rows')",
]


def get_results(site):
    site.write_notebook(SOURCES[:1])
    site.run_notebook()
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES[:1])
    request_id = kernel.send_cell(SOURCES[1], "cell-2")
    wait_until((site.directory / "started").exists)
    if not IS_CONTROL:
        site.run_command("recell", "cluster", "down").check_returncode()
        time.sleep(140)
        site.run_command("recell", "list").check_returncode()  # Starts the embedded cluster again.
    print(kernel.receive_reply(request_id).status_line)
    kernel.stop_kernel()
    return "1 rows", site.run_notebook()[0]


run_scenario(get_results)
