"""Job shapes, the scheduler's reasons, and the options of dask-jobqueue, under a real SLURM."""

import os
import subprocess
import sys

import pytest

from recell.server.batch.schedulers import Slurm
from tests.server.test_batch_workers import job_project, list_job_states, run_scaler, slurm  # noqa: F401
from tests.support.cluster import run_recell, wait_until
from tests.support.notebooks import Project

# ruff: noqa: F811

IMPORTS = "import subprocess\nfrom dask_jobqueue import SLURMCluster\nfrom distributed import Client\n"


def start_script(cluster_file, directory, source):
    command = [sys.executable, "-c", f"import recell, subprocess, time\n{source}"]
    environment = {**os.environ, "RECELL_CLUSTER": str(cluster_file), "RECELL_IGNORE_PATHS": str(directory)}
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return subprocess.Popen(command, cwd=directory, env=environment, text=True, **pipes)


def test_each_task_gets_a_job_of_the_first_shape_that_fits(slurm, create_cluster, tmp_path):
    cluster_file = create_cluster(stores=1, workers=0).cluster_file
    source = """
def describe_job(index, size=0):
    data = b"x" * (size << 20)
    time.sleep(size and 1)
    return subprocess.getoutput("echo $SLURM_JOB_PARTITION $SLURM_MEM_PER_NODE $CUDA_VISIBLE_DEVICES")

print(recell.task(describe_job).submit(0).result())
print(recell.task(describe_job).submit(1, 400).result())
print(recell.task(describe_job, gpus=1, walltime="1h").submit(2).result())
"""
    options = "--slots=1 --memory=300M --time=30m --idle-timeout=2s --max-jobs=1"
    with run_scaler(cluster_file, f"{options} --shape=memory=1G,queue=bigmem --shape=gpus=1,time=2h"):
        output, errors = start_script(cluster_file, tmp_path, source).communicate(timeout=200)
    assert output.splitlines() == ["main 300", "bigmem 1024", "main 300 0"], errors


def test_client_learns_why_the_scheduler_ended_a_job(slurm, create_cluster, tmp_path):
    cluster_file = create_cluster(stores=1, workers=0).cluster_file
    source = """
def wait_for_second_job():
    if subprocess.getoutput("echo $SLURM_JOB_ID") == "1":
        subprocess.run("scancel 1; sleep 100", shell=True)
    return "finished"

print(recell.task(wait_for_second_job).submit().result())
"""
    with run_scaler(cluster_file, "--slots=1 --max-jobs=1"):
        output, errors = start_script(cluster_file, tmp_path, source).communicate(timeout=200)
    assert output == "finished\n" and "The scheduler ended job-1: CANCELLED after" in errors


def test_invalid_shape_is_refused(tmp_path):
    run_recell("cluster", "init", "--dir", tmp_path)
    for shape, expected in (("cores=4", "'cores'"), ("memory=much", "'much' is not a size")):
        result = run_recell(
            "workers", "slurm", "--cluster", tmp_path / "cluster.toml", "--shape", shape, check=False
        )
        assert result.returncode and expected in result.stderr


def test_cluster_options_reach_the_job(job_project, tmp_path):
    setup = f"""{IMPORTS}
cluster = SLURMCluster(
    cores=2, processes=1, memory="600MiB", job_name="fit", shebang="#!/bin/bash -e",
    job_directives_skip=["--mem"], job_extra_directives=["--mem-per-cpu=512M", "--gres=gpu:2"],
    worker_extra_args=["--resources", "'license=1'", "--lifetime=25m"], log_directory="{tmp_path}/logs",
    local_directory="{tmp_path}/scratch-$SLURM_JOB_ID", job_script_epilogue=["echo epilogue"],
)
cluster.scale(jobs=1)
client = Client(cluster)"""
    task = """
def describe_job():
    data = b"x" * (400 << 20)
    names = "$SLURM_MEM_PER_CPU $CUDA_VISIBLE_DEVICES ${SLURM_JOB_NAME%%-*}"
    return subprocess.getoutput(f"sleep 1; echo {names}")
print(client.submit(describe_job, resources={"license": 1, "GPU": 1}).result())"""
    assert job_project.run([setup, task]).texts[1] == "512 0 fit\n"
    assert list((tmp_path / "scratch-1").iterdir())
    subprocess.run(["scancel", "--batch", "--signal=TERM", "1"], check=True)
    wait_until(lambda: list_job_states() == ["COMPLETED"])
    assert (tmp_path / "logs/1.log").read_text().endswith("epilogue\n")


def test_job_starts_with_a_shared_gpu_an_unset_directory_and_an_alias_of_python(job_project):
    setup = f"""{IMPORTS}
cluster = SLURMCluster(
    cores=2, processes=2, memory="600MiB", n_workers=2, local_directory="$UNSET_DIRECTORY",
    job_extra_directives=["--gres=gpu:1"], worker_extra_args=["--resources GPU=1"],
    python="{os.path.dirname(sys.executable)}/python{sys.version_info.major}.{sys.version_info.minor}",
)
client = Client(cluster)"""
    task = "client.submit(subprocess.getoutput, 'echo $CUDA_VISIBLE_DEVICES', resources={'GPU': 1})"
    assert job_project.run([setup, f"print({task}.result())"]).texts[1] == "0\n"


def test_new_cluster_after_close_runs_its_tasks_on_its_own_queue(job_project):
    source = """
cluster = SLURMCluster(cores=1, memory="1GiB", queue="{queue}", n_workers=1)
client = Client(cluster)
print(client.submit(subprocess.getoutput, "echo $SLURM_JOB_PARTITION", pure=False).result())
client.close()
cluster.close()"""
    result = job_project.run([IMPORTS, source.format(queue="main"), source.format(queue="bigmem")])
    assert result.texts[1:] == ["main\n", "bigmem\n"]
    assert list_job_states().count("COMPLETED") == 1


def test_rejected_job_fails_the_tasks_that_wait_for_it(job_project):
    setup = f"{IMPORTS}client = Client(SLURMCluster(cores=1, memory='1GiB', queue='absent', n_workers=1))"
    result = job_project.run([setup, "client.submit(abs, -1).result()"], exit_code=1)
    assert "invalid partition specified: absent" in result.process.stderr


def test_unsupported_cluster_options_are_refused_by_name(cluster, tmp_path):
    pytest.importorskip("dask_jobqueue")
    source = """
for options, expected in [
    ({"python": "apptainer exec image python"}, "python="),
    ({"worker_command": "dask_cuda.cli"}, "worker_command"),
    ({"worker_extra_args": ["--preload", "setup.py"]}, "--preload in worker_extra_args"),
    ({"job_directives_skip": ["-J"]}, "job_directives_skip"),
    ({"job_extra_directives": ["--job-name=fit"]}, "Set job_name"),
    ({"shebang": "#!/bin/tcsh"}, "shebang="),
]:
    try:
        SLURMCluster(cores=1, memory="1GiB", **options)
    except ValueError as error:
        print(expected in str(error))
SLURMCluster(cores=1, memory="1GiB", interface="ib0");"""
    result = Project(tmp_path).run([IMPORTS, source])
    assert result.texts[1] == "True\n" * 6 and "interface: no effect" in result.process.stderr


def test_cancellation_is_a_reason_only_for_a_job_that_has_started(slurm):
    for options in (["--wrap=scancel $SLURM_JOB_ID; sleep 100"], ["--hold", "--wrap=true"]):
        subprocess.run(["sbatch", "--job-name=short", "--output=/dev/null", *options], check=True)
    scheduler = Slurm()
    scheduler.cancel_jobs(["2"])
    wait_until(lambda: not scheduler.list_jobs("short") and "1" in scheduler.find_end_reasons("short", ["1"]))
    reasons = scheduler.find_end_reasons("short", ["1", "2"])
    assert reasons["1"].startswith("CANCELLED after") and not reasons["2"]
