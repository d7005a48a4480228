"""A real cluster that is large enough for proxy queues and shared imports."""

import pytest

from recell.execution.queue.shared_modules import MIN_PRELOADING_WORKER_COUNT
from recell.execution.queue.task_queue import MIN_PROXIED_WORKER_COUNT
from recell.execution.submission import MIN_PROXIED_NODE_COUNT
from tests.execution.test_worker_faults import Client, read_output
from tests.support.cluster import run_cluster, wait_until

WORKER_COUNT = max(MIN_PROXIED_WORKER_COUNT, MIN_PRELOADING_WORKER_COUNT)

MAP_AND_REDUCTION = """
@recell.task
def create_field(index):
    return bytes([index]) * 200_000

@recell.task
def sample_field(field):
    if field[0] == 63:
        raise ValueError("field 63 is invalid")
    return field[:1000] + os.urandom(8)

@recell.task
def join_samples(samples):
    return b"".join(samples)

fields = create_field.map(range(64))
fields.result()
samples = sample_field.map(fields)
joined = join_samples.map([samples[start : start + 20] for start in (0, 20, 40)]).result()
assert b"".join(joined) == b"".join(samples[:60].result())
assert [sample[:1000] for sample in samples[:63].result()] == [bytes([index]) * 1000 for index in range(63)]
try:
    samples[63].result()
except ValueError as error:
    print(error)
"""


@pytest.fixture(scope="module")
def large_cluster(tmp_path_factory):
    options = ("--stores", MIN_PROXIED_NODE_COUNT, "--workers", WORKER_COUNT)
    with run_cluster(tmp_path_factory.mktemp("large") / "cluster", *options) as cluster:
        yield cluster


def list_metric(cluster, name):
    return [status["metrics"].get(name, 0) for status in cluster.get_statuses().values()]


def test_proxy_saves_results_and_reports_failures(large_cluster, tmp_path):
    assert "field 63 is invalid" in read_output(
        Client(large_cluster, tmp_path).start_script(MAP_AND_REDUCTION)
    )
    assert any(list_metric(large_cluster, "rpc_queue_forward_completion_total"))
    large_cluster.run_recell("fsck")


def test_workers_import_what_a_task_of_another_worker_imported(large_cluster, tmp_path):
    source = """
    @recell.task(cache=False)
    def import_module():
        __import__("color" + "sys")

    import_module.submit().result()
    """
    read_output(Client(large_cluster, tmp_path).start_script(source))
    wait_until(lambda: sum(map(bool, list_metric(large_cluster, "worker_preloaded_modules"))) == WORKER_COUNT)
