"""Computes or persists the keys of a Dask graph."""

from collections.abc import Iterator, Sequence
from typing import Any

from dask.core import flatten

from recell.client.dask.costs import Kind
from recell.client.dask.futures import Future, load_persisted_block
from recell.client.dask.internals import DaskKey, PersistedTask, is_finalize_key, translate_graph
from recell.client.dask.local_semantics import find_mutating_calls, has_client
from recell.client.dask.local_steps import evaluate_nodes
from recell.client.dask.submission import Submission, report_local_fallback
from recell.client.refs import Ref, RefList
from recell.formats.errors import SerializationError


def submit_keys(dask_graph: Any, keys: Sequence[DaskKey]) -> list[Ref | Any]:
    """Return a Ref for each of `keys` that a task computes, and the value of each of the others."""
    graph = translate_graph(dask_graph, keys)
    submission = Submission(graph)
    submission.record_random_functions(has_finished=False)
    results = submission.results
    values = evaluate_nodes(graph, results, [node for node in graph.outputs if node not in results])
    return [results[node] if node in results else values[node] for node in graph.outputs]


def persist_keys(dask_graph: Any, keys: Sequence[DaskKey]) -> list[Any]:
    """Return the graph entry that stands for each of `keys` in a persisted collection."""
    results = submit_keys(dask_graph, keys)
    if not has_client():
        RefList(result for result in results if isinstance(result, Ref)).get_contents()
    return [
        PersistedTask(key, load_persisted_block, Future(result, key)) if isinstance(result, Ref) else result
        for key, result in zip(keys, results, strict=True)
    ]


def compute_keys(dask_graph: Any, keys: Any) -> Any:
    """Return the values of `keys`, a key or nested lists of keys, as nested tuples."""
    graph = translate_graph(dask_graph, list(flatten([keys])))
    for node in graph.outputs:
        if is_finalize_key(node.key):
            node.kind = Kind.LOCAL  # A task would store every block a second time.
    while True:
        submission = Submission(graph)
        try:
            local_nodes = [] if has_client() else find_mutating_calls(submission.list_opaque_calls())
            if not local_nodes:
                values = evaluate_nodes(graph, submission.results, graph.outputs)
                submission.record_random_functions(has_finished=True)
                return _nest_values(keys, map(values.__getitem__, graph.outputs))
            report_local_fallback(
                "a function that returns None may be meant to mutate this process's objects"
            )
        except SerializationError as error:
            # A value that cannot leave its process, such as an open file, is produced and used here.
            if not (local_nodes := submission.find_unserializable_nodes()):
                submission.cancel_tasks()
                raise
            report_local_fallback(error)
        except BaseException:
            submission.cancel_tasks()
            raise
        for node in local_nodes:
            node.kind = Kind.LOCAL


def _nest_values(keys: Any, values: Iterator[Any]) -> Any:
    return tuple(_nest_values(key, values) for key in keys) if isinstance(keys, list) else next(values)
