"""Every cell that reads a container of N pandas objects takes O(N^2) time before it starts.

Trigger: `len(stations)` for a dictionary of 20,000 Series. It takes 0.45 s for 500, 1.7 s for 1,000 and 8 s for 2,000,
which extrapolates to about an hour for 40,000. The control has numpy arrays instead.
Cause: notebook/variables/shared_indexes.py, `SharedIndexes.complete_block_references`, iterates over all indexes of the
holders once for each block.
"""

import queue
import time

from harness import IS_CONTROL, run_scenario

TIMEOUT = 120


def get_results(site):
    constructor = "np.array" if IS_CONTROL else "pd.Series"
    kernel = site.start_kernel()
    kernel.execute_cells(
        ["import numpy as np, pandas as pd", f"stations = {{i: {constructor}([i]) for i in range(20_000)}}"]
    )
    start_time = time.monotonic()
    try:
        actual = kernel.receive_reply(kernel.send_cell("len(stations)", "query"), TIMEOUT).output
    except queue.Empty:
        actual = f"no reply in {TIMEOUT} s"
    print(f"duration: {time.monotonic() - start_time:.1f} s")
    return "20000", actual


run_scenario(get_results)
