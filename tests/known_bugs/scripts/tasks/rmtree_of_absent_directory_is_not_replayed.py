"""A reused task that clears its output directory leaves another call's files in a subdirectory.

Trigger: a task calls `shutil.rmtree("out", ignore_errors=True)` and fills `out/events/`. It runs with
threshold=8 while `out` is absent, then with threshold=5, and again with threshold=8. The third run is reused
and keeps the second run's extra files, which a dependent task then counts.
Cause: tracing/recording/input_set.py `_reduce_input` replaces the probe "out is absent" by a listing of `out`
without the task's own names. The subdirectory is one of those names, and `Path.mkdir` or `os.mkdir` does not
probe it, so nothing observes its entries, and no deletion is saved.
Control: `out` exists before the first run, so the deletion is saved.
With `--cell`, the functions run in a notebook's cells under `recell run`.
"""

import sys

from harness import IS_CONTROL, require_equal, run_case

DEFINITIONS = """
    import os, shutil
    from pathlib import Path
    import recell

    @recell.task
    def write_events(threshold):
        shutil.rmtree("out", ignore_errors=True)
        Path("out/events").mkdir(parents=True)
        for value in range(threshold, 10):
            Path(f"out/events/{value}.txt").write_text(str(value))
        return "out/events"

    @recell.task
    def count_events(directory):
        return len(os.listdir(directory))
"""


def run_scenario(workspace):
    def count_events(threshold):
        if "--cell" in sys.argv:
            report = 'Path("count.txt").write_text(str(count_events(directory)))'
            workspace.write_notebook("events.ipynb", [DEFINITIONS, f"directory = write_events({threshold})", report])
            workspace.run_process("recell", "run", "events.ipynb")
        else:
            call = f"count_events.submit(write_events.submit({threshold})).result()"
            workspace.write_file("program.py", f'{DEFINITIONS}\n    Path("count.txt").write_text(str({call}))\n')
            workspace.run_python("program.py")
        return int(workspace.read_file("count.txt"))

    if IS_CONTROL:
        (workspace.directory / "out").mkdir()
    require_equal(count_events(8), 2, "The count for threshold=8")
    require_equal(count_events(5), 5, "The count for threshold=5")
    return 2, count_events(8)


run_case(run_scenario)
