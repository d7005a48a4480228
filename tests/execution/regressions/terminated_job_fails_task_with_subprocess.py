"""SIGTERM to all of a worker's processes fails a task that runs a program, although another worker is available.

Trigger: every process of a worker receives SIGTERM, as at a machine's shutdown or a batch job's preemption, while a
task waits for a subprocess. With `--unchecked`, the task ignores the exit status, and the run commits a wrong value.
With `--handler`, `--native-handler` or `--fork`, the task itself or a fork of it stops early on the signal, and succeeds.
Cause: the task process survives the signal, so that the worker can drain, but its subprocess dies. The worker reports
the attempt's outcome as the task's own (`ResultWriter._resolve_attempt`), instead of releasing the claim.
Control: the signal is SIGKILL.
"""

# cases: default --unchecked --handler --native-handler --fork
# requires: faults

import signal
import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import subprocess, recell
COMMAND = "echo 1; touch ignored/started; until test -e ignored/released; do sleep 0.1; done; echo 2"
@recell.task
def count_rows(is_checked):
    return len(subprocess.run(COMMAND, shell=True, capture_output=True, check=is_checked).stdout.split())"""
HANDLING_DEFINITIONS = """import ctypes, multiprocessing, os, pathlib, signal, time, recell
def wait_for_rows(is_native=False):
    signals = []
    if is_native:
        handler = ctypes.CFUNCTYPE(None, ctypes.c_int)(signals.append)
        ctypes.CDLL(None).signal(signal.SIGTERM, handler)
    else:
        signal.signal(signal.SIGTERM, lambda *_: signals.append(1))
    pathlib.Path("ignored/started").touch()
    while not os.path.exists("ignored/released"):
        time.sleep(0.1)
    time.sleep(1)
    return 1 if signals else 2
def exit_with_rows():
    os._exit(wait_for_rows())
@recell.task
def count_rows(is_checked):
    if OPTION != "--fork":
        return wait_for_rows(OPTION == "--native-handler")
    (process := multiprocessing.get_context("fork").Process(target=exit_with_rows)).start()
    process.join()
    return process.exitcode"""
for option in {"--handler", "--native-handler", "--fork"} & set(sys.argv):
    DEFINITIONS = HANDLING_DEFINITIONS.replace("OPTION", repr(option))


def check_termination(root, is_control):
    cluster = Cluster(root, worker_count=2).start_cluster()
    cluster.kill_nodes("worker-1")
    call = f"print(count_rows.submit({'--unchecked' not in sys.argv}).result())"
    client = cluster.start_client(
        "recell", "run", write_notebook(root / "analysis.ipynb", [DEFINITIONS, call])
    )
    require_condition(wait_until((cluster.ignored_directory / "started").exists, 120), "no task started")
    cluster.start_nodes("worker-1")
    cluster.signal_nodes(signal.SIGKILL if is_control else signal.SIGTERM, "worker-0")
    (cluster.ignored_directory / "released").touch()
    result = cluster.finish_client(client)
    print(result.stdout[-500:], result.stderr[-1000:])
    return get_last_line(result) == "2", "2", get_last_line(result)


run_with_faults(check_termination)
