"""`recell run --detach` and `--submit`, with `recell attach` and `recell cancel`."""

import json
import os
import pty
import signal
import socket
import subprocess
import sys

import psutil
import pytest

from recell.notebook.controller.run_directory import HEARTBEAT_TIMEOUT, ControllerProcess, RunDirectory
from tests.support.cluster import wait_until
from tests.support.notebooks import Project
from tests.support.slurm import is_slurm_available, run_slurm

# It creates the file `started`, and waits for the file `release`.
WAITING_CELL = """import os, pathlib, time
try:
    pathlib.Path(LOGS, 'started').touch()
    while not os.path.exists(LOGS + '/release'):
        time.sleep(0.05)
finally:
    print('cleaned up')"""
TASK_CELL = "import recell\nprint(recell.task(lambda x: 2 * x).submit(21).result())"


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    project.environment["RECELL_HOME"] = str(tmp_path / "home")
    yield project
    project.run_command("cancel", project.name, exit_code=None)


@pytest.fixture
def slurm(project):
    if not is_slurm_available():
        pytest.skip("needs root, slurmctld, slurmd and munge")
    with run_slurm() as config_path:
        project.environment["SLURM_CONF"] = str(config_path)
        yield


def list_arguments(project, cells):
    project.write_notebook([cell.replace("LOGS", repr(str(project.log_directory))) for cell in cells])
    return ["run", "analysis.ipynb", "--name", project.name, "--report", "../logs/report.json"]


def wait_for_cell(project):
    wait_until((project.log_directory / "started").exists)


def release_cell(project):
    (project.log_directory / "release").touch()


def list_statuses(project):
    report = json.loads((project.log_directory / "report.json").read_text())
    return [cell["status"] for cell in report["cells"]]


def get_directory(project):
    return RunDirectory.find_by_name(project.root / "home/runs", project.name)


def test_run_outlives_its_terminal_and_an_interrupted_attach(project):
    arguments = list_arguments(project, ["print('first')", WAITING_CELL, TASK_CELL])
    command = [sys.executable, "-P", "-m", "recell"]
    options = {"cwd": project.directory, "env": os.environ | project.environment}
    master, slave = pty.openpty()
    script = ["sh", "-c", '"$@" --detach && sleep 600', "sh", *command, *arguments]
    with subprocess.Popen(script, preexec_fn=lambda: os.login_tty(slave), **options) as shell:
        os.close(slave)
        wait_for_cell(project)
        os.close(master)
        assert shell.wait() == -signal.SIGHUP
    with subprocess.Popen(
        [*command, "attach", project.name],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.default_int_handler),
        **options,
    ) as attach:
        assert attach.stdout.readline() == b"first\n"
        attach.send_signal(signal.SIGINT)
        assert b"The run continues" in attach.communicate()[1]
    release_cell(project)
    for name in (project.name, project.name.partition("/")[2]):
        result = project.run_command("attach", name)
        assert result.stdout == "first\ncleaned up\n42\n" and "3 executed, 0 restored" in result.stderr
    assert list_statuses(project) == ["executed"] * 3


def test_attach_exits_with_the_status_of_a_failed_run(project):
    project.run_command(*list_arguments(project, ["1 / 0"]), "--detach")
    assert "ZeroDivisionError" in project.run_command("attach", project.name, exit_code=1).stderr


def test_refusal_is_reported_before_the_command_returns(project):
    arguments = list_arguments(project, ["1"])
    assert "revision" in project.run_command(*arguments, "--name", "a~1", "--detach", exit_code=2).stderr
    assert "--queue needs --submit" in project.run_command(*arguments, "--queue", "a", exit_code=2).stderr
    assert "No detached run has the name 'b'" in project.run_command("attach", "b", exit_code=2).stderr


def test_cancel_interrupts_the_cell_and_keeps_finished_ones(project):
    arguments = list_arguments(project, [TASK_CELL, WAITING_CELL])
    project.run_command(*arguments, "--detach")
    wait_for_cell(project)
    assert "is running" in project.run_command(*arguments, "--detach", exit_code=2).stderr
    assert "Cancelled" in project.run_command("cancel", project.name).stdout
    result = project.run_command("attach", project.name, exit_code=1)
    assert result.stdout == "42\ncleaned up\n" and "Interrupted" in result.stderr
    assert "already ended" in project.run_command("cancel", project.name).stdout
    release_cell(project)
    project.run_command(*arguments, "--detach")
    project.run_command("attach", project.name)
    assert list_statuses(project) == ["restored", "executed"]


def test_killed_controller_is_reported(project):
    project.run_command(*list_arguments(project, [WAITING_CELL]), "--detach")
    wait_for_cell(project)
    psutil.Process(get_directory(project).read_controller().process_id).kill()
    assert "ended without a result" in project.run_command("attach", project.name, exit_code=1).stderr


def test_controller_on_another_machine_is_alive_while_it_updates_its_log(tmp_path):
    directory = RunDirectory.get_for_name(tmp_path, "a")
    directory.path.mkdir()
    directory.event_path.touch()
    controller = ControllerProcess(f"not-{socket.gethostname()}", 1, 0.0)
    assert directory.is_process_alive(controller)
    os.utime(directory.event_path, (0, directory.event_path.stat().st_mtime - HEARTBEAT_TIMEOUT - 1))
    assert not directory.is_process_alive(controller)


def test_batch_job_runs_the_notebook_as_submitted(project, slurm):
    options = ["--submit", "slurm", "--job-memory", "2G"]
    arguments = [*list_arguments(project, [TASK_CELL, WAITING_CELL]), *options]
    assert "sbatch failed" in project.run_command(*arguments, "--queue", "absent", exit_code=1).stderr
    project.run_command(*arguments, "--directive", "--hold")
    project.run_command("cancel", project.name)
    assert "was cancelled" in project.run_command("attach", project.name, exit_code=1).stderr

    project.run_command(*arguments)
    wait_for_cell(project)
    project.run_command("cancel", project.name)
    assert "Interrupted" in project.run_command("attach", project.name, exit_code=1).stderr

    project.run_command(*arguments, "--directive", "--hold")
    project.write_notebook(["raise SystemExit('edited while the job was pending')"])
    job_id = get_directory(project).read_controller().job_id
    subprocess.run(["scontrol", "release", job_id], env=os.environ | project.environment, check=True)
    release_cell(project)
    assert project.run_command("attach", project.name).stdout == "42\ncleaned up\n"
    assert list_statuses(project) == ["restored", "executed"]
