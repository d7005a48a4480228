"""A file that work reads with `h5py.File(path, "r")` and then rewrites with mode "w" is no input.

Trigger: a task loads `state.h5`, doubles the value and saves it to the same path. The user replaces the file
by one with another value. The task is reused: it returns the old answer and overwrites the new file.
Cause: tracing/seccomp/tentative_opens.py `add_open` takes the sequence O_RDONLY, O_RDWR|O_CREAT|O_TRUNC (with or
without O_RDWR between them) for HDF5's examination of a file that it is about to truncate, and discards the
FILE input. A real read through h5py makes exactly one O_RDONLY open.
Control: the task saves to another path.
With `--cell`, the function runs in a notebook's cell under `recell run`. Needs h5py.
"""

import sys

import h5py
from harness import IS_CONTROL, require_equal, run_case

SOURCE = """
    import pathlib
    import h5py
    import recell

    @recell.task
    def double_state(output_path):
        with h5py.File("state.h5", "r") as file:
            value = int(file["value"][()])
        with h5py.File(output_path, "w") as file:
            file["value"] = 2 * value
        return 2 * value

    pathlib.Path("answer.txt").write_text(str(CALL))
"""


def run_scenario(workspace):
    output_path = "next.h5" if IS_CONTROL else "state.h5"
    workspace.write_file("program.py", SOURCE.replace("CALL", f"double_state.submit({output_path!r}).result()"))
    workspace.write_notebook("state.ipynb", [SOURCE.replace("CALL", f"double_state({output_path!r})")])

    def compute_answer(value):
        with h5py.File(workspace.directory / "state.h5", "w") as file:
            file["value"] = value
        if "--cell" in sys.argv:
            workspace.run_process("recell", "run", "state.ipynb")
        else:
            workspace.run_python("program.py")
        return int(workspace.read_file("answer.txt"))

    require_equal(compute_answer(1), 2, "The first answer")
    return 100, compute_answer(50)


run_case(run_scenario)
