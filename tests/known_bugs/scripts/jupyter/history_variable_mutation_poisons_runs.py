"""A mutation through `_` or `Out[n]` is missed, so readers are restored stale and new readers poison later runs.

Trigger: display a table in a scratch cell, and run `_.dropna(inplace=True)` in another.
Cause: notebook/executor.py, `Executor.begin_cell`, makes a cell that reads a history variable volatile, but does not
count the variables that hold the same object as read, so they are not rehashed and keep their old digests.
"""

from harness import IS_CONTROL, run_scenario

SOURCES = [
    "import pandas as pd\ntable = pd.DataFrame({'tas': [14.0, None, 15.0]})",
    "print(len(table), 'rows')",
    "print(table.tas.isna().sum(), 'missing')",
]


def list_outputs(kernel):
    kernel.execute_cells(SOURCES[:2])
    kernel.execute_cells(["table", f"{'table' if IS_CONTROL else '_'}.dropna(inplace=True)"], 10)
    outputs = [kernel.execute_cells([SOURCES[index]], index + 1).output for index in (1, 2)]
    kernel.stop_kernel()
    return outputs


def get_results(site):
    site.write_notebook(SOURCES)
    expected = {"kernel": list_outputs(site.start_kernel("python3")), "recell run": ["3 rows", "1 missing"]}
    return expected, {
        "kernel": list_outputs(site.start_kernel()),
        "recell run": site.run_notebook()[0].splitlines(),
    }


run_scenario(get_results)
