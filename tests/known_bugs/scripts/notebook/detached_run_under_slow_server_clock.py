"""If the clock of RECELL_HOME's file server is over 120 s behind, other hosts take a live detached run for ended.

Symptom: `recell cancel` on another login node prints "has already ended" and exits with 0, and the run goes on.
  With --detach, a second `run --detach` there deletes the live run's files, after which `recell attach` fails with a traceback.
Trigger: a shared RECELL_HOME whose server's clock is 5 minutes behind, and a command on another host (here a UTS namespace).
Cause (read from the code; the control confirms the trigger): notebook/controller/run_directory.py, `RunDirectory.is_process_alive`,
  subtracts the server's mtime of the event file from the local time.
--control gives the server the right time.
"""

# cases: default --detach
# requires: mounts mfusepy

import sys

from tests.support.network_file_system import mount_network_file_system
from tests.support.scenarios.script import IS_CONTROL, enter_mount_namespace, require_within, wait_until
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

CELL = """import os, time
with open("steps.txt", "a") as file:
    file.write("start ")
deadline = time.monotonic() + 90
while not os.path.exists(END_PATH) and time.monotonic() < deadline:
    time.sleep(0.2)
with open("steps.txt", "a") as file:
    file.write("end")"""
OTHER_HOST = ["unshare", "--uts", "sh", "-c", 'hostname login-2 && exec "$@"', "sh", "recell"]


def check_command_of_other_host(workspace):
    workspace.start_cluster(1, 1)
    workspace.home.mkdir(exist_ok=True)
    workspace.cleanup.enter_context(
        mount_network_file_system(
            workspace.root / "server", workspace.home / "runs", clock_offset=0 if IS_CONTROL else -300
        )
    )
    end_path = workspace.ignored_directory / "end"
    write_notebook(workspace.directory / "analysis.ipynb", [CELL.replace("END_PATH", repr(str(end_path)))])
    workspace.require_command("run", "analysis.ipynb", "--detach")
    require_within(lambda: workspace.read_file("steps.txt"), 60)
    is_detach = "--detach" in sys.argv
    workspace.run_process(
        *OTHER_HOST, *(["run", "analysis.ipynb", "--detach"] if is_detach else ["cancel", "analysis"])
    )
    end_path.touch()
    attach_status = workspace.run_command("attach", "analysis").returncode
    wait_until(lambda: "end" in workspace.read_file("steps.txt"), 3)
    expected = (
        {"steps": "start end", "attach_status": 0} if is_detach else {"steps": "start ", "attach_status": 1}
    )
    return expected, {"steps": workspace.read_file("steps.txt"), "attach_status": attach_status}


enter_mount_namespace()
run_in(Workspace, check_command_of_other_host)
