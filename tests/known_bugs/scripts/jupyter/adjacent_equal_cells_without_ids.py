"""Two adjacent equal cells share one sample in an interactive front end that sends no cell ids.

Cause: the kernel cannot tell the second cell from a rerun of the first.
Control: the front end sends ids.
"""

from harness import IS_CONTROL, run_scenario

DRAW = "print(os.urandom(8).hex())"


def get_results(site):
    kernel = site.start_kernel()
    replies = [
        kernel.execute_cell(source, f"cell-{index}" if IS_CONTROL else None, allow_stdin=True)
        for index, source in enumerate(["import os", DRAW, DRAW], 1)
    ]
    return 2, len({reply.output for reply in replies[1:]})


run_scenario(get_results)
