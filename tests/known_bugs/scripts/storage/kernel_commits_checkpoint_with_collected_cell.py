"""A Jupyter kernel commits a checkpoint that references a cell record which GC has deleted.

Trigger: a scratch cell is executed that the saved notebook does not contain. The kernel is idle for 30 s, and
anyone runs `recell gc --keep-unused 0s` (or the retention passes). The user then executes one more cell that
is not in the saved file. The new checkpoint replaces the intact one of the same run, and no variable of it
can be loaded, shown or exported. `fsck` reports a missing blob. With --undo, the trigger is instead a cell
that was edited and executed again, and `%recell undo` after the GC cycle; the kernel then loses the variable
too.
Cause: `KernelCheckpoints._release_session` (notebook/jupyter/kernel_checkpoints.py) pins only the steps that
`_arrange_steps` selected for the last commit, but the kernel keeps all of `engine.steps`, and a later
`_arrange_steps` selects others. `Registration.commit_checkpoint` (client/registration.py) confirms
references only after an expiry, not after `Session.release`.
Control: no `gc`.
"""

import sys
import time

from harness import IS_CONTROL, SetupError, get_last_line, run_case

IDLE_DURATION = 40
SOURCES = ["import numpy as np", "samples = np.random.rand(100_000)\nprint(samples.sum())"]
READER = "import recell; print(recell.load_checkpoint('analysis')['samples'].sum())"


def compare_outcomes(workspace):
    uses_undo = "--undo" in sys.argv
    workspace.write_notebook("analysis", SOURCES)
    kernel = workspace.start_kernel("analysis")
    kernel.execute_cell(SOURCES[0], "cell-1")
    total = kernel.execute_cell(SOURCES[1], "cell-2")
    if uses_undo:
        kernel.execute_cell("samples = np.zeros(3)", "cell-2")
    else:
        kernel.execute_cell("print(samples[:100])", "scratch-cell")
    time.sleep(IDLE_DURATION)
    if workspace.run_script(READER).returncode:
        raise SetupError("The checkpoint is unreadable before the GC cycle")
    if not IS_CONTROL:
        print("gc:", workspace.collect_garbage())
    kernel.execute_cell("%recell undo" if uses_undo else "threshold = 30", "cell-3")
    kernel.execute_cell("%recell status")  # Waits for the commit.
    kernel.close()
    actual = {
        "load_checkpoint": get_last_line(workspace.run_script(READER)),
        "show": workspace.run_command("show", "analysis").returncode,
        "export": workspace.run_command("export", "analysis", workspace.root / "bundle").returncode,
        "fsck": workspace.run_command("fsck").returncode,
    }
    return {"load_checkpoint": total, "show": 0, "export": 0, "fsck": 0}, actual


run_case(compare_outcomes)
