"""An interrupt during `%recell restore` leaves neither the kernel's variables nor the checkpoint's.

Trigger: the user interrupts the restore of a checkpoint with 300 cells.
Cause: unknown. It occurs in about one run of six despite `defer_first_interrupt`. In one run of four, the kernel
becomes idle without an `execute_reply`, and the script exits with status 2.
Control: no interrupt.
"""

import time

from harness import IS_CONTROL, SetupError, run_scenario

SOURCES = [f"value_{index} = {index}" for index in range(300)] + ["total = 'checkpoint'"]


def get_results(site):
    site.write_notebook(SOURCES, "author.ipynb")
    if not site.run_notebook("author.ipynb")[1]:
        raise SetupError("the author's run failed")
    site.write_notebook(["total = 'kernel'"])
    kernel = site.start_kernel()
    start_time = time.monotonic()
    kernel.execute_cells(["%recell restore batch"])
    duration = time.monotonic() - start_time
    for fraction in (0.2, 0.4, 0.6, 0.8):
        kernel.execute_cells(["total = 'kernel'"])
        request_id = kernel.send_cell("%recell restore batch")
        time.sleep(duration * fraction)
        if not IS_CONTROL:
            kernel.send_interrupt()
        kernel.receive_reply(request_id)
        if error := kernel.execute_cell("print(total)").error:
            break
    return "", error


run_scenario(get_results)
