"""One notebook with unlike tasks, detached from its terminal, under a real SLURM whose jobs expire."""

import os
import pty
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


def test_detached_run_survives_expiring_jobs_and_returns_its_failed_task(job_project, tmp_path):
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
        with run_scaler(project.environment["RECELL_CLUSTER"], f"{options} {shape}"):
            assert project.run_command("attach", project.name).stdout == EXPECTED_OUTPUT
            assert project.take_counts()[1] == {"tiny": 200, "threaded": 4, "large": 1}
            edited = project.run([DEFINITIONS.replace("MEMORY", "600M"), *CELLS])
    finally:
        project.run_command("cancel", project.name, exit_code=None)
    assert "".join(edited.texts) == EXPECTED_OUTPUT and edited.counts.keys() <= {"tiny"}
    assert edited.counts["tiny"] <= 1
