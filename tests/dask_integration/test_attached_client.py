"""`distributed.Client` in a notebook. The cells assert, so a passing run is a passing test."""

from tests.support.dask_workloads import IMPORTS, OPEN_NETCDF, build_analysis, write_netcdf_files

CLIENT = f"""{IMPORTS}
from dask.distributed import Client, LocalCluster, as_completed, futures_of, get_client, progress, wait
client = Client(n_workers=2, memory_limit="1GB")
"""
SQUARE = "def square(x, offset=0):\n    COUNT('square')\n    return x * x + offset"


def test_client_does_not_displace_the_scheduler(project):
    write_netcdf_files(project.directory)
    first = project.run([CLIENT, *build_analysis(OPEN_NETCDF), "client.close()"])
    assert first.counts == {"smooth": 4}
    assert "attached to the recell cluster" in first.process.stderr + str(first.outputs)
    edited = project.run([CLIENT, *build_analysis(OPEN_NETCDF, 0.7), "client.close()"])
    assert (edited.executed, edited.counts) == ([5, 6], {})


def test_batch_size_is_an_option_only_of_map(project):
    source = """
def get_batch_size(index, batch_size=32):
    return batch_size
assert client.submit(get_batch_size, 0, batch_size=4).result() == 4
assert client.gather(client.map(get_batch_size, [0], batch_size=4)) == [32]
"""
    project.run([CLIENT, source])


def test_futures_interface(project):
    result = project.run(
        [
            CLIENT,
            SQUARE,
            """
futures = client.map(square, range(3), priority=5)
total = client.submit(sum, futures, key="total")
assert client.gather({"total": total, "parts": futures}) == {"total": 5, "parts": [0, 1, 4]}
assert (total.key, total.status) == ("total", "finished")
assert wait(futures, timeout="60s") == (set(futures), set())
assert wait(futures, return_when="FIRST_COMPLETED").done
assert client.submit(square, client.scatter(3), offset=total).result() == 14
assert dask.delayed(sum)(futures).compute() == 5
""",
            """
def collect_results():
    iterator = as_completed(futures, with_results=True)
    for future, value in iterator:
        if value == 4:
            iterator.add(client.submit(square, future))
        yield value
assert sorted(collect_results()) == [0, 1, 4, 16]
""",
            """
def check_failure():
    failed = client.submit(int, "text")
    assert isinstance(failed.exception(), ValueError) and failed.status == "error"
    assert client.gather([failed, total], errors="skip") == [5]
check_failure()
""",
        ]
    )
    assert result.counts == {"square": 5}


def test_collections_and_cluster_methods(project):
    project.run(
        [
            CLIENT,
            """
with LocalCluster(n_workers=1) as cluster, Client(cluster) as second_client:
    cluster.scale(50)
    array = second_client.persist(da.arange(10, chunks=5) + 1)
    progress(array)
    assert len(wait(array).done) == len(futures_of(array)) == 2
""",
            """
assert get_client().compute(array.sum()).result() == 55
assert client.gather(client.compute([array.max(), 7])) == [10, 7]
assert client.compute(xr.DataArray(array)).result().values.tolist() == list(range(1, 11))
assert sum(client.nthreads().values()) == 2
""",
        ]
    )


def test_persist_returns_before_its_tasks_finish(project):
    gate_path = str(project.log_directory / "gate")
    project.run(
        [
            CLIENT,
            f"""
import os, time
def wait_for_gate():
    while not os.path.exists({gate_path!r}):
        time.sleep(0.01)
    return 1
persisted = dask.delayed(wait_for_gate)().persist()
assert futures_of(persisted)[0].status == "pending"
open({gate_path!r}, "w").close()
assert persisted.compute() == 1
""",
        ]
    )


def test_impure_calls_all_execute(project):
    cells = [CLIENT, SQUARE, "print(client.gather(client.map(square, [2, 2], pure=False)))"]
    assert project.run(cells).counts == project.run().counts == {"square": 2}


def test_work_on_another_scheduler_is_volatile(project):
    external_client = """
class ExternalCluster(LocalCluster):
    pass
options = dict(n_workers=1, processes=False, host="127.0.0.1", protocol="tcp")
external = Client(ExternalCluster(dashboard_address="127.0.0.1:0", **options))
"""
    cells = [CLIENT, external_client, "print(da.ones(4).sum().compute())"]
    project.environment["DASK_TEMPORARY_DIRECTORY"] = str(project.log_directory)
    first = project.run(cells)
    assert "`client = Client()`" in first.process.stderr + str(first.outputs)
    second = project.run()
    assert (second.executed, second.texts[2]) == ([2, 3], "4.0\n")


def test_get_client_needs_an_open_client(project):
    check_failure = "with pytest.raises(ValueError, match='No global client'): get_client()"
    project.run(
        [
            f"import pytest\nfrom distributed import Client, get_client\n{check_failure}",
            "client = Client()\nassert get_client().submit(abs, -1).result() == Client.current().run(int, 1)['recell://']",
            f"client.close()\n{check_failure}",
        ]
    )


def test_maintenance_methods(project):
    project.run(
        [
            CLIENT,
            """
import os, distributed
async def add(x, y):
    return x + y
assert client.sync(add, 1, y=2) == 3
client.amm.start()
client.rebalance()
client.run(lambda: os.environ.update(REGION="north"), workers=None)
future = client.submit(lambda: os.environ["REGION"])
distributed.fire_and_forget(future)
assert future.result() == "north"
""",
        ]
    )


def test_lock_excludes_tasks_and_survives_a_checkpoint(project):
    cells = [
        CLIENT,
        "import time, distributed\nfrom pathlib import Path\nlock = distributed.Lock('counter')",
        """
def increment(index, lock=None):
    with lock or distributed.Lock('counter'):
        count = int(Path('count').read_text())
        time.sleep(0.1)
        Path('count').write_text(str(count + 1))
Path('count').write_text('0')
client.gather(client.map(increment, range(4), lock=lock) + client.map(increment, range(4)))
assert Path('count').read_text() == '8'
""",
        """
with lock:
    assert lock.locked() and not distributed.Lock('counter').acquire(blocking=False)
semaphore = distributed.Semaphore(max_leases=2)
with semaphore, semaphore:
    assert not semaphore.acquire(timeout='50ms')
assert (lock.locked(), semaphore.get_value()) == (False, 0)
""",
    ]
    project.run(cells)
    assert project.run(cells).statuses[:3] == ["restored", "restored", "executed"]
