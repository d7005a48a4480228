"""What the tasks of a returned cell print is saved as the output of the next cell, and is restored when stale.

Trigger: a cell submits tasks that print and returns before they finish. An unrelated cell runs after they have. The
threshold is then edited, and `recell run` prints the lines of the old threshold under the unrelated cell.
Cause: notebook/executor.py, `Executor.stop_cell`, calls `Session.print_task_output`, which prints the output of every
finished task into the running cell's recorder. The submitting cell is saved without that output.
"""

import time

from harness import IS_CONTROL, run_scenario, wait_until

DEFINITION = """import time, recell
@recell.task
def count_hot_days(year, threshold):
    time.sleep(1)
    print(year, 'has', 40 - threshold, 'hot days')"""


def get_results(site):
    submission = "counts = count_hot_days.map([2001, 2002], threshold=threshold)" + ".result()" * IS_CONTROL
    sources = [DEFINITION, "threshold = 30", submission, "title = 'Hot days'"]
    site.write_notebook(sources)
    kernel = site.start_kernel()
    kernel.execute_cells(sources[:3])
    wait_until(lambda: time.sleep(1) or "has 3 cell" in kernel.execute_cell("%recell status").output)
    kernel.execute_cells(sources[3:], 4)
    kernel.stop_kernel()
    sources[1] = "threshold = 35"
    site.write_notebook(sources)
    return ["2001 has 5 hot days", "2002 has 5 hot days"], site.run_notebook()[0].splitlines()


run_scenario(get_results)
