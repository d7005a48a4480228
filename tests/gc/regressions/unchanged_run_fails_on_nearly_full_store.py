"""`gc` deleted a race verdict, and an unchanged run failed when it published that again on a nearly full store.

An earlier run had another value of a switch, so that one cell has two sets of reads.
--control leaves out the earlier run.
"""

# requires: mounts

import os
import shutil

from tests.support.scenarios.script import IS_CONTROL, enter_mount_namespace, require_equal
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

FREE_SIZE = 200 << 20


def list_cells(use_weights):
    return [
        f"use_weights = {use_weights}",
        "values = [1, 2, 3]\nweights = [3, 2, 1]",
        "total = sum(map(int.__mul__, values, weights)) if use_weights else sum(values)\nprint(total)",
    ]


def check_unchanged_run(workspace):
    data_directory = workspace.cluster_directory / "data" / "store-0"
    workspace.mount_tmpfs(data_directory, 400)
    workspace.start_cluster(1, 1)
    for use_weights in [True] if IS_CONTROL else [False, True]:
        write_notebook(workspace.directory / "analysis.ipynb", list_cells(use_weights))
        workspace.require_command("run", "analysis.ipynb")
    with open(data_directory / "filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(data_directory).free - FREE_SIZE)
    require_equal(workspace.run_command("run", "analysis.ipynb").get_summary(), "10", "the output before gc")
    workspace.require_command("gc", "--keep-unused", "0s")
    return "10", workspace.run_command("run", "analysis.ipynb").get_summary()


enter_mount_namespace()
run_in(Workspace, check_unchanged_run)
