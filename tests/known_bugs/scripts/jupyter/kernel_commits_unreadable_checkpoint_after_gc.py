"""After GC, an idle kernel commits checkpoints that reference deleted records, and its readable checkpoint is replaced.

Trigger: run a scratch cell and delete it, leave the kernel idle for 30 s, let `gc` pass the retention time (here
`--keep-unused 10s`; by default a kernel that is open for 14 days), and run one new cell. The kernel reports the commit,
but `load_checkpoint`, `show`, `export` and `%recell restore` fail for every variable, and `fsck` finds a missing blob.
`%recell undo`, or setting a threshold back to an earlier value, has the same effect as the new cell.
Cause: notebook/jupyter/kernel_checkpoints.py. `_release_session` pins only the steps that `_arrange_steps` selected,
but a later call selects others from `Engine.steps`. `CheckpointWriter._commit_checkpoint` does not check that they
still exist.
"""

import time

from harness import IS_CONTROL, run_scenario

SOURCES = ["threshold = 30", "hot_days = sum(t > threshold for t in range(40))"]


def get_results(site):
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    kernel.execute_cells(SOURCES)
    kernel.execute_cell("print(threshold, hot_days, list(range(1000)))", "scratch")
    site.write_notebook(SOURCES)
    time.sleep(42)
    if not IS_CONTROL:
        site.run_command("recell", "gc", "--keep-unused", "10s").check_returncode()
    print("before the new cell:", site.evaluate_in_checkpoint("checkpoint['hot_days']"))
    kernel.execute_cell("share = hot_days / 40", "new-cell")
    print(kernel.execute_cell("%recell status").output)
    kernel.stop_kernel()
    actual = {
        "hot_days": site.evaluate_in_checkpoint("checkpoint['hot_days']"),
        "export status": site.run_command("recell", "export", "analysis", "bundle").returncode,
        "fsck status": site.run_command("recell", "fsck").returncode,
    }
    return {"hot_days": "9", "export status": 0, "fsck status": 0}, actual


run_scenario(get_results)
