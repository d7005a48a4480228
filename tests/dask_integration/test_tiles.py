"""Saved blocks are reduced in tiles and in repeated subtrees, with Dask's own order of operations."""

import dask
import dask.array as da
import numpy as np
import pytest

from recell.client.dask import submission
from recell.client.dask.evaluation import persist_keys
from recell.client.dask.graph import costs
from recell.client.dask.graph.costs import Kind
from recell.client.dask.planning import tiles
from recell.client.dask.planning.program_task import ProgramTask
from recell.client.dask.planning.subtrees import SubtreePlanner
from recell.client.dask.waiting import find_futures
from recell.fingerprint.variables import serialize_variables
from recell.formats.entry import EntryKind, make_key

BLOCK_SHAPE = (1, 64, 64)
BLOCK_SIZE = 4 * 64 * 64
GRID = (9, 10)


@pytest.fixture
def blocks(session, monkeypatch, tmp_path):
    """Blocks that no other test has saved, in tiles of 4 by 4."""
    monkeypatch.setattr(tiles, "MIN_CACHED_SIZE", BLOCK_SIZE)
    monkeypatch.setattr(costs, "MAX_TILE_SIZE", 16 * BLOCK_SIZE)
    values = np.random.default_rng(list(bytes(tmp_path))).random((GRID[0], GRID[1] * 64, 64), np.float32)
    yield da.from_array(values, BLOCK_SHAPE).map_blocks(np.cbrt)
    tiles.compute_tile_shape.cache_clear()


def descend_gradient(array):
    estimate = 0
    for _ in range(4):
        estimate = estimate + (array - estimate).mean() / 2
    return estimate


ANALYSES = {
    "count": lambda array: (array > 0.5).sum((0, 1)),
    "unaligned": lambda array: array[1:8, 70:].sum((0, 1)),
    "masked": lambda array: da.where(array > 0.5, array, 0).mean((0, 1)),
    "member_weights": lambda array: (array * np.arange(GRID[0])[:, None, None]).sum((0, 1)),
    "member_differences": lambda array: (array[1:] - array[:-1]).var((0, 1)),
    "member_means": lambda array: array.mean(1),
    "one_member": lambda array: array[3].mean(0),
    "reversed_and_strided": lambda array: array[::-2].std(1),
    "wide_tree": lambda array: array.sum(split_every=27),
    "weighted": lambda array: (array * da.cos(da.arange(64))).mean((1, 2)),
    "anomaly": lambda array: ((array - array.mean((0, 1))) ** 2).max(1),
    "series": lambda array: array.mean(2),
    "member_anomaly": lambda array: (array - array.mean(1, keepdims=True)).max(0),
    "argmax": lambda array: array.argmax(1),
    "cumulative": lambda array: array.sum(1).cumsum(0),
    "function_of_partial_results": lambda array: array.sum(1).map_blocks(np.cbrt),
    "iteration": descend_gradient,
}


@pytest.mark.parametrize("window_length", [50, costs.WINDOW_LENGTH])
def test_reductions_equal_dasks_bit_for_bit(blocks, monkeypatch, window_length):
    monkeypatch.setattr(costs, "WINDOW_LENGTH", window_length)
    serialize_variables({"blocks": blocks}, {"__name__": "__main__"})
    arrays = {name: analyze(blocks) for name, analyze in ANALYSES.items()}
    (expected,) = dask.compute(arrays, scheduler="sync")
    np.testing.assert_equal({name: array.compute() for name, array in arrays.items()}, expected)
    np.testing.assert_equal(dask.compute(arrays)[0], expected)


@pytest.mark.parametrize(("first_member", "axis"), [(0, (0, 1)), (1, (0, 1)), (2, (0, 1)), (1, 2)])
def test_each_task_reads_one_tile_wherever_the_selection_starts(blocks, monkeypatch, first_member, axis):
    persisted = blocks.persist(scheduler=persist_keys)
    block_indices = {future.ref.digest: future.key[1:3] for future in find_futures(persisted)}
    task_inputs, map_programs = [], ProgramTask.map_programs

    def record_inputs(task, codes, inputs, *arguments):
        task_inputs.extend(inputs)
        return map_programs(task, codes, inputs, *arguments)

    monkeypatch.setattr(ProgramTask, "map_programs", record_inputs)
    persisted[first_member:].sum(axis).compute()
    reads = [
        [block_indices[ref.digest] for ref in refs if ref.digest in block_indices] for refs in task_inputs
    ]
    tile_sets = [{(row // 4, column // 4) for row, column in indices} for indices in reads if indices]
    assert sorted(map(list, tile_sets)) == [[(row, column)] for row in range(3) for column in range(3)]
    assert sum(map(len, reads)) == (GRID[0] - first_member) * GRID[1]


def test_graph_that_stops_at_a_summary_has_the_same_tiles(session, blocks):
    serialize_variables({"blocks": blocks}, {"__name__": "__main__"})
    blocks[1:].sum((0, 1)).compute()
    with session.submitter.record_tasks() as log:
        blocks[1:].sum((0, 1)).compute()
    assert log.get_counts().executed == 0 < log.get_counts().reused


@pytest.fixture
def subtree_roots(blocks, monkeypatch):
    """Gives `blocks` a summary, and collects the nodes that stand for repeated subtrees of 16 blocks."""
    monkeypatch.setattr(costs, "MAX_FETCH_COUNT", 16)
    monkeypatch.setattr(costs, "MIN_REDUCTION_RATIO", 4)
    monkeypatch.setattr(costs, "MIN_SUBTREE_LENGTH", 8)
    serialize_variables({"blocks": blocks}, {"__name__": "__main__"})
    blocks.compute()
    roots, create_root = [], SubtreePlanner.create_root

    def record_root(planner, key):
        if subtree := create_root(planner, key):
            roots.append(subtree[0])
        return subtree

    monkeypatch.setattr(SubtreePlanner, "create_root", record_root)
    return roots


@pytest.mark.parametrize("min_cached_size", [BLOCK_SIZE, 2 * BLOCK_SIZE], ids=["tiles", "no_tiles"])
def test_repeated_subtrees_have_the_tasks_of_a_whole_plan(
    session, blocks, subtree_roots, monkeypatch, min_cached_size
):
    monkeypatch.setattr(tiles, "MIN_CACHED_SIZE", min_cached_size)
    root_counts = {}
    for name, analyze in ANALYSES.items():
        subtree_roots.clear()
        np.testing.assert_equal(analyze(blocks).compute(), analyze(blocks).compute(scheduler="sync"), name)
        root_counts[name] = len(subtree_roots)
        with monkeypatch.context() as patch, session.submitter.record_tasks() as log:
            patch.setattr(SubtreePlanner, "create_root", lambda planner, key: None)
            analyze(blocks).compute()
        assert log.get_counts().executed == 0, name
    assert min(root_counts[name] for name in ("count", "unaligned", "masked", "member_means")) >= 2


def test_subtree_with_a_lost_task_is_computed_again(session, blocks, subtree_roots, monkeypatch):
    monkeypatch.setattr(costs, "WINDOW_LENGTH", 100)
    with session.submitter.record_tasks() as log:
        blocks.blocks[5, 5].compute()
    key = make_key(EntryKind.TASK, log.batches[-1].fingerprints[0])
    session.store.run(session.store.client.discard([(key, session.store.lookup([key])[0][0])]))
    total = blocks.sum((0, 1))
    np.testing.assert_equal(total.compute(), total.compute(scheduler="sync"))
    assert subtree_roots
    assert session.store.lookup([key])[0]


def test_client_translates_the_subtrees_that_it_must_evaluate(blocks, subtree_roots, monkeypatch):
    def withdraw_first_root(graph, *arguments):
        was_task, subtree_roots[0].kind = subtree_roots[0].kind is not Kind.LOCAL, Kind.LOCAL
        return was_task

    monkeypatch.setattr(submission, "withdraw_tasks", withdraw_first_root)
    total = blocks.sum((0, 1))
    np.testing.assert_equal(total.compute(), total.compute(scheduler="sync"))
    assert subtree_roots[0].kind is Kind.LOCAL
