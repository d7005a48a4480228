"""A task cannot import a local `statistics.py` after another client's task used the standard module.

Cause: execution/child/fork_server.py `_import_modules` keeps the standard module in `sys.modules` for all users.
Control: the other client does not run.
"""

from harness import IS_CONTROL, run_case

OTHER_SCRIPT = """
import os, statistics, time
import recell

os.chdir(os.path.dirname(__file__))

@recell.task
def compute_mean(value):
    return statistics.mean([value, 1])

compute_mean.map(range(100)).result()
time.sleep(2)
"""
SCRIPT = """
import importlib
import recell

@recell.task
def get_threshold(module_name):
    return importlib.import_module(module_name).THRESHOLD

try:
    print(get_threshold.submit("statistics").result())
except Exception as error:
    print(repr(error))
"""


def run_scenario(workspace):
    workspace.write_file("../other/client.py", OTHER_SCRIPT)
    workspace.write_file("statistics.py", "THRESHOLD = 30\n")
    workspace.write_file("client.py", SCRIPT)
    if not IS_CONTROL:
        workspace.require_success("python", workspace.root / "other/client.py")
    return "30", workspace.run_python("client.py").get_summary()


run_case(run_scenario)
