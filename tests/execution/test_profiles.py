"""`recell profile`, and the task counts of `recell plan`."""

import json
import random

import msgspec
import pytest

from recell.execution.messages import Usage
from recell.execution.profiling.calls import CallDescription
from recell.execution.profiling.client import RunProfile
from recell.execution.profiling.database import ProfileDatabase, StoredPart
from recell.execution.profiling.messages import MAX_RUN_COUNT, ProfiledRun
from recell.execution.profiling.records import CellProfile, MeasuredTask, Timeline
from recell.notebook.reporting.profile_summary import summarize_profile
from tests.support.kernels import start_kernel
from tests.support.notebooks import Project

START_TIME = 4e9
DEFINITIONS = """
import os, recell, subprocess, sys, time

@recell.task
def identity(value):
    return value

@recell.task
def allocate(size):
    COUNT('allocate')
    start_time, data = time.process_time(), b'x' * (size << 20)
    while time.process_time() < start_time + 0.2:
        pass

@recell.task
def pause(duration):
    COUNT('pause')
    time.sleep(duration)

@recell.task
def fail(crashes):
    os._exit(1) if crashes else 1 / 0

@recell.task
def submit_nested(salt):
    return identity.map([salt + '1', salt + '2']).result()
"""


def add_task(cell, worker, start, duration, cpu_time):
    call, end_time = CallDescription("f", f"{start} {worker}", ()), START_TIME + start + duration
    task = MeasuredTask(call, worker, end_time, duration, cpu_time, 0, False)
    cell.add_usage(Usage(0, duration, duration, cpu_time), task, 1, 2)


def summarize_cell(cell):
    return summarize_profile(RunProfile(ProfiledRun("", "", "", 0, 0, 0, 0), [cell], 0))


def get_profile(project, *arguments):
    return json.loads(project.run_command("profile", *arguments, "--json").stdout)


def test_summary_says_when_the_workers_finished_and_what_they_did_until_then():
    cell = CellProfile(1, Timeline(START_TIME, START_TIME))
    for index, duration in enumerate([10, 20, 30, 40, 50, 60, 70, 80, 90, 400]):
        add_task(cell, f"worker-{index}", 2, duration, duration / 2)
    (summary,) = summarize_cell(cell).cells
    assert (summary.first_task_s, summary.p50_s, summary.p90_s, summary.end_s) == (2, 52, 92, 402)
    shares = summary.computing_share, summary.waiting_share, summary.idle_share
    assert shares == pytest.approx((0.25, 0.25, 0.5), abs=0.01)
    assert summary.last_task.worker == "worker-9"
    assert summary.last_function_median_s == pytest.approx(50, rel=0.05)


def test_parts_of_several_queues_merge_into_a_profile_of_bounded_size():
    generator = random.Random(0)
    whole, *parts = (CellProfile(1, Timeline(START_TIME, START_TIME)) for _ in range(4))
    for index in range(20_000):
        task = f"worker-{index % 7}", index * 0.5, generator.lognormvariate(0, 1), 0.25
        add_task(whole, *task)
        add_task(parts[index % 3 if index < 50 else index % 2], *task)  # Their bins differ in duration.
    for part in parts[:2]:
        parts[2].merge_profile(msgspec.msgpack.decode(msgspec.msgpack.encode(part), type=CellProfile))
    merged, expected = summarize_cell(parts[2]), summarize_cell(whole)
    assert merged.slowest_tasks == expected.slowest_tasks and len(merged.slowest_tasks) == 20
    assert merged.cells[0].workers == expected.cells[0].workers
    occupied, expected_occupied = (
        [item.occupied_cores for item in summary.cells[0].timeline] for summary in (merged, expected)
    )
    assert occupied == pytest.approx(expected_occupied)
    assert (merged.functions[0].median_s, merged.functions[0].p99_s) == pytest.approx((1, 10.2), rel=0.1)
    assert len(msgspec.msgpack.encode(whole)) < 8192


def test_database_keeps_the_latest_runs_and_replaces_a_damaged_file(tmp_path):
    (path := tmp_path / "profiles").write_bytes(b"damaged" * 1000)
    database = ProfileDatabase(path)
    assert database.list_runs("a") == []
    for index in range(MAX_RUN_COUNT + 1):
        run = ProfiledRun("a", str(index), "", START_TIME + index, START_TIME + index, 1, 1.0)
        database.save_parts([StoredPart(run, b"%d" % index, b"data")])
    database.save_parts([StoredPart(ProfiledRun("expired", "", "", 1.0, 2.0, 1, 1.0), b"", b"data")])
    assert [database.load_parts("a", run_id) for run_id in "01"] == [[], [b"data"]]
    assert {run.name for run in database.list_runs("")} == {"a"}
    database.close()


def test_profile_of_a_notebook_and_the_plan_of_its_edit(create_cluster, tmp_path, monkeypatch):
    # A task's peak memory includes the libraries that the shared cluster has preloaded for earlier tests.
    monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster().cluster_file))
    project = Project(tmp_path)
    cells = [
        DEFINITIONS,
        f"salt = {project.name!r}",
        "identity.map([f'{salt}-{index}' for index in range(3000)]).result()\n"
        "submit_nested.submit(salt).result();",
        "allocate.map([200, 201]).result(); pause.map([0.05, 0.06, 0.07, 2.0]).result();",
        "fail.map([False, True]).result(errors='return');",
    ]
    project.run(cells)
    profile = get_profile(project, project.name)
    functions = {item["name"]: item for item in profile["functions"]}
    counts = {name: (item["task_count"], item["failed_count"]) for name, item in functions.items()}
    attempt_count, failed_count = counts.pop("fail")  # A crash is repeated.
    assert attempt_count == failed_count > 2
    assert counts == {"identity": (3002, 0), "submit_nested": (1, 0), "allocate": (2, 0), "pause": (4, 0)}
    assert functions["allocate"]["cpu_s"] >= 0.4 and functions["pause"]["duration_s"] >= 2.18
    assert functions["pause"]["cpu_s"] < functions["pause"]["duration_s"] - 0.8
    assert functions["allocate"]["peak_memory"] > 200 << 20 > functions["pause"]["peak_memory"]
    assert [(cell["index"], cell["task_count"]) for cell in profile["cells"][:2]] == [(3, 3003), (4, 6)]
    pauses = [item["call"] for item in profile["slowest_tasks"] if item["call"].startswith("pause")]
    assert pauses[0] == "pause(2.0)"
    assert "The last worker of cell 4 was worker-" in project.run_command("profile", project.name).stdout

    project.write_notebook([cells[0], "salt = 'other'", cells[2], cells[3] + " 1", cells[4], "new = 1"])
    arguments = "plan", project.notebook_path, "--name", project.name
    plan = json.loads(project.run_command(*arguments, "--json").stdout)["cells"]
    assert [plan[index]["task_count"] for index in (0, 1, 2, 3, 5)] == [None, 0, 3003, 6, None]
    assert (
        2.58
        <= plan[3]["core_hours"] * 3600
        <= sum(functions[name]["core_s"] for name in ("allocate", "pause"))
    )
    text = project.run_command(*arguments).stdout
    assert "the uncertain cells used 3,003 task(s)" in text and "have never run: 6." in text

    project.run([*cells[:3], "pause.submit(0.01).result()"])
    assert [run["task_count"] for run in get_profile(project, project.name, "--list")["runs"]] == [
        1,
        profile["task_count"],
    ]
    assert get_profile(project, project.name, "--run", "2") == profile
    assert (
        "has 2 profiled run(s)"
        in project.run_command("profile", project.name, "--run", "3", exit_code=2).stderr
    )
    assert project.name in project.run_command("profile", "absent", exit_code=2).stderr


def test_declared_cpus_count_and_the_profile_outlives_its_cluster(create_cluster, tmp_path):
    cluster, project = create_cluster(stores=1, workers=0), Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(cluster.cluster_file)
    source = "import recell, time\nrecell.task(time.sleep, cpus=2).submit(0.3).result()"
    with project.start_command("node", "--slots", 2):
        project.run([source])
    cluster.stop()
    cluster.start()
    (function,) = get_profile(project, project.name)["functions"]
    assert function["core_s"] == 2 * function["duration_s"] >= 0.6
    project.write_notebook([source + " or 1"])
    plan = json.loads(
        project.run_command("plan", project.notebook_path, "--name", project.name, "--json").stdout
    )
    assert 0.6 <= plan["cells"][0]["core_hours"] * 3600 <= function["core_s"]


def test_profile_says_that_it_lacks_the_tasks_of_a_store_node_that_is_down(create_cluster, tmp_path):
    cluster, project = create_cluster(stores=3, workers=1), Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(cluster.cluster_file)
    project.run(["import recell\nrecell.task(lambda index: -index).map(range(100)).result()"])
    assert "did not answer" not in project.run_command("profile", project.name).stdout
    cluster.kill_nodes("store-1")
    # It ends only after the failover.
    project.run(["import recell\nrecell.task(lambda index: +index).map(range(100)).result()"])
    text = project.run_command("profile", project.name, "--run", "2").stdout
    assert "The tasks of 1 store node(s) that did not answer are missing" in text


def test_kernel_has_a_profile_and_a_failure_to_debug(cluster, tmp_path):
    project = Project(tmp_path)
    environment = project.environment | {
        "JPY_SESSION_NAME": str(project.directory / f"{tmp_path.name}.ipynb")
    }
    with start_kernel(project.directory, environment) as kernel:
        kernel.execute_cell("import recell\n@recell.task\ndef invert(value):\n    return 1 / value")
        kernel.execute_cell("invert.submit(0).result()", expected_status="error")
        assert "The last worker of cell 2" in kernel.execute_cell("%recell profile").text
    assert get_profile(project, f"{tmp_path.name}.ipynb")["functions"][0]["failed_count"] == 1
    with project.start_command("debug", tmp_path.name) as debugger:
        assert "-> return 1 / value\n(Pdb) 0\n" in debugger.communicate("p value\n", timeout=60)[0]
