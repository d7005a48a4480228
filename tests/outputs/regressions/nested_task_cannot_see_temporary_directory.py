"""A nested task cannot use its parent's temporary directory.

Trigger: a task writes a file in `tempfile.TemporaryDirectory()` and passes its path to a task, on one machine.
Cause: tracing/seccomp/handler.py `_handle_note` keeps staging if all outputs are in temporary trees
(tracing/outputs/output_set.py `has_shared_entries`), so the directory never exists for other processes.
Control: the script calls the parent's function directly.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import pathlib, sys, tempfile
    import recell

    @recell.task
    def read_part(path):
        return pathlib.Path(path).read_text()

    @recell.task
    def process_archive():
        with tempfile.TemporaryDirectory() as directory:
            pathlib.Path(directory, "part.txt").write_text("values")
            return read_part.submit(f"{directory}/part.txt").result()

    try:
        print(process_archive.submit().result() if sys.argv[1] == "nested" else process_archive())
    except OSError as error:
        print(type(error).__name__)
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    return "values", workspace.get_python_output("program.py", "direct" if IS_CONTROL else "nested")


run_in(TaskWorkspace, run_scenario)
