"""An idle kernel never releases its GC session if its notebook is saved after another run was committed.

Promise: JUP-18, GC-3.
Trigger: the user executes cells in a kernel, runs the notebook with `recell run`, and saves it in JupyterLab. From then
on, `gc` reclaims nothing that any user writes, until the kernel executes a cell or stops.
Cause: the save repeats the commit, which `CheckpointWriter` skips as superseded but returns as if committed. No run has
that checkpoint, so the pin in `KernelCheckpoints._release_session` raises NotebookNotFoundError, which is suppressed
together with the release.
Control: the notebook is not saved again.
"""

import json
import time

from harness import IS_CONTROL, SetupError, run_scenario, wait_until


def get_results(site):
    site.write_notebook(["value = 1"])
    site.start_kernel().execute_cells(["value = 1"])
    wait_until(lambda: site.evaluate_in_checkpoint("checkpoint['value']") == "1")
    if site.run_command("recell", "run", "analysis.ipynb").returncode:
        raise SetupError("recell run failed")
    if not IS_CONTROL:
        site.write_notebook(["value = 1  # A comment"])
    time.sleep(30)
    for _ in range(8):
        time.sleep(2)
        session_count = json.loads(site.run_command("recell", "gc", "--json").stdout)["open_sessions"]
        if not session_count:
            break
    return {"open_sessions": 0}, {"open_sessions": session_count}


run_scenario(get_results)
