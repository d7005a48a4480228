"""`%%recell force` discards no task result if the cell was also edited, or runs every time.

Trigger: add `%%recell force` together with any edit of the cell, or to a cell that is volatile or has a failed task.
Cause: notebook/engine.py, `Engine.restore_cell`, invalidates only the tasks of a saved execution that matches.
"""

from harness import IS_CONTROL, run_scenario

DEFINITION = "import random, recell\n@recell.task\ndef draw_sample(member):\n    return random.random()"
SUBMISSION = "print(draw_sample.submit(1).result())"


def get_results(site):
    site.write_notebook([DEFINITION, SUBMISSION])
    kernel = site.start_kernel()
    first = kernel.execute_cells([DEFINITION, SUBMISSION])
    second = kernel.execute_cells([f"%%recell force\n{SUBMISSION}" + ("" if IS_CONTROL else "\nlabel = 'new'")], 2)
    print(first.output, second.output, second.status_line)
    return "a new sample", "the saved sample" if first.output == second.output else "a new sample"


run_scenario(get_results)
