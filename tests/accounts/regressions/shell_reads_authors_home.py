"""A colleague's `!cat ~/threshold.txt` is restored with the content of the author's file.

Trigger: two Unix accounts have different files at `~/threshold.txt`, and homes of mode 0755. Each runs a copy of a
  notebook whose shell command names that file. With --task, a task runs the command.
Effect: Bob's cell is restored with Alice's value, without a notice.
Cause: tracing/environment/programs.py drops HOME as a session variable of a subprocess. The recorded
  input is Alice's absolute path, which Bob can read and finds unchanged.
--control passes the home directory in PROJECT_ROOT. Needs root and setpriv.
"""

# requires: accounts

import sys

from tests.support.scenarios.deployment import Account, Deployment
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

DIRECTORY = "$PROJECT_ROOT" if IS_CONTROL else "$HOME" if "--variable" in sys.argv else "~"
COMMAND = f"cat {DIRECTORY}/threshold.txt"
CELLS = [f"lines = !{COMMAND}", "print(lines[0])"]
TASK_CELLS = [
    f"import subprocess, recell\n@recell.task\ndef read_threshold():\n    return subprocess.getoutput({COMMAND!r})",
    "print(read_threshold.submit().result())",
]


def check_home_directory(cluster):
    cluster.start_cluster("--stores", 1, "--workers", 0)
    if "--task" in sys.argv:
        Account(cluster, "service", 61001).start_worker()
    for name, user_id, threshold in [("alice", 61002, "30"), ("bob", 61003, "35")]:
        account = Account(cluster, name, user_id)
        account.environment["PROJECT_ROOT"] = str(account.home)
        account.home.chmod(0o755)
        (account.home / "threshold.txt").write_text(threshold)
        result = account.run_cells("heat", TASK_CELLS if "--task" in sys.argv else CELLS)
    return "35", get_last_line(result)


run_in(Deployment, check_home_directory)
