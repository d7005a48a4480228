"""A run commits two results of one task, because a colleague's first run after `invalidate` replaces the result meanwhile.

Alice invalidates a cell that used parameter=1. Bob's run draws a sample for parameter=2, and continues with a long cell.
Alice now runs with parameter=2. Her cell is forced, so it discards Bob's result and draws another. Bob's next task makes
the same call and gets hers. He commits cells that used both samples, with exit status 0 and no notice.

Trigger: the forced cell has other variables than the invalidated one, and shares a call with a run in progress.
--control leaves `invalidate` out.

Cause (read from the code): `select_invalidation_markers` in notebook/saving/forced_execution.py forces the notebook's next
execution whatever its variables. `ForcedTasks._discard_matches` in client/forced_tasks.py keeps newer results only of the
calls that `invalidate` listed. The other run does not notice that an earlier cell's task has been replaced.
"""

from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

TASK_SOURCE = """import os, random, time, recell

@recell.task
def draw_sample(parameter):
    return random.random()

@recell.task
def summarize_sample(parameter):
    return draw_sample.submit(parameter).result()"""


def run_scenario(workspace):
    gate = workspace.ignored_directory

    def start_run(user, parameter, *later_sources):
        sources = [
            TASK_SOURCE,
            f"parameter, author = {parameter}, {user!r}",
            "sample, title = draw_sample.submit(parameter).result(), author.title()",
            *later_sources,
        ]
        write_notebook(workspace.root / user / "analysis.ipynb", sources)
        return workspace.start_process(
            "recell", "run", "analysis.ipynb", "--name", user, cwd=workspace.root / user
        )

    workspace.wait_for_process(start_run("alice", 1))
    if not IS_CONTROL:
        workspace.require_command("invalidate", "alice", "--cell", 3)
    waiting_source = f'open("{gate}/started", "w").close()\nwhile not os.path.exists("{gate}/release"):\n    time.sleep(0.05)'
    bob = start_run("bob", 2, waiting_source, "print(summarize_sample.submit(parameter).result() == sample)")
    require_within((gate / "started").exists, 60)
    workspace.wait_for_process(start_run("alice", 2, "print(sample)"))
    (gate / "release").touch()
    return "True", workspace.wait_for_process(bob).get_summary()


run_in(Workspace, run_scenario)
