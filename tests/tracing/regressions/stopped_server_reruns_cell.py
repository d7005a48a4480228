"""A cell that stops its own server through a launcher script executes in every run.

Symptom: "runs every time: ran a program that was killed by SIGTERM", although every program exits with 0
and the cell's own `Popen.terminate` is the only source of the signal. An unchanged notebook must execute
nothing.

Trigger: the launcher forwards SIGTERM to the server, which shuts down cleanly. The control starts the
server itself.

Former cause: under ptrace, `record_killed_programs` (tracing/hooks/faults.py) exempts only the process
or group that Python signalled, and a handled signal counts too.
"""

from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import TaskWorkspace, run_in

SERVER = """
import signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
print("ready", flush=True)
time.sleep(100)
"""
LAUNCHER = """
trap 'kill $!; wait; exit 0' TERM
python server.py &
wait
"""
CELL = f"""
import subprocess
with subprocess.Popen({["python", "server.py"] if IS_CONTROL else ["bash", "start.sh"]}, stdout=-1) as server:
    server.stdout.readline()
    server.terminate()
print(server.returncode)
"""


def run_scenario(workspace):
    workspace.environment["RECELL_TRACER"] = "ptrace"
    workspace.write_file("server.py", SERVER)
    workspace.write_file("start.sh", LAUNCHER)
    workspace.write_notebook("analysis.ipynb", [CELL])
    require_equal(workspace.get_output("recell", "run", "analysis.ipynb"), "0", "the server's exit status")
    return ["restored"], [cell["status"] for cell in workspace.run_with_report("analysis.ipynb").cells]


run_in(TaskWorkspace, run_scenario)
