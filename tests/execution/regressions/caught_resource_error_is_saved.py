"""Work that catches an error of a resource limit saves its fallback, for every user and every later run.

The task has the usual `try: ... except Exception: return None`. Its first worker has a limit such as login nodes
and batch jobs set. That worker is then replaced by one without the limit.

  default        `ulimit -v`: numpy raises MemoryError for a valid array.
  --descriptors  `ulimit -n`: `subprocess.Popen` gets EMFILE from `pipe`.
  --processes    `ulimit -u`: `threading.Thread.start` or `fork` gets EAGAIN.

Symptom: the second run reuses the task and prints None, with no notice. A cell under such a limit is restored
in the same way. Only `invalidate` or a new `version` removes the result.

Trigger: an ordinary limit on one worker or login node. The control starts the first worker without it.

Former cause: only `open` is checked for EMFILE (tracing/recording/access_checks.py), and the hook of
execution/child/device_errors.py sees only EIO and ESTALE. Nothing notices MemoryError, ENOMEM or EAGAIN.
"""
# cases: default --descriptors --processes
# requires: accounts

import os
import signal
import sys

from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL, require_condition
from tests.support.scenarios.workspace import TaskWorkspace, run_in

MEMORY_BODY = "return int(np.zeros(1_000_000_000)[::10_000_000].sum()) + 300"
DESCRIPTOR_BODY = (
    "programs = [subprocess.Popen(['echo', '1'], stdout=subprocess.PIPE) for _ in range(300)]\n"
    "        return sum(int(program.communicate()[0]) for program in programs)"
)
# No thread becomes idle before the last one has started, or has failed to start.
THREAD_BODY = """with ThreadPoolExecutor(300) as pool, contextlib.ExitStack() as stack:
            stack.callback((event := threading.Event()).set)
            return len([pool.submit(event.wait) for _ in range(300)])"""
CASES = {"--descriptors": ("-n 256", DESCRIPTOR_BODY), "--processes": ("-u 128", THREAD_BODY)}
LIMIT, BODY = next((CASES[item] for item in sys.argv if item in CASES), ("-v 6000000", MEMORY_BODY))
# RLIMIT_NPROC applies neither to real user 0 nor with these capabilities. Files are still accessed as root.
UNPRIVILEGED_PREFIX = "setpriv --ruid=61234 --bounding-set=-sys_resource,-sys_admin"
SCRIPT = f"""
import contextlib, subprocess, threading
from concurrent.futures import ThreadPoolExecutor
import numpy as np
import recell

@recell.task
def process_member(member):
    try:
        {BODY}
    except Exception as error:
        print("skipping", member, repr(error))
        return None

print(process_member.submit("r1i1p1").result())
"""


def run_scenario(workspace):
    workspace.start_cluster(3, 0)
    workspace.write_file("analysis.py", SCRIPT)
    prefix = UNPRIVILEGED_PREFIX if "--processes" in sys.argv and not os.getuid() else ""

    def run_script(limit):
        command = (
            f"ulimit {limit}; exec {prefix} recell node --slots 1" if limit else "exec recell node --slots 1"
        )
        worker = workspace.start_logged_process("worker", "bash", "-c", command)
        result = workspace.run_python("analysis.py")
        worker.send_signal(signal.SIGTERM)
        worker.wait(60)
        return result

    first_result = run_script("" if IS_CONTROL else LIMIT)
    require_condition(IS_CONTROL or first_result.get_summary() != "300", f"ulimit {LIMIT} had no effect")
    return "300", get_last_line(run_script(""))


run_in(TaskWorkspace, run_scenario)
