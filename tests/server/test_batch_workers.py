"""Scaling decisions, PBS job scripts, and workers under a real SLURM."""

import contextlib
import os
import subprocess
import sys

import msgspec
import pytest

from recell.client.dask.job_prologue import evaluate_assignments
from recell.notebook.replay.lineage import MAX_CHEAP_DURATION
from recell.server.batch.scaling import ScalingPolicy
from recell.server.batch.schedulers import JobResources, Slurm
from tests.support.cluster import RECELL_COMMAND, run_recell, wait_until
from tests.support.notebooks import Project
from tests.support.slurm import is_slurm_available, run_slurm

CLIENT_SCRIPT = """
import json, os, sys, time
import recell

@recell.task
def record_execution(index, duration, log_path):
    with open(log_path, "a") as log:
        print(index, file=log)
    time.sleep(duration)
    return index

count = int(sys.argv[1])
refs = record_execution.map(range(count), duration=float(sys.argv[2]), log_path=sys.argv[3])
assert refs.result() == list(range(count))
"""


def test_jobs_follow_the_queue_within_the_limits():
    policy = ScalingPolicy(slots_per_job=8, min_job_count=0, max_job_count=3)
    assert policy.decide_changes(0, {}, []) == (0, [])
    assert policy.decide_changes(9, {}, []) == (2, [])
    assert policy.decide_changes(9, {"1": "running", "2": "pending"}, []) == (0, [])
    assert policy.decide_changes(900, {"1": "running", "2": "pending"}, ["1"]) == (1, [])
    jobs = {"1": "running", "2": "pending", "3": "pending"}
    assert policy.decide_changes(1, jobs, ["1"]) == (0, ["3"])
    assert policy.decide_changes(0, jobs, ["1"]) == (0, ["3", "2"])
    assert policy.decide_changes(1, {"1": "running"}, []) == (1, [])  # Job 1 is draining.
    assert policy.failed_job_count == 0


def test_jobs_that_never_connect_count_as_failed():
    policy = ScalingPolicy(slots_per_job=1, min_job_count=1, max_job_count=1)
    policy.record_submission("1")
    assert policy.decide_changes(0, {}, []) == (1, [])
    assert policy.failed_job_count == 1
    policy.record_submission("2")
    policy.decide_changes(0, {"2": "running"}, ["2"])
    assert policy.failed_job_count == 0


def test_suspended_jobs_are_no_capacity_but_count_towards_the_limit():
    policy = ScalingPolicy(slots_per_job=1, min_job_count=0, max_job_count=2)
    policy.record_submission("1")
    assert policy.decide_changes(1, {"1": "suspended"}, []) == (1, [])
    assert policy.decide_changes(9, {"1": "suspended", "2": "suspended"}, []) == (0, [])
    assert policy.failed_job_count == 0


def test_wrapper_receives_the_command_of_the_worker(tmp_path):
    run_recell("cluster", "init", "--dir", tmp_path)
    options = ["--cluster", tmp_path / "cluster.toml", "--wrapper", "echo 'an image'", "--print-script"]
    output = subprocess.check_output("bash", input=run_recell("workers", "slurm", *options).stdout, text=True)
    assert output.startswith(f"an image {sys.executable} -P -m recell node ")


def test_pbs_script_requests_the_resources(tmp_path):
    run_recell("cluster", "init", "--dir", tmp_path / "a b")
    options = "--slots 4 --threads 2 --memory 32G --time 26h --queue normal --owner-only --print-script"
    script = run_recell("workers", "pbs", "--cluster", tmp_path / "a b/cluster.toml", *options.split()).stdout
    subprocess.run(["bash", "-n"], input=script, text=True, check=True)
    for expected in (
        "#PBS -l select=1:ncpus=8:mem=32768mb",
        "#PBS -l walltime=26:00:00",
        "#PBS -q normal",
        "OMP_NUM_THREADS=2",
        "--lifetime=93000s",
        "--owner-only",
        "a b/cluster.toml'",
    ):
        assert expected in script


@pytest.fixture
def slurm(monkeypatch):
    if not is_slurm_available():
        pytest.skip("needs root, slurmctld, slurmd and munge")
    with run_slurm() as config_path:
        monkeypatch.setenv("SLURM_CONF", str(config_path))
        yield


@contextlib.contextmanager
def run_scaler(cluster_file, options):
    command = [
        *RECELL_COMMAND,
        "workers",
        "slurm",
        "--cluster",
        cluster_file,
        "--interval=0.5s",
        "--memory=2G",
    ]
    with subprocess.Popen([*command, *options.split()]) as process:
        try:
            yield
            assert process.poll() is None
        finally:
            process.terminate()


def run_each_task_once(cluster_file, directory, count, duration):
    log_path = directory / "log" / "executions"
    log_path.parent.mkdir()
    environment = {
        **os.environ,
        "RECELL_CLUSTER": str(cluster_file),
        "RECELL_IGNORE_PATHS": str(log_path.parent),
    }
    command = [sys.executable, "-c", CLIENT_SCRIPT, str(count), str(duration), log_path]
    subprocess.run(command, cwd=directory, env=environment, check=True, timeout=200)
    assert sorted(map(int, log_path.read_text().split())) == list(range(count))


def list_job_states():
    return subprocess.check_output(["squeue", "--noheader", "--states=all", "--format=%T"], text=True).split()


def test_slurm_commands_ignore_the_defaults_of_the_shell(slurm, tmp_path, monkeypatch):
    scheduler = Slurm()
    resources = JobResources(
        name="w", cpu_count=1, memory_bytes=1 << 28, time_limit=600, log_directory=str(tmp_path)
    )
    script = scheduler.render_script(resources, ["sleep 120"])
    with monkeypatch.context() as shell:
        for name in ("SBATCH_JOB_NAME", "SQUEUE_PARTITION", "SCANCEL_PARTITION"):
            shell.setenv(name, "other")
        for name in ("SBATCH_TIMELIMIT", "SBATCH_MEM_PER_CPU", "SBATCH_WAIT"):
            shell.setenv(name, "1")
        started_id = scheduler.submit_job(resources, script)
        pending_id = scheduler.submit_job(msgspec.structs.replace(resources, directives=("--hold",)), script)
        wait_until(lambda: scheduler.list_jobs("w") == {started_id: "running", pending_id: "pending"})
        scheduler.cancel_pending_jobs("w", [started_id, pending_id])
        assert scheduler.list_jobs("w") == {started_id: "running"}
    assert subprocess.check_output(["squeue", "--noheader", "--format=%l %m"]) == b"10:00 256M\n"
    subprocess.run(["scontrol", "suspend", started_id], check=True)
    assert scheduler.list_jobs("w") == {started_id: "suspended"}
    scheduler.cancel_jobs([started_id])
    wait_until(lambda: set(list_job_states()) == {"CANCELLED"})


def test_slurm_jobs_scale_up_from_zero_and_back(slurm, create_cluster, tmp_path):
    cluster_file = create_cluster(stores=1, workers=0).issue_credential("alice")
    with run_scaler(cluster_file, "--slots=1 --max-jobs=3 --idle-timeout=5s --owner-only"):
        run_each_task_once(cluster_file, tmp_path, count=20, duration=0.2)
        wait_until(lambda: set(list_job_states()) <= {"COMPLETED", "CANCELLED"})
    result = run_recell(
        "workers", "slurm", "--cluster", cluster_file, "--min-jobs=1", "--queue=absent", check=False
    )
    assert result.returncode == 1 and "partition" in result.stderr


def test_slurm_jobs_drain_before_the_time_limit_and_are_replaced(slurm, create_cluster, tmp_path):
    cluster_file = create_cluster(stores=1, workers=0).cluster_file
    with run_scaler(cluster_file, "--slots=1 --max-jobs=1 --time=2m --drain-time=116s"):
        run_each_task_once(cluster_file, tmp_path, count=6, duration=1.5)
        wait_until(lambda: set(list_job_states()) <= {"COMPLETED", "CANCELLED"})
    assert list_job_states().count("COMPLETED") >= 2


def test_slurm_cluster_of_a_notebook_starts_workers_also_when_its_cell_is_restored(
    slurm, create_cluster, tmp_path
):
    pytest.importorskip("dask_jobqueue")
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(create_cluster(stores=1, workers=0).issue_credential("alice"))
    project.name = "alice/jobs"
    setup = (
        "from dask_jobqueue import SLURMCluster\nfrom distributed import Client\n"
        "cluster = SLURMCluster(cores=2, processes=2, memory='2GiB', walltime='20', queue='main')\n"
        "cluster.scale(2)\nclient = Client(cluster)"
    )
    assert project.run([setup, "client.submit(abs, -1).result()"]).texts[1] == "1\n"
    job_id, *resources = subprocess.check_output(
        ["squeue", "--noheader", "--format=%i %c %m %l"], text=True
    ).split()
    assert resources == ["2", "2G", "20:00"]
    Slurm().cancel_jobs([job_id])
    wait_until(lambda: list_job_states() == ["CANCELLED"])
    assert (project.run().executed, list_job_states()) == ([], ["CANCELLED"])
    edited = project.run([setup, "client.submit(abs, -2).result()"])
    assert (edited.executed, edited.texts[1]) == ([2], "2\n")


@pytest.mark.parametrize(
    ("commands", "expected"),
    [
        (["export A=1 B='x; $A' # text", "unset C"], {"A": "1", "B": "x; $A", "C": None}),
        (["module load hdf5; export A=$ROOT/a", 'export B="${A}/b"'], {"A": "/data/a", "B": "/data/a/b"}),
        (["export A=1", 'export A="$(touch marker)"', "export B=$A", "export C=`touch marker`"], {}),
        (["export A=1 > marker", "touch marker", "false && export B=1"], {}),
        (["export A=${SLURM_JOB_ID:-0}", "export B=$UNSET_NAME", "export TMPDIR=/scratch"], {}),
        (["export A=1", "if false; then", "export B=2", "fi"], {"A": "1"}),
    ],
)
def test_only_plain_assignments_of_a_prologue_are_evaluated(commands, expected, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("ROOT", "/data")
    assert evaluate_assignments(commands) == expected
    assert not list(tmp_path.iterdir())


def test_tasks_get_the_variables_of_the_job_prologue(job_project):
    def run_notebook(grid_name, variable_name, **options):
        prologue = [f"export GRID={grid_name}", "export JOB_DIRECTORY=/scratch/$SLURM_JOB_ID"]
        setup = build_cluster_cell(prologue)
        reader = f"print(client.submit(lambda: os.getenv({variable_name!r})).result(), os.getenv('GRID'))"
        return job_project.run([setup, reader, "client.submit(lambda: COUNT('other')).result()"], **options)

    assert run_notebook("coarse", "GRID").texts[1] == "coarse None\n"
    assert run_notebook("coarse", "JOB_DIRECTORY").texts[1].startswith("/scratch/")
    edited = run_notebook("fine", "GRID")
    assert (edited.texts[1], edited.counts["other"]) == ("fine None\n", 0)
    assert not {2, 3}.intersection(run_notebook("fine", "GRID").executed)


def cancel_jobs():
    """The idle jobs of earlier prologues would hold the few CPUs of the test's SLURM for two minutes."""
    subprocess.run(["scancel", f"--user={os.getuid()}"], check=True)


def build_cluster_cell(prologue):
    return (
        "import os, subprocess\nfrom dask_jobqueue import SLURMCluster\nfrom distributed import Client\n"
        f"cluster = SLURMCluster(cores=1, memory='2GiB', job_script_prologue={prologue})\n"
        "cluster.scale(jobs=1)\nclient = Client(cluster)"
    )


@pytest.fixture
def job_project(slurm, create_cluster, tmp_path):
    """Its tasks can run only in jobs."""
    pytest.importorskip("dask_jobqueue")
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(create_cluster(stores=1, workers=0).issue_credential("alice"))
    project.name = "alice/prologue"
    (site_directory := project.directory / "site-packages").mkdir()
    project.environment["PYTHONPATH"] = str(site_directory)
    return project


def test_tasks_get_the_exports_of_a_sourced_file(job_project):
    project = job_project
    project.environment |= {"LEVEL": "kernel", "REMOVED": "kernel"}
    project.write_file("model.sh", "echo $GRID")
    expressions = [
        "os.getenv('GRID', '')",
        "subprocess.getoutput('sh model.sh')",
        "os.environ.copy().get('GRID', '')",
        "os.environ['LEVEL'], os.getenv('REMOVED')",
        "COUNT('debug') and os.getenv('DEBUG')",
        "COUNT('other') and None",
    ]
    cells = [f"print(client.submit(lambda: ({item})).result())" for item in expressions]
    assert project.run([build_cluster_cell([]), *cells]).texts[1:5] == [*["\n"] * 3, "('kernel', 'kernel')\n"]
    setup = build_cluster_cell([f"source {project.directory}/setup.sh"])
    for grid_name, expected_counts in (("fine", {"debug": 1}), ("fine", {}), ("coarse", {"debug": 1})):
        project.write_file("setup.sh", f"export GRID={grid_name} LEVEL=job; unset REMOVED")
        cancel_jobs()
        result = project.run([setup, *cells])
        assert result.texts[1:] == [*[f"{grid_name}\n"] * 3, "('job', None)\n", "None\n", "None\n"]
        assert result.counts == expected_counts


def test_library_of_a_task_gets_a_computed_export(job_project):
    job_project.write_file("site-packages/grids.py", "import os\nNAME = os.getenv('GRID')")
    reader = "import grids\nprint(client.submit(lambda: COUNT('task') and grids.NAME).result())"
    for grid_name, expected_count in (("fine", 1), ("fine", 0), ("coarse", 1)):
        cancel_jobs()
        result = job_project.run([build_cluster_cell([f"export GRID=$(echo {grid_name})"]), reader])
        assert (result.texts[1], result.counts["task"]) == (f"{grid_name}\n", expected_count)


@pytest.fixture
def pending_project(cluster, tmp_path):
    """Its jobs never start, so the cluster's own workers run the tasks."""
    pytest.importorskip("dask_jobqueue")
    project = Project(tmp_path)
    for name, output in (("sbatch", "echo 1"), ("squeue", ""), ("scancel", "")):
        project.write_file(f"bin/{name}", f"#!/bin/sh\n{output}").chmod(0o755)
    project.environment["PATH"] = f"{project.directory / 'bin'}:{os.environ['PATH']}"
    return project


def test_prologue_that_extends_the_path_reruns_only_the_cells_whose_tasks_use_it(pending_project):
    project = pending_project
    cells = [
        "print(client.submit(lambda: 1).result())",
        "print(client.submit(lambda: subprocess.check_output('model', text=True)).result())",
        "print(client.submit(lambda: os.environ['PATH'].split(':')[0]).result())",
    ]
    setup = build_cluster_cell(["export PATH=$TOOLS:$PATH"])
    for version, expected in (("old", {2, 3, 4}), ("new", {3, 4})):
        path = project.write_file(f"{version}/model", f"#!/bin/sh\necho {version}")
        path.chmod(0o755)
        project.environment["TOOLS"] = str(path.parent)
        result = project.run([setup, *cells])
        assert result.texts[2:] == [f"{version}\n\n", f"{path.parent}\n"]
        assert set(result.executed) - {1} == expected, result.process.stderr


def test_only_a_prologue_of_plain_assignments_lets_other_workers_run_tasks(pending_project):
    project = pending_project
    project.write_file("bin/sbatch", "#!/bin/sh\necho invalid account >&2; exit 1")
    reader = "print(client.submit(lambda: COUNT('task') and os.getenv('GRID', 'default')).result())"
    result = project.run([build_cluster_cell(["source setup.sh"]), reader], exit_code=1)
    assert "invalid account" in result.process.stderr and not result.counts
    prologue = ["export OMP_NUM_THREADS=1", "export OTHER=1"]
    assert project.run([build_cluster_cell(prologue), reader]).texts[1] == "default\n"


def test_library_result_is_not_reused_under_a_prologue_that_adds_its_variable(job_project):
    job_project.write_file("site-packages/grids.py", "import os\nNAME = os.getenv('GRID')")
    reader = "import grids\nprint(client.submit(lambda: grids.NAME).result())"
    job_project.run([build_cluster_cell([]), reader])
    assert job_project.run([build_cluster_cell(["export GRID=$(echo fine)"]), reader]).texts[1] == "fine\n"


@pytest.mark.parametrize("colleague_variables", [{}, {"GRID": "coarse"}])
def test_export_that_equals_the_shell_of_the_first_user_counts_for_a_colleague(
    job_project, colleague_variables
):
    project, environment = job_project, job_project.environment.copy()
    project.write_file("site-packages/grids.py", "import os\nNAME = os.getenv('GRID')")
    reader = "import grids\nprint(client.submit(lambda: COUNT('task') and grids.NAME).result())"
    project.environment = environment | colleague_variables
    project.run([build_cluster_cell([]), reader])
    cancel_jobs()
    setup = build_cluster_cell(["export GRID=$(echo fine)"])
    project.environment = environment | {"GRID": "fine"}
    assert project.run([setup, reader]).texts[1] == "fine\n"
    # The first user's job is still connected, and has not recorded GRID as an export.
    project.environment = environment | colleague_variables
    assert project.run([setup, reader]).texts[1] == "fine\n"
    project.environment = environment | {"GRID": "fine", "UNRELATED_VARIABLE": "1"}
    assert not project.run([setup, reader]).counts


def test_prologue_is_probed_once_and_keeps_the_results_that_read_no_export(job_project, tmp_path):
    project = job_project
    project.write_file("site-packages/grids.py", "import os\nNAME = os.getenv('GRID')")
    project.write_file("site-packages/units.py", "import os\nNAME = os.getenv('UNITS')")
    project.write_file("setup.sh", "export GRID=fine")
    # A cheaper cell would execute again after any edit of the cell that uses the same libraries before it.
    delay = f"import time\ntime.sleep({MAX_CHEAP_DURATION + 0.2})\n"
    cells = [
        delay + "import units\nprint(client.submit(lambda: COUNT('units') and units.NAME).result())",
        delay + "import grids\nprint(grids.NAME)",
        "print(client.submit(lambda: COUNT('grids') and grids.NAME).result())",
    ]
    project.run([build_cluster_cell([]), *cells])
    cancel_jobs()
    prologue = [f"source {project.directory}/setup.sh"]
    result = project.run([build_cluster_cell(prologue), *cells])
    assert (result.texts[3], result.counts) == ("fine\n", {"grids": 1}) and 2 not in result.executed
    project.run_command("export", project.name, tmp_path / "bundle", "--allow-env", "RECELL_*")
    # Without a working sbatch, neither another activation nor an unknown prologue loses the reuse.
    project.write_file("bin/sbatch", f"#!{sys.executable}\nCOUNT('sbatch')\nraise SystemExit(1)").chmod(0o755)
    project.environment["PATH"] = f"{project.directory / 'bin'}:{os.environ['PATH']}"
    for other_prologue, is_probed in (
        (["conda activate other", *prologue], False),
        (["module load other"], True),
    ):
        result = project.run([build_cluster_cell(other_prologue), *cells[:2]])
        assert result.executed == [1], result.process.stderr
        assert (result.counts["sbatch"] > 0) == is_probed


def test_pbs_cluster_of_a_notebook_keeps_its_resources(cluster, tmp_path):
    pytest.importorskip("dask_jobqueue")
    source = (
        "from dask_jobqueue import PBSCluster\nprint(PBSCluster(cores=4, memory='8GiB', walltime='02:00:00', "
        "account='P1', job_script_prologue=['module load hdf5']).job_script())"
    )
    script = Project(tmp_path).run([source]).texts[0]
    for expected in (
        "ncpus=4:mem=8192mb",
        "walltime=02:00:00",
        "-A P1",
        "module load hdf5",
        sys.executable,
        "--owner-only",
    ):
        assert expected in script
