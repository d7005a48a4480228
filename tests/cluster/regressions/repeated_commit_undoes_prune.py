"""The last commit of a run takes effect twice, so a pruned run replaces a later one, and a deleted name returns.

A run's last commit is applied, but its response is lost because the client is suspended and its connections break. A
later run of the same name commits a corrected value, and `recell prune --keep 1` drops the first run. When the client
resumes, it commits again. The pruned run becomes the head, so `load_checkpoint` and `export` of the name give the old
value. With --delete, a name that `recell delete` removed returns instead.

Trigger: `prune` or `delete` between a run's last commit and its repetition. --control leaves that command out. The
repetition then has no effect, and the later run stays the head.

Cause: the last commit closes its session, so only the run's record showed that it was applied. Without that record, the
repetition raised SessionExpiredError, and the client committed again in a new session.
"""

# cases: default --delete
# requires: faults

import json
import signal
import subprocess
import sys

import psutil

from tests.support.scenarios.faults import (
    STORE_PORT,
    Cluster,
    apply_rules,
    delay_requests,
    release_requests,
    run_with_faults,
)
from tests.support.scenarios.script import require_condition, require_within
from tests.support.scenarios.workspace import write_notebook

LOAD_SOURCE = "import recell; print(recell.load_checkpoint('analysis')['threshold'])"


def run_scenario(root, is_control):
    cluster = Cluster(root, store_count=2).start_cluster()

    def start_run(threshold):
        write_notebook(root / "analysis.ipynb", [f"threshold = {threshold}"])
        return cluster.start_client("recell", "run", "analysis.ipynb", "--name", "analysis")

    def has_sent_commit():
        return "elements" in subprocess.check_output(
            ["nft", "list", "set", "ip", "timing", "targets"], text=True
        )

    def list_names():
        return [
            item["name"].split("/")[-1]
            for item in json.loads(cluster.require_command("list", "--json"))["notebooks"]
        ]

    # With its cell saved, the suspended run commits only once.
    require_condition(not cluster.finish_client(start_run(30)).returncode, "the first run failed")
    cluster.require_command("delete", "analysis")
    delay_requests("catalog.commit")
    suspended_run = start_run(30)
    require_within(has_sent_commit, 60)
    processes = [
        psutil.Process(suspended_run.pid),
        *psutil.Process(suspended_run.pid).children(recursive=True),
    ]
    for process in processes:
        process.suspend()
    ports = ", ".join(
        str(item.laddr.port) for process in processes for item in process.net_connections("tcp")
    )
    apply_rules(
        "table ip responses {\nchain input { type filter hook input priority 0;\n"
        f"tcp sport {STORE_PORT} tcp dport {{ {ports} }} drop\n}}\n}}"
    )
    release_requests()
    require_within(lambda: "analysis" in list_names(), 60)

    is_deleted = "--delete" in sys.argv and not is_control
    if is_deleted:
        cluster.require_command("delete", "analysis")
    else:
        require_condition(not cluster.finish_client(start_run(35)).returncode, "the corrected run failed")
        if not is_control:
            cluster.require_command("prune", "analysis", "--keep", "1")
    for process in processes:
        process.send_signal(signal.SIGCONT)
    cluster.finish_client(suspended_run)
    expected, actual = (
        ([], list_names()) if is_deleted else ("35", cluster.require_python(LOAD_SOURCE).strip())
    )
    return actual == expected, expected, actual


run_with_faults(run_scenario)
