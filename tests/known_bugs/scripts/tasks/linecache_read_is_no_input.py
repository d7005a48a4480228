"""A data file that work reads with `linecache.getline` is no input.

Trigger: a task reads one header line of an ASCII grid with `linecache.getline(path, 1)`. The file changes.
Cause: tracing/hooks/imports.py `install_import_hooks` runs `linecache.updatecache` untraced for every caller,
user code included.
Control: the task reads the line with `open`.
With `--cell`, the function runs in a notebook's cell under `recell run`.
"""

import sys

from harness import IS_CONTROL, require_equal, run_case

SOURCE = """
    import linecache, pathlib
    import recell

    @recell.task
    def read_column_count(path):
        return READ.split()[1]

    pathlib.Path("answer.txt").write_text(CALL)
"""


def run_scenario(workspace):
    source = SOURCE.replace("READ", "pathlib.Path(path).read_text()" if IS_CONTROL else "linecache.getline(path, 1)")
    workspace.write_file("program.py", source.replace("CALL", "read_column_count.submit('grid.asc').result()"))
    workspace.write_notebook("grid.ipynb", [source.replace("CALL", "read_column_count('grid.asc')")])

    def compute_answer(column_count):
        workspace.write_file("grid.asc", f"ncols {column_count}\nnrows 180\n")
        if "--cell" in sys.argv:
            workspace.run_process("recell", "run", "grid.ipynb")
        else:
            workspace.run_python("program.py")
        return int(workspace.read_file("answer.txt"))

    require_equal(compute_answer(360), 360, "The first answer")
    return 1440, compute_answer(1440)


run_case(run_scenario)
