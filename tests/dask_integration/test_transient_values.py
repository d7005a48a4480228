"""Values that only connect two tasks stay on the workers, and are computed again if they are lost."""

import concurrent.futures

import dask.array as da
import numpy as np
import pytest
import zarr
from dask.core import flatten

from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import collect_unsaved_nodes
from recell.client.dask.graph.translation import translate_graph
from recell.client.dask.planning.grouping import group_saved_nodes
from recell.client.dask.planning.saved_nodes import plan_graph
from recell.client.dask.program import BlockDigest
from recell.execution.worker.transient_values import list_transient_digests
from recell.fingerprint.values import serialize_many
from recell.formats.arguments import Composite
from tests.support.cluster import wait_until
from tests.support.dask_workloads import IMPORTS

BLOCK_COUNT = 12
ARRAY_SIZE = BLOCK_COUNT * 1200 * 1200 * 4
DRAW_NOISE = f"""
import os, time
def draw_noise(block):
    COUNT("draw")
    return np.random.default_rng().integers(0, 1000, (1, 1200, 1200), dtype="i4")
noise = da.arange({BLOCK_COUNT}, chunks=1).map_blocks(
    draw_noise, new_axis=[1, 2], chunks=(1, 1200, 1200), meta=np.empty((0, 0, 0), "i4")
)
"""
SHUFFLE = """
def sum_columns(block, offset):
    open("gate/entered", "w").close()
    while not os.path.exists("gate/open"):
        time.sleep(0.02)
    return block.sum(0, keepdims=True)[:, :, ::100] + offset
columns = noise.rechunk(({block_count}, 100, 1200), threshold=10**6)
sums = columns.map_blocks(sum_columns, {offset}, chunks=(1, 100, 12), meta=np.empty((0, 0, 0), int))
actual, expected = dask.compute(sums[0], noise[:, :, ::100].sum(0) + {offset})
print(np.array_equal(actual, expected))
"""


def build_cells(offset=0):
    return [IMPORTS, DRAW_NOISE, SHUFFLE.format(block_count=BLOCK_COUNT, offset=offset)]


@pytest.fixture
def start_cluster(project, create_cluster):
    def start_cluster(*options):
        cluster = create_cluster(*options, stores=1, workers=3)
        (project.directory / "gate").mkdir()
        project.environment["RECELL_CLUSTER"] = str(cluster.cluster_file)
        project.environment["RECELL_IGNORE_PATHS"] += f":{project.directory / 'gate'}"
        return cluster

    return start_cluster


def sum_metric(cluster, name):
    return sum(node["metrics"].get(f"worker_{name}", 0) for node in cluster.get_statuses().values())


def test_slices_stay_on_workers_until_used_and_are_recomputed_for_an_edit(project, start_cluster):
    cluster = start_cluster()
    project.write_file("gate/open", "")
    result = project.run(build_cells())
    assert (result.texts[2], result.counts) == ("True\n", {"draw": BLOCK_COUNT})
    wait_until(lambda: sum_metric(cluster, "transient_bytes_total") > ARRAY_SIZE)
    wait_until(lambda: not sum_metric(cluster, "transient_values"))
    assert sum_metric(cluster, "transient_bytes_total") < 1.1 * ARRAY_SIZE
    assert sum_metric(cluster, "peer_transient_bytes_total")
    assert not sum_metric(cluster, "spilled_transient_bytes_total")
    result = project.run(build_cells(offset=1))
    assert (result.texts[2], result.counts) == ("True\n", {})
    wait_until(lambda: sum_metric(cluster, "transient_bytes_total") > 2 * ARRAY_SIZE)
    assert project.run().statuses.count("restored") == 3
    project.run_command("fsck")


def test_killing_workers_during_a_shuffle_keeps_the_answer_and_the_random_blocks(project, start_cluster):
    cluster = start_cluster()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        run = executor.submit(project.run, build_cells())
        wait_until((project.directory / "gate/entered").exists, timeout=120, background=run)
        cluster.kill_nodes("worker-1", "worker-2")
        project.write_file("gate/open", "")
    assert (run.result().texts[2], run.result().counts) == ("True\n", {"draw": BLOCK_COUNT})
    wait_until(lambda: sum_metric(cluster, "transient_bytes_total"))


def test_killing_workers_during_set_index_keeps_the_answer_and_the_random_partitions(project, start_cluster):
    cluster = start_cluster()
    source = """import dask, dask.dataframe as dd, numpy as np, os, pandas as pd, time
def draw_rows(index):
    COUNT("draw")
    return pd.DataFrame(np.random.default_rng().integers(0, 1200, (50_000, 2)), columns=["key", "rain"])
def wait_at_gate(rows):
    open("gate/entered", "w").close()
    while not os.path.exists("gate/open"):
        time.sleep(0.02)
    return rows
table = dd.from_map(draw_rows, range(12), meta={"key": int, "rain": int})
indexed = table.set_index("key", divisions=list(range(0, 1201, 100)))
passed = indexed.map_partitions(wait_at_gate, meta=indexed._meta)
actual, expected = dask.compute(passed, table)
print(sorted(actual.itertuples(name=None)) == sorted(expected.itertuples(index=False, name=None)))"""
    with concurrent.futures.ThreadPoolExecutor() as executor:
        run = executor.submit(project.run, [source])
        wait_until((project.directory / "gate/entered").exists, timeout=120, background=run)
        cluster.kill_nodes("worker-1", "worker-2")
        project.write_file("gate/open", "")
    assert (run.result().texts[0], run.result().counts) == ("True\n", {"draw": 12})
    wait_until(lambda: sum_metric(cluster, "transient_bytes_total"))


def test_value_that_is_recomputed_differently_is_not_mixed_with_the_old_ones(project, start_cluster):
    cluster = start_cluster()
    path = project.directory / "data.zarr"
    da.ones((BLOCK_COUNT, 1200, 1200), dtype="i4", chunks=(1, -1, -1)).to_zarr(path, compute=False)
    stored = zarr.open_array(path)
    values = np.random.default_rng(0).integers(0, 1000, stored.shape, dtype="i4")
    stored[:] = values
    cells = build_cells()
    cells[1] = "import os, time\nnoise = da.from_zarr('data.zarr')"
    cells[2] += "print(actual.sum())"
    with concurrent.futures.ThreadPoolExecutor() as executor:
        run = executor.submit(project.run, cells)
        wait_until((project.directory / "gate/entered").exists, timeout=120, background=run)
        stored[:] = values + 1
        cluster.kill_nodes("worker-1", "worker-2")
        project.write_file("gate/open", "")
    assert run.result().texts[2].split() == ["True", str((values + 1)[:, :, ::100].sum())]


def test_values_that_fit_no_cache_pass_through_the_store(project, start_cluster):
    cluster = start_cluster()
    cluster.stop()
    for path in cluster.path.glob("nodes/worker-*.toml"):
        path.write_text(path.read_text().replace('\nid = "worker', '\ncache_size = 4_000_000\nid = "worker'))
    cluster.start_nodes(*(node.id for node in cluster.config.nodes))
    project.write_file("gate/open", "")
    assert project.run(build_cells()).texts[2] == "True\n"
    wait_until(lambda: sum_metric(cluster, "spilled_transient_bytes_total") > ARRAY_SIZE)


def test_verification_repeats_the_producers_of_sampled_tasks(project, start_cluster):
    start_cluster()
    project.write_file("gate/open", "")
    cells = build_cells()
    cells[1] = cells[1].replace("default_rng()", "default_rng(block[0])")
    project.run(cells)
    project.run_command("verify", project.notebook_path, "--name", project.name, "--sample", "0.1")


@pytest.mark.parametrize(("compressors", "is_read_once"), [("auto", True), (None, False)])
@pytest.mark.skipif(zarr.__version__ < "3", reason="create_array needs Zarr 3")
def test_rechunk_reads_each_compressed_chunk_once(tmp_path, compressors, is_read_once):
    stored = zarr.create_array(
        tmp_path / "data.zarr",
        shape=(64, 256, 256),
        chunks=(16, 256, 256),
        dtype="f4",
        compressors=compressors,
    )
    array = (
        da.from_zarr(stored).rechunk((64, 64, 256), threshold=10**6).map_blocks(np.unique, meta=np.empty(0))
    )
    graph = translate_graph(array.dask, list(flatten(array.__dask_keys__())))
    tasks = group_saved_nodes(graph, plan_graph(graph))
    roots = [node.operands[:1] if node.kind is Kind.OPAQUE else [node, *rest] for node, *rest in tasks]
    steps = [step for nodes in roots for step in collect_unsaved_nodes(nodes, ())[0]]
    assert sum(step.kind is Kind.READ for step in steps) == (4 if is_read_once else 16)


def test_future_recovers_values_after_its_graph_is_released(project, start_cluster):
    start_cluster()
    project.write_file("gate/open", "")
    for offset in (0, 1):
        cells = build_cells(offset)
        cells[0] += "\nimport distributed, gc\nclient = distributed.Client()"
        cells[2] = cells[2].replace("actual, expected = dask.compute(", "futures = client.compute((")
        cells[2] = cells[2].replace(
            "\nprint(", ")\ngc.collect()\nactual, expected = client.gather(futures)\nprint("
        )
        result = project.run(cells)
    assert (result.texts[2], result.counts) == ("True\n", {})


def test_worker_recognizes_the_transient_inputs_of_a_call():
    digest = bytes(range(32))
    reference, other = serialize_many([BlockDigest(digest), digest])
    assert list_transient_digests([other, Composite(other, [other, reference])]) == [digest]
