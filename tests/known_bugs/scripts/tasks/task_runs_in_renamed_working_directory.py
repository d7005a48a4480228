"""After the project directory is renamed and created again, tasks read and overwrite the renamed directory.

Trigger: `mv project archive`, then a new `project` with another input, and the same script with another
argument, while the cluster stays up. The task returns the archived input and overwrites the archived output.
Cause: execution/child/task_runner.py `adopt_group` changes directory only if the view differs, and `run_task`
restores it through a descriptor, which follows the rename. The paths are recorded as `../archive/...`, so the
client's check passes, and the wrong result is saved and reused.
Control: the cluster is stopped between the two runs.
"""

from harness import IS_CONTROL, require_equal, run_case

PROGRAM = """
    import pathlib, sys
    import recell

    @recell.task
    def scale_input(factor):
        value = int(pathlib.Path("input.txt").read_text()) * factor
        pathlib.Path("output.txt").write_text(str(value))
        return value

    print(scale_input.submit(int(sys.argv[1])).result())
"""


def run_scenario(workspace):
    workspace.environment["RECELL_WORKERS"] = "1"
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("input.txt", "1")
    require_equal(workspace.run_python("program.py", 2), "2", "The first answer")
    workspace.directory.rename(workspace.root / "archive")
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("input.txt", "100")
    if IS_CONTROL:
        workspace.run_process("recell", "cluster", "down")
    actual = {"answer": workspace.run_python("program.py", 3)}
    actual |= {name: workspace.read_file(name) for name in ("output.txt", "../archive/output.txt")}
    workspace.run_process("recell", "cluster", "down")
    actual["answer after a restart"] = workspace.run_python("program.py", 3)
    expected = {
        "answer": "300",
        "output.txt": "300",
        "../archive/output.txt": "2",
        "answer after a restart": "300",
    }
    return expected, actual


run_case(run_scenario)
