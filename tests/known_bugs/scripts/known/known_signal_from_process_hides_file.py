"""A signal from another process makes native code find an existing file absent.

Cause: an intercepted call fails with EINTR if the handler lacks SA_RESTART, which only periodic timers get.
--control sends no signal.
"""

from tests.support.scenarios.reference import ReferenceSite, Run
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

CELL = f"""
import ctypes, os, signal, subprocess

def count_failures():
    access = ctypes.CDLL(None).access
    signal.signal(signal.SIGUSR1, lambda *_: None)
    command = f"for index in $(seq 200); do kill -{0 if IS_CONTROL else "USR1"} {{os.getpid()}}; sleep 0.005; done"
    sender, failure_count = subprocess.Popen(["bash", "-c", command]), 0
    while sender.poll() is None:
        failure_count += access(b"analysis.ipynb", 0) != 0
    return failure_count

print(count_failures(), "failed calls")
"""
run_in(ReferenceSite, lambda site: ("0 failed calls", site.require_run(Run([CELL])).output))
