"""An adapter that one script's task registers with sqlite3 changes the saved result of another script's task.

Trigger: a task calls `sqlite3.register_adapter(float, ...)`. An unrelated task then stores a float.
`sqlite3.register_converter`, `copyreg.pickle`, `decimal.DefaultContext`, the flags of the `decimal` context,
entries of `sys.modules` and `joblib.parallel_config` stay in the process too.
Cause: execution/child/library_changes.py `has_changed` does not detect these changes, and
libraries/setters.py does not list the functions, so the process is reused.
Control: the first script does not run.
"""

from harness import IS_CONTROL, run_case

REGISTERING_PROGRAM = """
    import sqlite3
    import recell

    @recell.task
    def store_rounded_value():
        sqlite3.register_adapter(float, round)
        return sqlite3.connect(":memory:").execute("select ?", [2.75]).fetchone()[0]

    store_rounded_value.submit().result()
"""
PROGRAM = """
    import sqlite3
    import recell

    @recell.task
    def store_value():
        return sqlite3.connect(":memory:").execute("select ?", [1.25]).fetchone()[0]

    print(store_value.submit().result())
"""


def run_scenario(workspace):
    workspace.environment["RECELL_WORKERS"] = "1"
    workspace.write_file("registering_program.py", REGISTERING_PROGRAM)
    workspace.write_file("program.py", PROGRAM)
    if not IS_CONTROL:
        workspace.run_python("registering_program.py")
    return "1.25", workspace.run_python("program.py")


run_case(run_scenario)
