"""An execution in a subshell ends the observation of the running cell, which is saved without its dependencies.

Trigger: while a long cell runs, evaluate `1 + 1` in a subshell (JupyterLab's "New Subshell Console for Notebook"; the
kernel advertises the feature). After a threshold edit, `recell run` restores the long cell's old result.
Cause: notebook/jupyter/kernel.py, `RecellKernel.do_execute` and `track_cell`, are entered by two threads. The second
`CellExecution` replaces the namespace's one listener, and leaves the passive listener in place when it stops.
Needs ipykernel 7.
"""

import time

from harness import IS_CONTROL, run_scenario, wait_until

LONG_CELL = """open('started', 'w').close()
time.sleep(5)
hot_days = sum(t > threshold for t in range(40))"""


def get_results(site):
    sources = ["import time", "threshold = 30", LONG_CELL, "print(hot_days, 'hot days')"]
    site.write_notebook(sources)
    kernel = site.start_kernel()
    kernel.execute_cells(sources[:2])
    features = kernel.receive_reply(kernel.client.kernel_info()).content.get("supported_features", [])
    subshell_id = kernel.create_subshell() if "kernel subshells" in features else None
    request_id = kernel.send_cell(LONG_CELL, "cell-3")
    wait_until((site.directory / "started").exists)
    if not IS_CONTROL:
        time.sleep(0.5)
        kernel.execute_cell("1 + 1", subshell_id=subshell_id)
    kernel.receive_reply(request_id)
    kernel.stop_kernel()
    sources[1] = "threshold = 35"
    site.write_notebook(sources)
    return "4 hot days", site.run_notebook()[0].splitlines()[-1]


run_scenario(get_results)
