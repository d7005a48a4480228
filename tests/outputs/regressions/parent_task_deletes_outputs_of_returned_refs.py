"""A task that removes old outputs and returns the Refs of the tasks that write new ones deletes the new ones.

Trigger: a task deletes `out/*`, and returns `write_year.map(years)` without waiting.
Cause: the parent's effects are listed when its function returns (tracing/outputs/output_set.py `list_writes`),
while the paths are absent. execution/worker/results.py `_resolve_attempt` puts those DELETE effects after the
nested tasks' writes, without `merge_effects`, so the client deletes the files that the nested tasks published.
Control: the parent waits for the nested tasks before it returns.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import glob, os, pathlib, sys, time
    import recell

    @recell.task
    def write_year(year):
        time.sleep(0.5)
        pathlib.Path(f"out/{year}.txt").write_text("new")

    @recell.task
    def rebuild_outputs(waits):
        for path in glob.glob("out/*.txt"):
            os.remove(path)
        refs = write_year.map([2001, 2002])
        if waits:
            refs.wait()
        return refs

    rebuild_outputs.submit(sys.argv[1] == "wait").result().result()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    names = ["out/2001.txt", "out/2002.txt"]
    for name in names:
        workspace.write_file(name, "old")
    workspace.get_python_output("program.py", "wait" if IS_CONTROL else "return")
    return dict.fromkeys(names, "new"), {name: workspace.read_file(name) for name in names}


run_in(TaskWorkspace, run_scenario)
