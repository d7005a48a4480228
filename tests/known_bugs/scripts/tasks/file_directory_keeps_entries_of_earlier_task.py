"""A file that one task adds to a received `recell.File` directory is part of that directory for later tasks.

Trigger: a task writes `merged.csv` beside its inputs in the received directory. A task of another script
receives the same directory, and sums its `*.csv` files. The wrong sum is saved.
Cause: client/file.py `_materialize_members` creates writable directories in the shared cache, and neither
detects nor removes entries that are not members. The cache is not tracked.
Control: the first script does not run.
"""

from harness import IS_CONTROL, run_case

PROGRAM = """
    import pathlib, sys
    import recell

    @recell.task
    def sum_values(directory, writes_total):
        total = sum(int(path.read_text()) for path in pathlib.Path(directory).glob("*.csv"))
        if writes_total:
            pathlib.Path(directory, "merged.csv").write_text(str(total))
        return total

    print(sum_values.submit(recell.File("data"), sys.argv[1] == "write").result())
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("data/a.csv", "1")
    workspace.write_file("data/b.csv", "2")
    if not IS_CONTROL:
        workspace.run_python("program.py", "write", may_fail=True)
    return "3", workspace.run_python("program.py", "read")


run_case(run_scenario)
