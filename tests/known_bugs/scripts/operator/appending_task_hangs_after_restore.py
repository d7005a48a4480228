"""After `cluster restore`, a task that appends to a file never finishes on a worker that kept running.

Trigger: the cluster has had a GC cycle. A worker started by `recell node`, like a batch job, is not stopped by
  `cluster down` and outlives the documented restore. Its next task updates a file in place.
Effect: the call hangs without an error or a log line.
Cause: the restore resets the GC epoch, and execution/worker/service.py keeps the highest epoch that it has seen.
  `Claims.authorize_update` suppresses the resulting SessionExpiredError and revokes the attempt, which is leased
  again. Only execution/worker/reporter.py resets the epoch, after another task has finished.
--control runs no `gc` before the backup.
"""

import subprocess
import sys

from harness import IS_CONTROL, run_scenario

SCRIPT = """
import recell
@recell.task
def append_row(index):
    with open("rows.csv", "a") as file:
        print(index, file=file)
append_row.map(range(3)).result()
"""


def check_append(cluster):
    user_file, backup_path = cluster.root / "alice.toml", cluster.root / "backup.json"
    cluster.start_cluster("--stores", 2, "--workers", 0)
    cluster.require_command("credential", "issue", "alice", "-o", user_file)
    cluster.processes.append(
        subprocess.Popen(["recell", "node", user_file, "--slots=1"], env=cluster.environment, stderr=subprocess.DEVNULL)
    )
    if not IS_CONTROL:
        cluster.require_command("gc")
    cluster.commit_notebook("heat")
    cluster.require_command("cluster", "backup", backup_path)
    cluster.require_command("cluster", "down")
    for database_path in (cluster.directory / "data").glob("coordinator.sqlite*"):
        database_path.unlink()
    cluster.require_command("cluster", "restore", backup_path)
    cluster.start_cluster()
    cluster.require_command("fsck")
    (path := cluster.notebook_directory / "rows.csv").write_text("")
    result = cluster.run_process([sys.executable, "-c", SCRIPT], timeout=25)
    return (0, ["0", "1", "2"]), (result.returncode, sorted(path.read_text().split()))


run_scenario(check_append)
