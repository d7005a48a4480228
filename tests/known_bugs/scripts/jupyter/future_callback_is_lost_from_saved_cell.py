"""A cell that returns before its futures is saved without what their callbacks do, which `recell run` would include.

Trigger: `future.add_done_callback(...)` collects results into a list. A new kernel and `recell run` restore the
cell, no callback ever runs, and the list stays empty.
Cause: notebook/jupyter/interactive_engine.py, `_defer_saving`, captures the variables before the tasks finish and still
publishes the record. The callbacks' changes become a volatile step between cells.
"""

import time

from harness import IS_CONTROL, run_scenario

SOURCES = [
    "import time, recell\ndef count_hot_days(year):\n    time.sleep(1)\n    return year % 10\ncounts = []",
    """executor = recell.Executor()
for year in (2001, 2002):
    executor.submit(count_hot_days, year).add_done_callback(lambda future: counts.append(future.result()))""",
    "time.sleep(1)\nprint(sorted(counts))",
]


def get_results(site):
    site.write_notebook(SOURCES)
    if not IS_CONTROL:
        kernel = site.start_kernel()
        kernel.execute_cells(SOURCES[:2])
        time.sleep(8)
        print("kernel:", kernel.execute_cells(SOURCES[2:], 3).output)
        kernel.stop_kernel()
    return ["[1, 2]"] * 2, [site.run_notebook()[0] for _ in range(2)]


run_scenario(get_results)
