"""Each scenario with files or bad disks passes the checker on the product, and fails it with a defect."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from recell.cluster.deployment.processes import stop_nodes
from tests.promises import disks
from tests.promises.defects import WORKER_TMPDIR
from tests.promises.scenarios import (
    block_first_attempt,
    check_rules,
    count_code_path,
    count_events,
    create_barrier,
    save_results,
)
from tests.support.cluster import wait_until

NAME = "admin/analysis"


@pytest.mark.parametrize("defect", [None, "keep_existing_outputs", "publish_from_workers"])
def test_paused_worker_resumes_after_a_later_run(start_run, defect):
    run = start_run(defect, workers=2)
    files = run.workload.create_file_user("admin")
    with block_first_attempt(run, lambda: files.write_outputs(NAME, 0, 0)):
        pass
    assert files.write_outputs(NAME, 0, 1)
    stop_nodes(run.cluster.directory, ["worker-0"])
    check_rules(run, defect, {"matching-output"})


@pytest.mark.parametrize("defect", [None, "ignore_full_staging_disk"])
def test_staging_disk_fills_up(start_run, defect):
    run = start_run(defect or "stage_in_small_tmpdir")
    volume = run.cluster.path / WORKER_TMPDIR
    run.cluster.kill_nodes("worker-0")
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3m", "tmpfs", volume]).returncode:
        pytest.skip("mounting a tmpfs needs privileges")
    try:
        run.injector.start_nodes()
        assert run.workload.create_file_user("admin").write_outputs(NAME, 0, 0)
        check_rules(run, defect, {"whole-output", "matching-output"})
    finally:
        subprocess.run(["umount", "--lazy", volume], check=True)


@pytest.mark.parametrize("defect", [None, "ignore_write_conflicts"])
@pytest.mark.parametrize("mode", ["tasks", "cell"])
def test_two_users_write_one_path(start_run, mode, defect):
    run = start_run(defect)
    run.workload.create_user("admin").compute_topic(1, [0])
    users = {text: run.workload.create_file_user("admin") for text in ("first", "other")}
    barrier = create_barrier(run)
    with ThreadPoolExecutor(2) as executor:
        try:
            for count, (text, files) in enumerate(users.items(), 1):
                use = executor.submit(files.use_shared_path, f"admin/{text}", "path", mode, text)
                wait_until(lambda count=count: count_events(run, "shared-write") == count, background=use)
        finally:
            barrier.unlink()
    assert users["first"].use_shared_path("admin/first", "path", mode, "first")
    check_rules(run, defect, {"own-write"})


@pytest.mark.parametrize("defect", [None, "ignore_changed_inputs"])
@pytest.mark.parametrize(("mode", "uses_kernel"), [("tasks", True), ("zarr", False)])
def test_inputs_change_between_runs(start_run, mode, uses_kernel, defect):
    run = start_run(defect)
    files = run.workload.create_file_user("admin")
    if uses_kernel:
        files.read_inputs_in_kernel(NAME, mode, rewrite_count=1)
    else:
        files.read_inputs(NAME, mode, 0)
        files.rewrite_inputs()
        files.read_inputs(NAME, mode, 0)
    check_rules(run, defect, {"fresh-input"})


@pytest.mark.parametrize("defect", [None, "ignore_tasks_behind_summaries"])
def test_inputs_change_behind_two_summaries(start_run, defect):
    run = start_run(defect, counts_paths=True)
    run.workload.create_file_user("admin").edit_notebook(NAME, "tiles")
    check_rules(run, defect, {"fresh-input"})
    assert count_code_path(run, "tile tasks") > 0


def test_edit_with_effects_after_changed_inputs(start_run):
    run = start_run(None)
    run.workload.create_file_user("admin").edit_notebook(NAME, "effects")
    check_rules(run, None, {"fresh-input"})


@pytest.mark.parametrize("defect", [None, "trust_cache_files"])
def test_corrupt_worker_cache(start_run, defect):
    run = start_run(defect)
    user = run.workload.create_user("admin")
    user.compute_topic(0, [0, 1])
    run.injector.inject_fault("corrupt-disk", "worker", 0)
    user.compute_topic(0, [2])
    check_rules(run, defect, {"intact-arguments"})


@pytest.mark.parametrize("defect", [None, "refuse_gc_when_full"])
def test_nearly_full_store(start_run, defect):
    run = start_run(defect)
    user = run.workload.create_user("admin")
    checkpoint = user.run_notebook(NAME, 0, 0)["checkpoint"]
    with run.injector.record_fault("fill-disk store"), disks.fill_store(run.cluster, "store-0"):
        assert user.compute_topic(3, [0]) is None
        assert user.run_notebook(NAME, 0, 0)
        user.load_checkpoint(NAME, checkpoint)
        user.collect_garbage("0s")
    check_rules(run, defect, {"explained-failure"})


@pytest.mark.parametrize("defect", [None, "refuse_gc_after_failures"])
def test_collection_while_a_store_flaps(start_run, defect):
    run = start_run(defect)
    save_results(run)
    user = run.workload.create_user("admin")
    with ThreadPoolExecutor(1) as executor:
        flapping = executor.submit(run.injector.inject_fault, "flap", "store", 15)
        while not flapping.done():
            user.collect_garbage("0s")
        flapping.result()
    check_rules(run, defect, {"gc-progress"})


@pytest.mark.parametrize("mode", ["zarr", "tiles"])
def test_lazy_values_load_from_a_nearly_full_store(start_run, mode):
    run = start_run(None)
    files = run.workload.create_file_user("admin")
    results = [files.read_inputs(NAME, mode, 0), files.read_inputs(NAME, mode, 1)]
    files.rewrite_inputs()
    results.append(files.read_inputs(NAME, mode, 2))
    files.rewrite_inputs()
    with run.injector.record_fault("fill-disk store"), disks.fill_store(run.cluster, "store-0"):
        for result in results:
            files.user.load_checkpoint(NAME, result["checkpoint"])
    check_rules(run, None, set())
