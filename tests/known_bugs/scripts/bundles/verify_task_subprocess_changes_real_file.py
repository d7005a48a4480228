"""During `verify`, a program that a task started and did not wait for changes a real output file.

Trigger: a task calls `subprocess.Popen` and returns before the program appends to `summary.txt`.
Cause: a task's sandbox ends with the task (tracing/seccomp/supervisor.py). Its remaining subprocesses are not
killed, and their later calls reach the real files.
Control: the task waits for the program.
"""

import time

from harness import SetupError, run_check, write_notebook


def run_scenario(workspace, is_control):
    site = workspace.start_site("author")
    sources = [
        "import subprocess, recell\n@recell.task\ndef write_summary():\n"
        f"    subprocess.Popen('sleep 1; echo row >> summary.txt', shell=True){'.wait()' * is_control}",
        "write_summary.submit().result()",
    ]
    path, output_path = write_notebook(site.directory / "heat.ipynb", sources), site.directory / "summary.txt"
    site.require_output(path)
    time.sleep(4)
    if not output_path.exists():
        raise SetupError("The run did not write summary.txt")
    expected = output_path.read_text()
    site.run_command("verify", path)
    time.sleep(4)
    return repr(expected), repr(output_path.read_text()), output_path.read_text() == expected


run_check(run_scenario)
