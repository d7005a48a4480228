"""Tasks that call one function on nested lists of keys share an operation only if their lists agree."""

import dask
import dask.array as da
import pytest
from dask._task_spec import convert_legacy_task

import recell
from recell.client.dask.graph.source import GraphSource
from recell.client.dask.planning.program_task import _merge_refs
from recell.client.refs import RefList

A, B, C = (("block", index) for index in range(3))
ARGUMENTS = [
    [A, A],
    [A, B],
    [C, B],
    [B, B],
    [[A], [B]],
    [[A, B]],
    [[A], B],
    [A, [B]],
    [A, []],
    [A, ()],
    [A, 7],
    [A, "name"],
    [A, ("block", 3)],
    [A, ("block", [B])],
    [A, (B, C)],
    [A, (str, B)],
    [],
]


@pytest.mark.parametrize("step", [1, -1])
def test_lists_of_equal_length_keep_their_own_meaning(session, step):
    calls = {
        (function.__name__, index): (function, argument)
        for function in (repr, tuple)
        for index, argument in enumerate(ARGUMENTS[::step])
    }
    graph = {A: 10, B: 20, C: 30, "name": 40, **calls}
    assert recell.dask_get(graph, list(calls)) == dask.get(graph, list(calls))


@pytest.mark.parametrize("axis", [0, (0, 2), None])
def test_shared_operations_equal_those_of_converted_tasks(axis):
    tasks = dict(da.ones((9, 2, 5), chunks=1).var(axis).dask)
    converted = {key: convert_legacy_task(key, task, tasks) for key, task in tasks.items()}

    def list_definitions(graph):
        return [
            (operation.code, [id(item.value) for item in operation.constants], list(keys))
            for operation, keys in map(GraphSource(graph).define_key, tasks)
        ]

    assert list_definitions(tasks) == list_definitions(converted)


def test_merged_inputs_keep_their_order_and_repetitions():
    first, second = (RefList.from_contents([bytes([0, tag, index]) for index in range(4)]) for tag in (1, 2))
    refs = [first[0], first[1], second[2], second[3], second[3], first[3], first[2]]
    merged = _merge_refs(refs)
    assert merged.get_contents() == RefList(refs).get_contents()
    assert len(merged.segments) == 5
