"""After an edit is undone, a cell whose variables still come from the edited version counts as up to date.

Trigger: run all cells with `threshold = 30`, then with 32. Undo the edit, save, and run the first and last cells.
In JupyterLab, the heatwave example then prints the count for 32 under a title that says 30, with no notice.
Probable cause: notebook/jupyter/notebook_order.py, `NotebookOrder._select_execution`, accepts any older execution
that fits, although the kernel holds the values of the newest one.
Control: the last threshold is 33, which no earlier execution used.
"""

import time

from harness import IS_CONTROL, run_scenario


def get_results(site):
    def save_notebook(threshold):
        sources = [f"threshold = {threshold}", "hot_days = 39 - threshold", "print(threshold, hot_days)"]
        site.write_notebook(sources)
        time.sleep(2)
        return sources

    save_notebook(30)
    kernel = site.start_kernel()
    for threshold in (30, 32):
        kernel.execute_cells(save_notebook(threshold))
    threshold = 33 if IS_CONTROL else 30
    sources = save_notebook(threshold)
    kernel.execute_cells(sources[:1])
    kernel.execute_cells(sources[2:], first_index=3)
    report = kernel.execute_cell("%recell outdated").output
    hot_days = int(kernel.execute_cell("print(hot_days)").output.split()[0])
    print(report)
    expected = "cell 2 is listed or current"
    is_wrong = "Every cell is up to date" in report and hot_days != 39 - threshold
    return expected, f"up to date with threshold={threshold}, hot_days={hot_days}" if is_wrong else expected


run_scenario(get_results)
