"""A busy worker with 160 slots fails healthy tasks after a `pip install` in its environment.

Trigger: 155 tasks are running, so the worker holds over 1,024 descriptors (7 per task process). An unrelated
package is installed. New tasks then fail as "killed by signal 9, probably for lack of memory". The script
installs two packages, because the worker often has two low descriptors free for the first.
The running tasks only sleep, so the script needs few cores and about 2 GB.
Cause: execution/worker/fork_client.py passes the new fork server its socket under the worker's descriptor
number, and execution/child/fork_server.py `serve_requests` gives it to `select.select`, which raises
ValueError from 1,024 on.
Control: 100 tasks are running.
"""

import site
import sys
import time
import venv

from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import LoadWorkspace, run_in

TASK_COUNT = 100 if IS_CONTROL else 155
FIRST_SCRIPT = """
import pathlib, sys, time
import recell

@recell.task
def simulate_member(index, directory):
    pathlib.Path(directory, str(index)).touch()
    time.sleep(200)

simulate_member.map(range(*map(int, sys.argv[2:])), directory=sys.argv[1]).wait()
"""
SECOND_SCRIPT = """
import recell

@recell.task
def sum_range(count):
    return sum(range(count))

try:
    print(sum_range.map(range(3, 6)).result())
except recell.RecellError as error:
    print(str(error).splitlines()[0])
"""


def install_package(directory, name):
    (directory / f"{name}.py").write_text("")
    (metadata := directory / f"{name}-1.0.dist-info").mkdir()
    (metadata / "METADATA").write_text(f"Metadata-Version: 2.1\nName: {name}\nVersion: 1.0\n")
    (metadata / "RECORD").write_text(f"{name}.py,,\n")


def run_scenario(workspace):
    """The package is installed in a new virtual environment that also has this one's packages."""
    prefix = workspace.root / "venv"
    venv.create(prefix, symlinks=True)
    python, [packages] = prefix / "bin/python", prefix.glob("lib/python*/site-packages")
    # `addsitedir` also applies the .pth file of an editable installation.
    lines = [f"import site; site.addsitedir({path!r})" for path in site.getsitepackages([sys.prefix])]
    (packages / "parent.pth").write_text("\n".join(lines))
    workspace.start_cluster(store_count=2, worker_count=0)
    cluster_file = workspace.cluster_directory / "cluster.toml"
    workspace.start_logged_process("worker", python, "-m", "recell", "node", cluster_file, "--slots", 160)
    workspace.write_file("first.py", FIRST_SCRIPT)
    workspace.write_file("second.py", SECOND_SCRIPT)
    for start, stop in ((0, TASK_COUNT - 1), (TASK_COUNT - 1, TASK_COUNT)):
        client = workspace.start_logged_process(
            "first", python, "first.py", workspace.ignored_directory, start, stop
        )
        deadline = time.monotonic() + 100
        while len(list(workspace.ignored_directory.iterdir())) < stop and client.poll() is None:
            if time.monotonic() > deadline:
                raise SetupError(f"{stop} tasks did not start within 100 s")
            time.sleep(0.2)
        time.sleep(3)
        install_package(packages, f"unrelated{stop}")
        time.sleep(5)
    output = workspace.run_process(python, "second.py", timeout=90).get_summary()
    log = workspace.read_log("worker")
    print("worker log:", next((line for line in log.splitlines() if "ValueError" in line), ""))
    return "[3, 6, 10]", output


run_in(LoadWorkspace, run_scenario)
