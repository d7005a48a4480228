"""After "Run the notebook again", the rerun executes nothing and commits a checkpoint whose results are gone.

Trigger: `recell run` is suspended in a cell for over 65 s, and `gc` reclaims that cell's task results. The run
resumes and fails as documented. The user then runs the notebook again, with no further fault.
Cause: `CellPublication.save_cell` publishes the cell under the new session without confirming the Refs that its
variables link to. Only `Registration.commit_checkpoint` does so, and it leaves the cell's entry in the index.
`CellIndex.load_cell` accepts that entry, and the new process has no reason to confirm anything.
Control: the same pause and expiry, but `gc` has its default retention and reclaims nothing.
"""

import signal

from harness import Cluster, get_last_line, require_condition, run_scenario, wait_until, write_notebook

SOURCE = """
import os, random, time, recell

@recell.task
def simulate_member(seed):
    return random.Random(seed).randbytes(100_000)

members = simulate_member.map(range(20))
members.wait()
open("{0}/started", "w").close()
for _ in range(2400):  # Stands for a long computation.
    if os.path.exists("{0}/finished"):
        break
    time.sleep(0.1)
"""
LOAD = "import recell; print(sum(map(len, recell.load_checkpoint('ensemble')['members'].result())))"


def check_rerun(root, is_control):
    cluster = Cluster(root).start_cluster()
    markers = cluster.ignored_directory
    path = write_notebook(root / "project" / "ensemble.ipynb", [SOURCE.format(markers)])
    client = cluster.start_client("recell", "run", path, "--name", "ensemble")
    require_condition(wait_until((markers / "started").exists, 60), "the tasks did not finish")
    client.send_signal(signal.SIGSTOP)
    retention = "14d" if is_control else "0s"
    is_expired = wait_until(lambda: not cluster.collect_garbage(retention)["open_sessions"], 150, 5)
    require_condition(is_expired, "the session did not expire")
    client.send_signal(signal.SIGCONT)
    (markers / "finished").touch()
    print("paused run:", get_last_line(cluster.finish_client(client)))
    rerun = cluster.run_command("run", path, "--name", "ensemble")
    print("second run:", rerun.stderr)
    value = get_last_line(cluster.run_python(LOAD))
    actual = f"run status {rerun.returncode}, fsck status {cluster.run_command('fsck').returncode}, {value}"
    expected = "run status 0, fsck status 0, 2000000"
    return actual == expected, expected, actual


run_scenario(check_rerun)
