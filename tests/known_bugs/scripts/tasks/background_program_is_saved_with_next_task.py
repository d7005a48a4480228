"""A program that one task leaves running has its files and output saved in the result of the next task.

Trigger: a task starts a background program and returns. Another script's task, which writes nothing, runs next
on that slot. Every later reuse of that task prints the program's text and replaces the program's file.
Cause: tracing/seccomp/handler.py `report_running_programs` makes the first task volatile, but
execution/child/task_runner.py `run_task` keeps the process, whose observation and streams the program shares.
Control: the first task waits for the program.
"""

from harness import IS_CONTROL, run_case

STARTING_PROGRAM = """
    import subprocess, sys
    import recell

    @recell.task
    def start_report(command):
        subprocess.run(command, shell=True)

    start_report.submit(sys.argv[1]).result()
"""
PROGRAM = """
    import pathlib, sys, time
    import recell

    @recell.task
    def compute_answer(marker_path):
        pathlib.Path(marker_path).touch()
        time.sleep(3)
        return 42

    print(compute_answer.submit(sys.argv[1]).result())
"""


def run_scenario(workspace):
    workspace.environment["RECELL_WORKERS"] = "1"
    workspace.write_file("starting_program.py", STARTING_PROGRAM)
    workspace.write_file("program.py", PROGRAM)
    marker_path = workspace.ignored_directory / "started"
    report = "echo old report > report.txt; echo report written"
    delay = f"for index in $(seq 300); do test -e {marker_path} || sleep 0.1; done"
    workspace.run_python("starting_program.py", report if IS_CONTROL else f"({delay}; {report}) &")
    workspace.run_python("program.py", marker_path)
    workspace.write_file("report.txt", "new report\n")
    actual = {
        "output": workspace.run_python("program.py", marker_path),
        "report": workspace.read_file("report.txt"),
    }
    return {"output": "42", "report": "new report\n"}, actual


run_case(run_scenario)
