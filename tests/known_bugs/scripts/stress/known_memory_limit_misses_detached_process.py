"""`recell node --memory` does not count a subprocess whose parent has exited.

Trigger: a task runs `sh -c 'program &'`, and the program holds 1 GiB for 5 s under a limit of 400 MiB.
Cause: execution/worker/process_tree.py `list_process_tree` follows only parent links.
Control: the program runs in the foreground.
"""

from harness import IS_CONTROL, run_case

SCRIPT = f"""
import subprocess, sys
import recell

@recell.task
def allocate_memory():
    program = 'import time; data = b"x" * 2**30; time.sleep(5); print(len(data))'
    return subprocess.check_output(f"{{sys.executable}} -c '{{program}}' {"" if IS_CONTROL else "&"}", shell=True)

try:
    print("allocated", int(allocate_memory.submit().result()), "bytes")
except recell.TaskError as error:
    print("stopped at the limit" if "memory limit" in str(error) else error)
"""


def run_scenario(workspace):
    workspace.start_cluster(store_count=2, worker_count=0)
    node_file = workspace.cluster_directory / "cluster.toml"
    workspace.start_process("recell", "node", node_file, "--slots", 1, "--memory", "400M")
    workspace.write_file("client.py", SCRIPT)
    return "stopped at the limit", workspace.run_python("client.py", timeout=60).get_summary()


run_case(run_scenario)
