"""The maintenance commands on real clusters, with real notebooks."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import read_live_files, wait_until
from tests.support.notebooks import Project

STORE_IDS = ["store-0", "store-1", "store-2"]
TASK_COUNT = 40
RESULT_SIZE = 200_000


def make_cells(seed):
    return [
        f"""
import hashlib, random, recell

@recell.task
def generate_data(index, seed):
    COUNT("generate")
    return random.Random(1000 * seed + index).randbytes({RESULT_SIZE})

@recell.task
def hash_data(data):
    return hashlib.sha256(data).hexdigest()
""",
        f"data = generate_data.map(range({TASK_COUNT}), seed={seed})",
        "print(hash_data.map(data).result())",
    ]


@pytest.fixture
def private_cluster(create_cluster, monkeypatch):
    cluster = create_cluster()
    monkeypatch.setenv("RECELL_CLUSTER", str(cluster.cluster_file))
    return cluster


@pytest.fixture
def project(private_cluster, tmp_path):
    return Project(tmp_path)


def run_json(project, *arguments, exit_code=0):
    return json.loads(project.run_command(*arguments, "--json", exit_code=exit_code).stdout)


def collect_garbage(project, *arguments):
    return run_json(project, "gc", "--keep-unused", "0s", *arguments)


def test_prune_delete_and_gc_return_disk_space(private_cluster, project):
    for seed in (1, 2):
        project.run(make_cells(seed), "--name", "alice/notebook")
    assert run_json(project, "usage")["users"][0]["stored_bytes"] // RESULT_SIZE == 2 * TASK_COUNT
    project.run_command("prune", "alice/notebook", "--keep", "1")
    assert run_json(project, "gc")["reclaimed_bytes"] == 0

    predicted, report = collect_garbage(project, "--dry-run"), collect_garbage(project)
    assert predicted["reclaimed_bytes"] == report["reclaimed_bytes"]
    assert report["reclaimed_bytes"] // RESULT_SIZE == report["live_bytes"] // RESULT_SIZE == TASK_COUNT

    def measure_disk_bytes(excluded_name=""):
        def get_size(path):
            return 0 if path.name == excluded_name else path.stat().st_size

        directories = map(private_cluster.get_data_directory, STORE_IDS)
        return sum(sum(read_live_files(directory, get_size)) for directory in directories)

    assert measure_disk_bytes("failover.reserve") <= 1.2 * 2 * report["live_bytes"]
    # Each node resizes its failover reserve once a second.
    wait_until(lambda: measure_disk_bytes() <= 1.2 * 2 * report["live_bytes"])
    assert run_json(project, "fsck")["problems"] == []
    assert not project.check(executed=[]).counts
    assert not project.check([cell.replace("data =", "data = _ =") for cell in make_cells(2)]).counts

    for notebook in run_json(project, "usage")["notebooks"]:
        project.run_command("delete", notebook["name"])
    assert "no notebook named" in project.run_command("delete", "alice/notebook", exit_code=2).stderr
    assert collect_garbage(project)["live_bytes"] == 0
    assert {event["action"] for event in run_json(project, "audit")["events"]} == {"prune", "gc", "delete"}
    assert project.check().counts == {"generate": TASK_COUNT}


def test_fsck_finds_and_repairs_zeroed_bytes_and_a_deleted_pack(private_cluster, project):
    project.run(make_cells(1))
    for node_id in STORE_IDS[:2]:
        packs = private_cluster.get_data_directory(node_id).rglob("*.pack")
        pack = max(packs, key=lambda path: path.stat().st_size)
        if node_id == STORE_IDS[0]:
            pack.unlink()
        else:
            with pack.open("r+b") as file:
                file.seek(pack.stat().st_size // 2)
                file.write(bytes(RESULT_SIZE))
        report = run_json(project, "fsck", exit_code=1)
        assert {problem["node"] for problem in report["problems"]} == {node_id}
        assert "Problems: 0" in project.run_command("fsck").stdout
    assert not project.check([*make_cells(1), "print(sum(map(len, data.result())))"]).counts


def test_runs_lose_nothing_to_continuous_gc_and_a_killed_node(private_cluster, project):
    def run_and_delete_notebooks():
        for seed in (1, 2, 3, 4):
            assert project.run(make_cells(seed), "--name", "notebook").counts == {"generate": TASK_COUNT}
            project.run_command("prune", "notebook", "--keep", "1")
            assert project.run(None, "--name", "notebook").executed == []
            if seed == 2:
                private_cluster.kill_nodes("store-0")
                private_cluster.start_nodes("store-0")

    with ThreadPoolExecutor() as pool:
        runs = pool.submit(run_and_delete_notebooks)
        while not runs.done():
            collect_garbage(project)
        runs.result()
    assert run_json(project, "fsck")["problems"] == []
    assert not project.check([*make_cells(4), "print(sum(map(len, data.result())))"]).counts


def test_prune_and_delete_accept_a_short_name(private_cluster, project):
    name = f"{private_cluster.config.credential.user}/short"
    project.run(["x = 1"], "--name", name)
    assert f"Pruned {name}." in project.run_command("prune", "short", "--keep", "1").stdout
    result = project.run_command("--cluster", private_cluster.cluster_file, "delete", "short")
    assert f"Deleted {name}." in result.stdout
    assert "no notebook named 'short'" in project.run_command("delete", "short", exit_code=2).stderr
