"""`gc` deleted the tasks that a committed cell had submitted from a subprocess, so its results changed.

The cell runs a script that maps a random task. With --fork, a process of `multiprocessing` does so, and with --task,
a task runs the script. With --export there is no `gc`, and the partner must get the author's result.
--control submits the tasks in the cell, which also runs every time.
"""

# cases: default --fork --task --export

import sys

from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL, require_condition, require_equal, wait_until
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

MODULE = """
import os, recell
@recell.task
def draw_sample(index):
    return os.urandom(3000)
def summarize_samples():
    return b"".join(sample[:2] for sample in draw_sample.map(range(4)).result()).hex()
if __name__ == "__main__":
    print(summarize_samples())
"""
SUBPROCESS_CELL = "print(subprocess.check_output([sys.executable, 'simulate.py'], text=True).strip())"
FORK_CELL = """
with multiprocessing.get_context("fork").Pool(1) as pool:
    print(pool.apply(simulate.summarize_samples))
"""
TASK_CELL = """
import recell
def run_script():
    return subprocess.check_output([sys.executable, 'simulate.py'], text=True).strip()
print(recell.task(run_script).submit().result())
"""
CONTROL_CELL = """
with open("run.log", "a") as log:
    log.write("started\\n")
print(simulate.summarize_samples())
"""


def run_analysis(site):
    return get_last_line(site.require_command("run", "analysis.ipynb"))


def check_results(sites):
    site = sites.create_site("author")
    site.environment["RECELL_WORKERS"] = "2"  # A task does not release its slot while its subprocess waits.
    site.write_file("simulate.py", MODULE)
    site.write_file("run.log", "")
    source = FORK_CELL if "--fork" in sys.argv else TASK_CELL if "--task" in sys.argv else SUBPROCESS_CELL
    source = CONTROL_CELL if IS_CONTROL else source
    site.write_notebook("analysis.ipynb", ["import multiprocessing, subprocess, sys, simulate", source])
    expected = run_analysis(site)
    require_equal(run_analysis(site), expected, "the result of the second run")
    if "--export" in sys.argv:
        author, site = site, sites.create_site("partner")
        sites.transfer_bundle(author, site, "--with-inputs")
    else:
        # The session of a process that exits without its handlers protects the results until it expires.
        is_collected = wait_until(
            lambda: not site.read_json("gc", "--keep-unused", "0s")["open_sessions"], 300, 3
        )
        require_condition(is_collected, "a session stayed open")
    return expected, run_analysis(site)


if __name__ == "__main__":
    run_in(Sites, check_results)
