"""One interrupt after a cell's code has ended undoes its variables, if the cell has unfinished tasks.

Trigger: a cell makes a 320 MB array and submits a task. One interrupt arrives while the kernel uploads the array. The
array is gone, and no later cell is saved until a restart. Without a task, the interrupt leaves the cell unsaved.
Cause: notebook/jupyter/interactive_engine.py, `_save_execution`, applies `ignore_first_interrupt` only to
`capture_cell`, not to `_defer_saving` (`Executor.save_values`) or `_append_capture`.
"""

import time

from harness import IS_CONTROL, run_scenario, wait_until

DEFINITION = "import time, numpy as np, recell\n@recell.task\ndef simulate(member):\n    time.sleep(30)"


def get_stored_size(site):
    return sum(path.stat().st_blocks * 512 for path in (site.root / "home").rglob("*") if path.is_file())


def get_results(site):
    kernel = site.start_kernel()
    kernel.execute_cells([DEFINITION])
    initial_size = get_stored_size(site)
    request_id = kernel.send_cell(
        "field = np.random.default_rng(0).random(40_000_000)\nref = simulate.submit(1)", "cell-2"
    )
    if not IS_CONTROL:
        wait_until(lambda: get_stored_size(site) > initial_size + 8_000_000)
        kernel.send_interrupt()
    print(kernel.receive_reply(request_id).status_line)
    time.sleep(0.5)
    reply = kernel.execute_cell("field.size", "query")
    return "40000000", reply.output or reply.error


run_scenario(get_results)
