"""A cell that was edited and saved but not run counts as up to date, and `--cell N` serves the old source's values.

Trigger: edit `threshold = 30` to 35 (or pull a colleague's edit), and save without running the cell.
Cause: notebook/jupyter/notebook_order.py, `NotebookOrder._select_execution`, takes the source that last ran under the
cell's id, even when the file was saved later with another source.
"""

import time

from harness import IS_CONTROL, run_scenario


def get_results(site):
    site.write_notebook(sources := ["threshold = 30", "hot_days = 39 - threshold"])
    kernel = site.start_kernel()
    kernel.execute_cells(sources)
    time.sleep(3)
    site.write_notebook(sources := ["threshold = 35", sources[1]])
    if IS_CONTROL:
        kernel.execute_cells(sources)
    time.sleep(3)
    print(kernel.execute_cell("%recell outdated").output)
    kernel.stop_kernel()
    text = site.evaluate_in_checkpoint("checkpoint['hot_days']", 2)
    return "refused or 4", "refused or 4" if "has no cell" in text or text == "4" else text


run_scenario(get_results)
