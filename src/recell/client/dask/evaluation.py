"""Computes or persists the keys of a Dask graph."""

from collections.abc import Iterator, Sequence
from typing import Any

from dask.core import flatten

from recell.client.dask.costs import Kind
from recell.client.dask.futures import Future, load_persisted_block
from recell.client.dask.internals import DaskKey, PersistedTask, is_finalize_key, translate_graph
from recell.client.dask.local_steps import evaluate_nodes
from recell.client.dask.submission import Submission, report_local_fallback
from recell.client.refs import Ref
from recell.formats.errors import SerializationError


def submit_keys(dask_graph: Any, keys: Sequence[DaskKey]) -> list[Ref | Any]:
    """Return a Ref for each of `keys` that a task computes, and the value of each of the others."""
    graph = translate_graph(dask_graph, keys)
    results = Submission(graph).results
    values = evaluate_nodes(graph, results, [node for node in graph.outputs if node not in results])
    return [results[node] if node in results else values[node] for node in graph.outputs]


def persist_keys(dask_graph: Any, keys: Sequence[DaskKey]) -> list[Any]:
    """Return the graph entry that stands for each of `keys` in a persisted collection."""
    return [
        PersistedTask(key, load_persisted_block, Future(result, key)) if isinstance(result, Ref) else result
        for key, result in zip(keys, submit_keys(dask_graph, keys), strict=True)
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
            values = evaluate_nodes(graph, submission.results, graph.outputs)
            return _nest_values(keys, map(values.__getitem__, graph.outputs))
        except SerializationError as error:
            # A value that cannot leave its process, such as an open file, is produced and used here.
            if not (failed_nodes := submission.find_unserializable_nodes()):
                submission.cancel_tasks()
                raise
            report_local_fallback(error)
            for node in failed_nodes:
                node.kind = Kind.LOCAL
        except BaseException:
            submission.cancel_tasks()
            raise


def _nest_values(keys: Any, values: Iterator[Any]) -> Any:
    return tuple(_nest_values(key, values) for key in keys) if isinstance(keys, list) else next(values)
