"""An idle kernel replaces the checkpoint of a newer `recell run` with its old values, under the edited notebook.

Trigger: with the notebook's kernel still open, edit the threshold and run `recell run analysis.ipynb -o
analysis.ipynb`. Two seconds later the name's checkpoint, also with `--cell 2`, has the results of the old threshold
again. Any later save of the file does the same.
Cause: notebook/jupyter/kernel_checkpoints.py, `_commit_if_saved`, commits whenever the file changes, even if another
run has since become the name's last one. `NotebookOrder._select_execution` counts the edited cell as current.
"""

import time

from harness import IS_CONTROL, run_scenario


def get_results(site):
    site.write_notebook(sources := ["threshold = 30", "hot_days = 39 - threshold"])
    kernel = site.start_kernel()
    kernel.execute_cells(sources)
    if IS_CONTROL:
        kernel.stop_kernel()
    site.write_notebook(["threshold = 35", sources[1]])
    time.sleep(3)
    site.run_command("recell", "run", "analysis.ipynb", "-o", "analysis.ipynb").check_returncode()
    time.sleep(5)
    return "35 4", site.evaluate_in_checkpoint("checkpoint['threshold'], checkpoint['hot_days']", 2)


run_scenario(get_results)
