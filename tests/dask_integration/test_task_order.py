"""Each planned task follows the tasks that it needs, whichever arrays are variables."""

import random

import dask.array as da
import numpy as np
import pytest
from dask.core import flatten

from recell.client.dask.graph.nodes import collect_unsaved_nodes
from recell.client.dask.graph.source import GraphSource
from recell.client.dask.graph.translation import translate_source
from recell.client.dask.planning.grouping import group_saved_nodes
from recell.client.dask.planning.saved_nodes import plan_graph

LENGTH = 6000
STEPS = [
    lambda array, other: array + other,
    lambda array, other: array.rechunk((LENGTH, 40)),
    lambda array, other: array.rechunk((150, LENGTH)),
    lambda array, other: array.rechunk((1000, 1000)),
    lambda array, other: array - other.mean(axis=0),
    lambda array, other: da.roll(array, 7, axis=0),
    lambda array, other: da.sin(da.sin(da.sin(array))),
    lambda array, other: array.map_overlap(np.flip, depth=(1, 0), boundary="reflect", meta=array._meta),
    lambda array, other: array.cumsum(axis=0),
]


@pytest.mark.parametrize("seed", range(24))
def test_tasks_are_in_dependency_order(seed):
    generator = random.Random(seed)
    arrays = [
        da.random.default_rng(0).random((LENGTH, LENGTH), chunks=(generator.choice([40, 1000]), LENGTH))
    ]
    for _ in range(3):
        other = generator.choice([item for item in arrays if item.chunks == arrays[-1].chunks])
        arrays.append(generator.choice(STEPS)(arrays[-1], other))
    assert_dependency_order(arrays[-1], {array.name for array in arrays if generator.random() < 0.7})


def test_tile_of_a_variable_follows_every_stage_of_its_rechunk():
    series = (
        da.random.default_rng(0).random((7305, 200, 360), dtype="f4", chunks=(7, -1, -1)).rechunk((-1, 2, 36))
    )
    assert_dependency_order(series, {series.name})


def assert_dependency_order(array, variable_names):
    result = (array > 0.5).sum((0, -1))
    source = GraphSource(result.dask)
    source.variable_names = variable_names
    graph = translate_source(source, list(flatten(result.__dask_keys__())), lambda window: False)
    finished = set()
    for nodes in group_saved_nodes(graph, plan_graph(graph)):
        assert finished.issuperset(collect_unsaved_nodes(nodes, ())[1])
        finished.update(nodes)
