"""A task that declares a whole GPU starts on a device that another task is using.

Trigger: a worker has 2 GPUs. Two tasks with `gpus=0.5` are running when a task with `gpus=1` is submitted. The two
    fractions get one device each, and the third task starts at once on one of those. On real hardware, that
    overcommits the device's memory.
Cause (read from the code): `Devices.assign_devices` (execution/worker/devices.py) takes the least loaded device,
    which spreads fractions, while admission (worker/capacity.py) only compares the total amount.
Control: one task with `gpus=1` runs in place of the two fractions.
"""

import json

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

SCRIPT = """
import json, os, sys, time, recell

def hold_device(name, directory, timeout):
    start_time, devices = time.time(), os.environ["CUDA_VISIBLE_DEVICES"]
    open(f"{directory}/{name}", "w").close()
    while not os.path.exists(f"{directory}/whole") and time.time() < start_time + timeout:
        time.sleep(0.05)
    time.sleep(1)
    return devices, start_time, time.time()

directory, amounts, refs = sys.argv[1], json.loads(sys.argv[2]), []
for index, amount in enumerate(amounts):
    refs.append(recell.task(hold_device, gpus=amount).submit(f"first-{index}", directory, 40))
    deadline = time.time() + 60
    while not os.path.exists(f"{directory}/first-{index}") and time.time() < deadline:
        time.sleep(0.05)
whole = recell.task(hold_device, gpus=1).submit("whole", directory, 0).result()
print(json.dumps([whole, *(ref.result() for ref in refs)]))
"""


def run_scenario(workspace):
    workspace.environment.pop("CUDA_VISIBLE_DEVICES", None)
    workspace.start_cluster(1, 0)
    workspace.start_logged_process("worker", "recell", "node", "--slots", 4, "--gpus", 2)
    workspace.write_file("script.py", SCRIPT)
    amounts = [1] if IS_CONTROL else [0.5, 0.5]
    output = workspace.get_python_output("script.py", workspace.ignored_directory, json.dumps(amounts))
    (device, start_time, end_time), *others = json.loads(output)
    sharing_count = sum(item[0] == device and item[1] < end_time and start_time < item[2] for item in others)
    template = "{} other task(s) used the device of the task with gpus=1"
    return template.format(0), template.format(sharing_count)


run_in(TaskWorkspace, run_scenario)
