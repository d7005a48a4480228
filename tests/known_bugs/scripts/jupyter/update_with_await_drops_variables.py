"""`%recell update` fails at any cell with a top-level `await`, and the kernel loses that cell's and all later
variables.

Trigger: `%recell update` in an unchanged notebook that has run without errors and has one `await`.
Cause: notebook/jupyter/magics.py, `_run_saved_notebook`, clears the steps and calls the synchronous `shell.run_cell`
inside the kernel's running event loop.
"""

from harness import IS_CONTROL, run_scenario


def get_results(site):
    second_cell = "threshold = 30" if IS_CONTROL else "threshold = await asyncio.sleep(0, 30)"
    site.write_notebook(sources := ["import asyncio", second_cell, "hot_days = 39 - threshold"])
    kernel = site.start_kernel()
    kernel.execute_cells(sources)
    update, query = kernel.execute_cell("%recell update"), kernel.execute_cell("hot_days", "query")
    return ["", "9"], [update.error, query.output or query.error]


run_scenario(get_results)
