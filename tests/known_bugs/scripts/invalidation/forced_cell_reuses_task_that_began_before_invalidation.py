"""After `invalidate`, the forced cell reuses the result of a call that was unfinished at the invalidation.

A long task reads something that recell does not observe: here a file below RECELL_IGNORE_PATHS. The user changes the data
and invalidates the cell. While a colleague's run executes the task, the user notices a mistake, corrects the data and
invalidates again. The colleague's run finishes. The user's next run executes the cell, but takes the task's result for
the mistaken data, commits it and removes the invalidation.

Trigger: an attempt of one of the cell's recorded calls begins before `invalidate`, and is saved between it and the next run,
while its caller still waits. With --control, it is saved just before `invalidate`.

Cause (read from the code): `_publish_survivors` in notebook/saving/invalidation.py lists the entries that exist at the
invalidation, and `ForcedTasks._discard_matches` in client/forced_tasks.py keeps every other entry of those calls "because
it is newer". An entry that is saved later may have read its data earlier. `_drop_invalidated_results` in
execution/queue_service.py covers only the attempts whose calls no longer wait.
"""

from tests.support.scenarios.script import IS_CONTROL, require_equal, require_within
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

TASK_SOURCE = """import os, time, recell

@recell.task
def fetch_value():
    with open("{gate}/data.txt") as file:
        value = file.read()
    open("{gate}/started-" + value, "w").close()
    while os.path.exists("{gate}/hold"):  # A long computation.
        sum(range(100_000))
        time.sleep(0.01)
    return value"""


def run_scenario(workspace):
    gate = workspace.ignored_directory
    sources = [TASK_SOURCE.format(gate=gate), "value = fetch_value.submit().result()", "print(value)"]
    write_notebook(workspace.directory / "analysis.ipynb", sources)
    run_arguments = ("run", "analysis.ipynb", "--name", "analysis")

    def invalidate_cell():
        workspace.require_command("invalidate", "analysis", "--cell", 2)

    def finish_task():
        (gate / "hold").unlink()
        require_equal(
            workspace.wait_for_process(colleague_run).get_summary(), "mistaken", "the colleague's result"
        )

    (gate / "data.txt").write_text("old")
    require_equal(workspace.run_command(*run_arguments).get_summary(), "old", "the first result")
    (gate / "data.txt").write_text("mistaken")
    invalidate_cell()
    (gate / "hold").touch()
    colleague_run = workspace.start_process("recell", "run", "analysis.ipynb", "--name", "colleague")
    require_within((gate / "started-mistaken").exists, 100)
    (gate / "data.txt").write_text("correct")
    for step in (finish_task, invalidate_cell) if IS_CONTROL else (invalidate_cell, finish_task):
        step()
    return ["correct"] * 2, [workspace.run_command(*run_arguments).get_summary() for _ in range(2)]


run_in(Workspace, run_scenario)
