"""A nested task ignores the library options that its parent has set.

Trigger: a task submits a task inside `xarray.set_options(arithmetic_join="outer")`. The `decimal` context is
ignored in the same way.
Cause: client/session.py `get_view` captures the options, but inside a task replaces the view by the parent's
own, apart from the working directory and the environment.
Control: the script calls the parent's function directly. Needs xarray.
"""

from harness import IS_CONTROL, run_case

PROGRAM = """
    import sys
    import xarray
    import recell

    @recell.task
    def count_joined_points():
        return (xarray.DataArray([1, 2], {"x": [0, 1]}) + xarray.DataArray([1, 2], {"x": [1, 2]})).size

    @recell.task
    def count_with_outer_join():
        with xarray.set_options(arithmetic_join="outer"):
            return count_joined_points.submit().result()

    print(count_with_outer_join.submit().result() if sys.argv[1] == "nested" else count_with_outer_join())
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    return "3", workspace.run_python("program.py", "direct" if IS_CONTROL else "nested")


run_case(run_scenario)
