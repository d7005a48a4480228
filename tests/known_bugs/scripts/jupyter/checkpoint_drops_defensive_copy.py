"""The kernel's checkpoint makes two variables share an array that the author had separated with `copy()`.

Trigger: the saved notebook has `work = raw`, and an unsaved cell runs `work = work.copy()`. A colleague restores the
checkpoint and changes `work` in place, which changes `raw` too.
Cause: notebook/jupyter/kernel_checkpoints.py, `_arrange_steps`, commits only the notebook's cells if each variable's
description equals the kernel's. It does not compare the groups.
"""

from harness import IS_CONTROL, run_scenario

SOURCES = ["import numpy as np\nraw = np.full(2, 300.0)", "work = raw", "work = work.copy()"]


def get_results(site):
    site.write_notebook(SOURCES if IS_CONTROL else SOURCES[:2])
    author = site.start_kernel()
    author.execute_cells(SOURCES)
    author.stop_kernel()
    colleague = site.start_kernel(name="review.ipynb")
    return "[300. 300.]", colleague.execute_cells(["%recell restore analysis", "work -= 273\nprint(raw)"]).output


run_scenario(get_results)
