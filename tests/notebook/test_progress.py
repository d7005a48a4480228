"""What `recell run` and the kernel say about failed tasks, outages and running tasks."""

import subprocess
from types import SimpleNamespace

import pytest

from recell.client.task_log import TaskLog
from recell.execution.protocol import GroupStatus, QueueStatus, WorkerStatus
from recell.execution.queue_client import EnvironmentMismatchError
from recell.execution.running_work import ORPHANED_GROUP_NAME, count_running_tasks
from tests.support.cluster import RECELL_COMMAND
from tests.support.kernels import TIMEOUT, start_kernel
from tests.support.notebooks import Project

FAILING_TASK = "import recell\n\n@recell.task\ndef invert(number):\n    return 1 / (number - 7)"


def wait_for_display(kernel, expected_text):
    while expected_text not in str(kernel.client.get_iopub_msg(timeout=TIMEOUT)["content"].get("data")):
        pass


def test_run_shows_only_the_task_failures_that_no_code_received(cluster, tmp_path):
    project = Project(tmp_path)
    handled = "try:\n    invert.submit(7.0).result()\nexcept ZeroDivisionError:\n    pass"
    project.write_notebook([FAILING_TASK, "inverses = invert.map(invert.map(range(10)))", handled])
    stderr = project.run_command("run", str(project.notebook_path)).stderr
    assert "In cell 2, 1 call(s) of invert failed" in stderr and "In cell 3" not in stderr
    assert "invert(7)" in stderr and "ZeroDivisionError: division by zero" in stderr


def test_scheduling_error_is_reported_unless_the_cell_raised():
    tasks, error = (
        TaskLog(file_view=None, get_evaluator=None),
        EnvironmentMismatchError("numpy is not installed"),
    )
    tasks.batches = [SimpleNamespace(name="load", errors={0: error, 1: error}, withdrawn_indices=set())]
    assert tasks.describe_unread_failures(has_raised=False) == [
        "a call of load failed with EnvironmentMismatchError: numpy is not installed"
    ]
    assert tasks.describe_unread_failures(has_raised=True) == []


def test_kernel_shows_a_failure_while_other_tasks_run(cluster, tmp_path):
    with start_kernel(tmp_path, {}) as kernel:
        kernel.execute_cell(
            FAILING_TASK + "\n\n@recell.task\ndef block():\n    import time\n    time.sleep(600)"
        )
        kernel.send_cell("failed = invert.submit(7)\nblocked = block.submit()")
        wait_for_display(kernel, "The first failure was invert(7)")
        kernel.execute_cell("%recell cancel")


def test_kernel_shows_a_notice_while_its_cell_waits(cluster, tmp_path):
    with start_kernel(tmp_path, {}) as kernel:
        kernel.send_cell(
            "from recell.client.session import find_session\n"
            "find_session().notify('waiting for a writer')\ninput()"
        )
        wait_for_display(kernel, "waiting for a writer")
        kernel.client.input("")


def test_run_reports_an_outage(create_cluster, tmp_path):
    cluster, project = create_cluster(stores=2, workers=0), Project(tmp_path)
    project.write_notebook([FAILING_TASK, "invert.submit(1).result()"])
    command = [*RECELL_COMMAND, "run", "--cluster", cluster.cluster_file, project.notebook_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("no connected worker" in line for line in process.stderr)
            cluster.kill_nodes()
            assert any("[2/2] the cluster is unavailable" in line for line in process.stderr)
        finally:
            process.kill()


@pytest.mark.parametrize("is_connected", [False, True])
def test_kernel_reports_a_paused_cluster_with_the_status_line_off(create_cluster, tmp_path, is_connected):
    cluster = create_cluster(stores=1, workers=0)
    if not is_connected:
        cluster.pause_node("store-0")
    with start_kernel(
        tmp_path, {"RECELL_CLUSTER": str(cluster.cluster_file), "RECELL_STATUS": "off"}
    ) as kernel:
        if is_connected:
            kernel.execute_cell("x = 1")
            cluster.pause_node("store-0")
        kernel.send_cell("y = 2")
        wait_for_display(
            kernel, "the cluster is unavailable" if is_connected else "the cluster has not answered"
        )
        cluster.resume_node("store-0")
        assert kernel.execute_cell("1 + 2").text == "3"


def test_kernel_reports_missing_workers_while_the_cell_waits(create_cluster, tmp_path):
    cluster = create_cluster(stores=1, workers=0)
    with start_kernel(tmp_path, {"RECELL_CLUSTER": str(cluster.cluster_file)}) as kernel:
        kernel.send_cell(FAILING_TASK + "\n\ninvert.submit(1).result()")
        wait_for_display(kernel, "no connected worker")


def test_running_tasks_of_all_groups_do_not_exceed_the_slots():
    def create_status(claim_count):
        groups = [GroupStatus("alice", "large", {}, 100, 15), GroupStatus("bob", "small", {}, 0, 1)]
        return QueueStatus(groups, [WorkerStatus("worker-0", 6, claim_count, None)], {})

    groups = count_running_tasks([create_status(16), create_status(17)])
    assert [(group.name, group.running_count, group.queued_count) for group in groups] == [
        (ORPHANED_GROUP_NAME, 1, 0),
        ("large", 3, 227),
        ("small", 2, 0),
    ]
