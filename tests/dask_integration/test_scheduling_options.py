"""Dask's `retries`, `resources`, `annotate` and `upload_file`."""

import subprocess

import pytest

from tests.support.cluster import RECELL_COMMAND

SETUP = """
import dask, dask.array as da, subprocess
from distributed import Client
client = Client()

def fail_always(index):
    COUNT('attempt')
    raise ValueError('transient')

def read_thread_count(block):
    COUNT('read')
    return block + int(subprocess.getoutput('echo $OMP_NUM_THREADS'))
"""


@pytest.mark.parametrize(
    "source",
    [
        "client.compute(dask.delayed(fail_always)(0), retries=2).result()",
        "client.persist(dask.delayed(fail_always)(0), retries=2).compute()",
        "with dask.annotate(retries=2):\n    call = dask.delayed(fail_always)(0)\ncall.compute()",
        "with dask.annotate(retries=2):\n    client.submit(fail_always, 0).result()",
    ],
)
def test_retries_are_honoured(project, source):
    assert project.run([SETUP, source], exit_code=1).counts == {"attempt": 3}


@pytest.fixture
def wide_project(create_cluster, project):
    """Its worker has two slots."""
    cluster_file = project.environment["RECELL_CLUSTER"] = str(
        create_cluster(stores=1, workers=0).cluster_file
    )
    with subprocess.Popen([*RECELL_COMMAND, "node", cluster_file, "--slots=2"]) as worker:
        yield project
        worker.terminate()


def test_annotation_applies_to_its_layer_and_is_no_part_of_an_identity(wide_project):
    def run_notebook(annotation, last_cell="print(later.compute().tolist())"):
        graph = f"""
zeros = da.zeros(2, chunks=1, dtype=int)
with dask.annotate({annotation}):
    annotated = zeros.map_blocks(read_thread_count, meta=zeros._meta)
later = (annotated * 10).map_blocks(read_thread_count, meta=annotated._meta)"""
        return wide_project.run([SETUP, graph, last_cell])

    run_notebook("cpus=2", "pass")
    restored = run_notebook("cpus=2")
    assert (restored.executed, restored.texts[2]) == ([3], "[21, 21]\n")
    assert run_notebook("memory='100M'").counts == {}


def test_options_without_a_counterpart_are_named(project):
    result = project.run([SETUP, "client.submit(abs, -1, workers=['big']).result()"])
    assert "`workers` option has no effect" in result.process.stderr


def test_uploaded_module_is_importable_and_an_input(project):
    cells = [
        SETUP,
        "client.upload_file('library/indices.py')",
        "def count_days(year):\n    import indices\n    return indices.DAY_COUNT + year",
        "print(client.submit(count_days, 1).result())",
    ]
    for day_count in (10, 200):
        project.write_file("library/indices.py", f"DAY_COUNT = {day_count}")
        assert project.run(cells).texts[3] == f"{day_count + 1}\n"
    edited = project.run([*cells[:3], "print(client.submit(count_days, 2).result())"])
    assert (edited.executed, edited.texts[3]) == ([4], "202\n")


@pytest.mark.parametrize(
    "source",
    [
        "client = Client(LocalCluster(n_workers=1, resources={'GPU': 1, 'disk': 2}))",
        "client = Client(processes=False, resources={'GPU': 1, 'disk': 2})",
        "with dask.config.set({'distributed.worker.resources': {'GPU': 1, 'disk': 2}}):\n"
        "    cluster = LocalCluster(n_workers=1)\nclient = Client(cluster.scheduler_address)",
    ],
    ids=["cluster", "client", "configuration"],
)
def test_resources_of_a_local_cluster_limit_its_tasks(wide_project, source):
    cells = [
        f"import dask, time\nfrom distributed import Client, LocalCluster\n{source}",
        "def measure_interval(index):\n    start_time = time.time()\n    time.sleep(0.3)\n"
        "    return start_time, time.time()",
    ]
    wide_project.run([*cells, "client.get_executor(resources={'disk': 1}).submit(abs, -1).result()"])
    computation = """
futures = client.map(measure_interval, range(2), resources={'GPU': 1})
with dask.annotate(resources={'GPU': 1, 'disk': 1}):
    futures.append(client.compute(dask.delayed(measure_interval)(2)))
times = [item for interval in sorted(client.gather(futures)) for item in interval]
print(times == sorted(times))"""
    result = wide_project.run(
        [*cells, computation, "client.submit(abs, 1, resources={'disk': 3})"], exit_code=1
    )
    assert (result.executed, result.texts[2]) == ([3, 4], "True\n")
    assert "a worker of the LocalCluster has 2" in result.process.stderr
