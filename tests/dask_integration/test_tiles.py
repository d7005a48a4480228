"""Neighbouring saved blocks are reduced in one task, with Dask's own order of operations."""

import dask
import dask.array as da
import numpy as np
import pytest

from recell.client.dask.graph import costs
from recell.client.dask.planning import tiles
from recell.client.dask.planning.program_task import ProgramTask
from recell.client.dask.waiting import find_futures
from recell.fingerprint.variables import serialize_variables

BLOCK_SHAPE = (1, 64, 64)
BLOCK_SIZE = 4 * 64 * 64
GRID = (9, 10)


@pytest.fixture
def blocks(session, monkeypatch, tmp_path):
    """Blocks that no other test has saved, in tiles of 4 by 4."""
    monkeypatch.setattr(tiles, "MIN_CACHED_SIZE", BLOCK_SIZE)
    monkeypatch.setattr(costs, "MAX_TILE_SIZE", 16 * BLOCK_SIZE)
    values = np.random.default_rng(list(bytes(tmp_path))).random((GRID[0], GRID[1] * 64, 64), np.float32)
    return da.from_array(values, BLOCK_SHAPE).map_blocks(np.cbrt)


def descend_gradient(array):
    estimate = 0
    for _ in range(4):
        estimate = estimate + (array - estimate).mean() / 2
    return estimate


ANALYSES = {
    "count": lambda array: (array > 0.5).sum((0, 1)),
    "unaligned": lambda array: array[1:8, 70:].sum((0, 1)),
    "one_member": lambda array: array[3].mean(0),
    "reversed_and_strided": lambda array: array[::-2].std(1),
    "wide_tree": lambda array: array.sum(split_every=27),
    "weighted": lambda array: (array * da.cos(da.arange(64))).mean((1, 2)),
    "anomaly": lambda array: ((array - array.mean((0, 1))) ** 2).max(1),
    "series": lambda array: array.mean(2),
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
    persisted = blocks.persist()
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
    with session.record_tasks() as log:
        blocks[1:].sum((0, 1)).compute()
    assert log.get_counts().executed == 0 < log.get_counts().reused
