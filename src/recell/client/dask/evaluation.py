"""Computes or persists the keys of a Dask graph."""

from collections.abc import Iterator, Sequence
from typing import Any

from dask.core import flatten

from recell.client.dask.futures import Future, load_persisted_block
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.translation import translate_graph
from recell.client.dask.internals import DaskKey, PersistedTask, is_finalize_key
from recell.client.dask.local.semantics import has_client
from recell.client.dask.local.steps import evaluate_nodes
from recell.client.dask.submission import Submission
from recell.client.refs import Ref


def submit_keys(dask_graph: Any, keys: Sequence[DaskKey], should_wait: bool = False) -> list[Ref | Any]:
    """Return a Ref for each of `keys` that a task computes, and the value of each of the others."""
    graph = translate_graph(dask_graph, keys)
    results = Submission(graph).run_tasks(should_wait)
    values = evaluate_nodes(graph, results, [node for node in graph.outputs if node not in results])
    return [results[node] if node in results else values[node] for node in graph.outputs]


def persist_keys(dask_graph: Any, keys: Sequence[DaskKey]) -> list[Any]:
    """Return the graph entry that stands for each of `keys` in a persisted collection."""
    results = submit_keys(dask_graph, keys, should_wait=not has_client())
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
    values = evaluate_nodes(graph, Submission(graph).run_tasks(should_wait=True), graph.outputs)
    return _nest_values(keys, map(values.__getitem__, graph.outputs))


def _nest_values(keys: Any, values: Iterator[Any]) -> Any:
    return tuple(_nest_values(key, values) for key in keys) if isinstance(keys, list) else next(values)
