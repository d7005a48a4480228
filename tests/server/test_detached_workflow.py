"""One notebook with unlike tasks, detached from its terminal, under a real SLURM whose jobs expire."""

import json
import os
import pty
import re
import signal
import subprocess

from tests.server.test_batch_workers import job_project, run_scaler, slurm  # noqa: F401
from tests.support.cluster import RECELL_COMMAND, wait_until

# ruff: noqa: F811

DEFINITIONS = """
import recell, subprocess, time

@recell.task
def invert_offset(index):
    COUNT('tiny')
    return 1 / (index - 7)

@recell.task(cpus=2)
def read_thread_count(index):
    COUNT('threaded')
    print('threaded task', index)
    time.sleep(1.5)
    return subprocess.getoutput('echo $OMP_NUM_THREADS $SLURM_JOB_ID').split()

@recell.task(memory='MEMORY')
def allocate_memory(size):
    COUNT('large')
    return len(b'x' * (size << 20)) >> 20, subprocess.getoutput('echo $SLURM_JOB_PARTITION')
"""
CELLS = [
    """tiny, threaded = invert_offset.map(range(200)), read_thread_count.map(range(4))
large = allocate_memory.submit(400)
thread_counts, job_ids = map(set, zip(*threaded.result()))
print(thread_counts, len(job_ids) > 1, large.result())""",
    """values = tiny.result(errors='return')
print([(index, type(item).__name__) for index, item in enumerate(values) if isinstance(item, Exception)])""",
]
EXPECTED_OUTPUT = "{'2'} True (400, 'bigmem')\n[(7, 'ZeroDivisionError')]\n"


def remove_task_output(text):
    text, count = re.subn(r"threaded task \d\n", "", text)
    assert count == 4
    return text


def check_inspection(project, logs):
    """Every job of the first shape has expired, or soon will, and no terminal has seen the run."""
    assert re.search(r"\[cell 2, read_thread_count\((\d)\) on \S+\] threaded task \1\n", logs), logs
    profile = json.loads(project.run_command("profile", project.name, "--json").stdout)
    functions = {item["name"]: item for item in profile["functions"]}
    counts = {name: (item["task_count"], item["failed_count"]) for name, item in functions.items()}
    assert counts == {"invert_offset": (200, 1), "read_thread_count": (4, 0), "allocate_memory": (1, 0)}
    assert functions["read_thread_count"]["core_s"] >= 4 * 1.5 * 2
    assert functions["allocate_memory"]["peak_memory"] > 400 << 20 > functions["invert_offset"]["peak_memory"]
    assert len(profile["cells"][0]["workers"]) >= 3
    (failure,) = project.run_command("debug", project.name, "--list").stdout.splitlines()[1:]
    assert "invert_offset(7)" in failure and "ZeroDivisionError" in failure
    with project.start_command("debug", project.name) as debugger:
        assert "(Pdb) 700\n" in debugger.communicate("p index * 100\n", timeout=60)[0]
    project.take_counts()


def test_detached_run_survives_expiring_jobs_and_its_failed_task_is_debugged(job_project, tmp_path):
    project = job_project
    project.environment["RECELL_HOME"] = str(tmp_path / "home")
    project.write_notebook([DEFINITIONS.replace("MEMORY", "500M"), *CELLS])
    command = [*RECELL_COMMAND, "run", "analysis.ipynb", "--name", project.name, "--detach"]
    master, slave = pty.openpty()
    try:
        with subprocess.Popen(
            ["sh", "-c", '"$@" && touch ../logs/detached && sleep 600', "sh", *command],
            preexec_fn=lambda: os.login_tty(slave),
            cwd=project.directory,
            env=os.environ | project.environment,
        ) as shell:
            os.close(slave)
            wait_until((project.log_directory / "detached").exists)
            os.close(master)
            assert shell.wait() == -signal.SIGHUP
        options = "--slots=2 --memory=300M --max-jobs=1 --time=2m --drain-time=116s --idle-timeout=1s"
        shape = "--shape=slots=1,memory=1G,queue=bigmem,time=10m"
        with (
            project.start_command("logs", project.name, "-f") as logs,
            run_scaler(project.environment["RECELL_CLUSTER"], f"{options} {shape}"),
        ):
            assert remove_task_output(project.run_command("attach", project.name).stdout) == EXPECTED_OUTPUT
            assert project.take_counts()[1] == {"tiny": 200, "threaded": 4, "large": 1}
            check_inspection(project, logs.communicate(timeout=60)[0])
            edited = project.run([DEFINITIONS.replace("MEMORY", "600M"), *CELLS])
    finally:
        project.run_command("cancel", project.name, exit_code=None)
    assert remove_task_output("".join(edited.texts)) == EXPECTED_OUTPUT and edited.counts.keys() <= {"tiny"}
    assert edited.counts["tiny"] <= 1
