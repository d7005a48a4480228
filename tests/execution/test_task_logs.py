"""`recell logs`"""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import wait_until
from tests.support.notebooks import Project

SOURCE = """
import os, recell, subprocess, sys, time

@recell.task
def report_index(index):
    COUNT('quick')
    print('quick', index)
    if index == 3:
        raise KeyError('private')

@recell.task
def wait_for_gate(label):
    COUNT('waiting')
    print('first line')
    subprocess.run('echo from a program >&2', shell=True)
    print('one', end='', flush=True)
    while not os.path.exists('../logs/gate'):
        time.sleep(0.02)
    print(' line')
    report_index.submit(-1).result()

wait_for_gate.submit('a').result()
report_index.map(range(300)).result(errors='return');
"""


@pytest.mark.parametrize("is_script", [False, True], ids=["notebook", "script"])
def test_logs_follow_running_tasks_until_the_run_ends(cluster, tmp_path, is_script):
    project = Project(tmp_path)
    name = f"{tmp_path.name}.py" if is_script else project.name
    assert "No run of" in project.run_command("logs", name, exit_code=2).stderr
    path = project.write_file(f"{tmp_path.name}.py", SOURCE)
    with project.start_command("logs", name, "-f") as logs, ThreadPoolExecutor() as executor:
        assert "Waiting for one" in logs.stderr.readline()
        run = (
            executor.submit(project.run_python, path) if is_script else executor.submit(project.run, [SOURCE])
        )
        try:
            lines = [logs.stdout.readline(), logs.stdout.readline()]
            wait_until(lambda: project.run_command("logs", name).stdout.endswith("] one\n"), background=run)
        finally:
            (project.log_directory / "gate").touch()
        run.result()
        lines += logs.stdout.readlines()
        assert logs.wait(60) == 0
    prefix = "" if is_script else "cell 1, "
    texts = [re.sub(rf"^\[{prefix}(.*) on worker-\d\]", r"\1", line.rstrip()) for line in lines]
    expected = ["first line", "from a program", "one line", "quick -1"]  # A parent repeats its nested output.
    assert texts[:2] + [text for text in texts[2:] if text.startswith("wait")] == [
        f"wait_for_gate('a') {text}" for text in expected
    ]
    quick_lines = sorted(text for text in texts if text.startswith("report") and " quick " in text)
    assert quick_lines == sorted(f"report_index({index}) quick {index}" for index in range(-1, 300))
    assert "report_index(3) KeyError: 'private'" in texts


def test_logs_omit_the_start_of_a_flood_and_the_tasks_of_other_names(cluster, tmp_path):
    project, other = Project(tmp_path), Project(tmp_path, "other")
    source = """import os, recell, time
def print_text(text):
    COUNT('task')
    print(text * 20_000_000 + '\\nlast line')
    while not os.path.exists('../logs/gate'):
        time.sleep(0.02)
recell.task(print_text).submit(%r).result()"""
    with ThreadPoolExecutor() as executor:
        runs = [executor.submit(project.run, [source % "x"]), executor.submit(other.run, [source % "y"])]

        def read_logs(name):
            process = project.run_command("logs", name, exit_code=None)
            return process if process.stdout.endswith("last line\n") else None

        try:
            wait_until(lambda: read_logs(other.name), background=runs[1])
            process = read_logs(project.name) or wait_until(lambda: read_logs(project.name))
        finally:
            (project.log_directory / "gate").touch()
    assert "1 task(s) are running" in process.stderr and "bytes omitted]" in process.stdout[:200]
    assert "yyy" not in process.stdout and len(process.stdout) < 10_000_000


@pytest.mark.parametrize(
    ("ending", "message"), [("1 / 0", "ZeroDivisionError"), ("os._exit(7)", "exit code 7")]
)
def test_logs_have_the_end_of_a_task_whose_saved_output_is_cut(cluster, tmp_path, ending, message):
    project = Project(tmp_path)
    source = f"""import os, recell, sys, time
def print_lines():
    COUNT('task')
    print('x' * 2_000_000 + '\\nbefore the gate', file=sys.stderr)
    while not os.path.exists('../logs/gate'):
        time.sleep(0.02)
    print('after the gate', file=sys.stderr)
    {ending}
recell.task(print_lines).submit().result(errors='return');"""
    with project.start_command("logs", project.name, "-f") as logs, ThreadPoolExecutor() as executor:
        assert "Waiting for one" in logs.stderr.readline()
        run = executor.submit(project.run, [source])
        try:
            line = next(line for line in iter(logs.stdout.readline, "") if "before the gate" in line)
        finally:
            (project.log_directory / "gate").touch()
        text = logs.stdout.read()
        run.result()
    prefix = line.removesuffix("before the gate\n")  # A crash is repeated, perhaps on another worker.
    lines = [item.removeprefix(prefix) for item in text.splitlines() if item.startswith(prefix)]
    assert lines[0] == "after the gate" and any(message in item for item in lines)
