"""A program's reads are not observed if it gets the id of a thread of an earlier `multiprocessing.Pool`.

One cell reads Refs in a pool. Process ids then wrap around, and a later cell runs a program for each input file.

Symptom: after one of those files is changed, that cell is restored and prints the old total, with no notice.
`recell plan` also reports it as up to date.

Trigger: the reuse of a process id within the life of one kernel or run. With a `pid_max` of 32,768, the kernel's
default, a busy login node wraps around within minutes, and so does one cell that starts 40,000 programs or threads.
Here `ns_last_pid` of a private PID namespace stands for that. The control does not wrap around. A pool that uses
only xarray leaves such ids too, if leaving its `with` block terminates a child inside one of recell's hooks.

Former cause (verified by reading the table in a cell): `thread_modes` is a table by thread id, in memory that forks share
(tracing/seccomp/protocol.py). `suspend_thread` and `ThreadMode` (tracing/scope.py) reset an entry in a finalizer
or in `__exit__`, neither of which runs after `os._exit` or a signal. The entry stays Mode.SUSPENDED, so
`_Tracee.observe_call` ignores every call of the next process or thread that has the id.
"""
# requires: mounts

import json

from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.resource_limits import enter_pid_namespace, set_last_pid
from tests.support.scenarios.script import IS_CONTROL, require_equal, require_within
from tests.support.scenarios.workspace import TaskWorkspace, run_in

FILE_COUNT, FIRST_PID = 150, 5000
CELLS = [
    """
    import multiprocessing, os, subprocess, time
    import recell

    @recell.task
    def compute_field(index):
        return bytes([index]) * 2000

    fields = compute_field.map(range(8))
    fields.wait()
    """,
    """
    def measure_field(index):
        return len(fields[index].result())

    with multiprocessing.get_context("fork").Pool(4) as pool:
        sizes = pool.map(measure_field, range(8))
    del pool
    """,
    """
    open("IGNORED/waiting", "w").close()
    while not os.path.exists("IGNORED/continue"):
        time.sleep(0.1)
    """,
    f"""
    total = sum(int(subprocess.check_output(["cat", f"data/{{index}}.txt"])) for index in range({FILE_COUNT}))
    """,
    "open('total.txt', 'w').write(str(total))\nprint(total)",
]


def run_scenario(workspace):
    def is_restored():
        return workspace.read_json("plan", "analysis.ipynb")["cells"][3]["status"] == "restore"

    def find_unobserved_index():
        """Return the index of a file that is no input of the cell, or 0."""
        inputs = json.dumps(workspace.read_json("why", "total.txt")["inputs"])
        return next((index for index in range(FILE_COUNT) if f"data/{index}.txt" not in inputs), 0)

    workspace.start_cluster(3, 2)
    for index in range(FILE_COUNT):
        workspace.write_file(f"data/{index}.txt", "1")
    cells = [cell.replace("IGNORED", str(workspace.ignored_directory)) for cell in CELLS]
    workspace.write_notebook("analysis.ipynb", cells)
    set_last_pid(FIRST_PID)
    run = workspace.start_process("recell", "run", "analysis.ipynb")
    require_within((workspace.ignored_directory / "waiting").exists, 100)
    if not IS_CONTROL:
        set_last_pid(FIRST_PID)
    (workspace.ignored_directory / "continue").touch()
    require_equal(get_last_line(workspace.wait_for_process(run)), str(FILE_COUNT), "the first total")
    workspace.write_file(f"data/{find_unobserved_index()}.txt", "1001")
    print("plan reports the cell as restored:", is_restored())
    return str(FILE_COUNT + 1000), get_last_line(workspace.require_command("run", "analysis.ipynb"))


enter_pid_namespace()
run_in(TaskWorkspace, run_scenario)
