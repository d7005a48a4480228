"""A task that rewrites a file and reads it through a symbolic link gets the earlier content.

Promise: a task sees its staged files at their ordinary paths, and gives the result of a local call.
Trigger: `latest.csv` links to `2001.csv`. The task writes `2001.csv`, and then reads `latest.csv`.
Cause: tracing/seccomp/handler.py `_is_staged` resolves only the parents of a path, so the kernel follows the final
link to the real file. Tests of existence and size through the link are wrong too.
Control: the task reads the file by its own name.
"""

from harness import IS_CONTROL, run_case

PROGRAM = """
    import sys
    from pathlib import Path
    import recell

    @recell.task
    def update_table(read_path):
        Path("2001.csv").write_text("new")
        return Path(read_path).read_text()

    print(update_table.submit(sys.argv[1]).result())
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("2001.csv", "old")
    (workspace.directory / "latest.csv").symlink_to("2001.csv")
    return "new", workspace.run_python("program.py", "2001.csv" if IS_CONTROL else "latest.csv")


run_case(run_scenario)
