"""Helpers of the scripts that measure a cluster under load."""

import collections
import json
import os
import subprocess
import sys
from pathlib import Path

import psutil

from tests.support.scenarios.script import SETUP_FAILURE_STATUS, require_condition


def list_node_processes(workspace, prefix):
    """Return the processes of the nodes that `cluster up` started and whose ids begin with `prefix`."""
    paths = sorted((workspace.cluster_directory / "run").glob(f"{prefix}*.pid"))
    return [
        psutil.Process(int(path.read_text().split()[0])) for path in require_condition(paths, "no pid file")
    ]


def measure_cpu_time(processes):
    """Return the user and system time of `processes` in seconds. Unlike wall time, it excludes other load."""
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def sum_metrics(workspace):
    """Return the metrics of `recell cluster status`, summed over the nodes that answer."""
    totals = collections.Counter()
    for node in json.loads(workspace.run_command("cluster", "status", "--json").stdout)["nodes"]:
        totals.update(node["metrics"] or {})
    return totals


def enter_pid_namespace():
    """Start this script again in a private PID namespace, whose first process reaps orphans. Needs root."""
    if not os.environ.get("SCENARIO_HAS_PID_NAMESPACE"):
        command = [
            "unshare",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            "sh",
            "-c",
            '"$@"; exit $?',
            "sh",
        ]
        if subprocess.run([*command, "true"]).returncode:
            sys.exit(SETUP_FAILURE_STATUS)
        environment = os.environ | {"SCENARIO_HAS_PID_NAMESPACE": "1"}
        os.execvpe(command[0], [*command, sys.executable, *sys.orig_argv[1:]], environment)


def set_last_pid(process_id):
    """Make the namespace assign the free ids after `process_id`, as it does after `pid_max` is reached."""
    require_condition(os.environ.get("SCENARIO_HAS_PID_NAMESPACE"), "enter_pid_namespace was not called")
    Path("/proc/sys/kernel/ns_last_pid").write_text(str(process_id))
