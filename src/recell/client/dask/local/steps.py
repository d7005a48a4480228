"""Runs the LOCAL nodes of a graph in the calling thread, on the results of its tasks.

These are the steps that assemble a collection, write to a file or an in-memory target, or hold an
unserializable object. Running them in one thread gives each file and each Zarr chunk one writer. Only writes
of distinct whole chunks overlap.
"""

import contextvars
import functools
from collections import Counter, deque
from collections.abc import Callable, Iterable
from typing import Any

from recell.client.dask.futures import gather_futures, wait_for_failure
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.expressions import compile_code
from recell.client.dask.graph.nodes import Graph, Node
from recell.client.dask.local.write_pool import WritePool
from recell.client.dask.summaries.records import LOCAL_READS_TABLE_NAME
from recell.client.dask.writes import find_concurrent_writes
from recell.client.refs import Ref, RefList
from recell.client.session import get_session
from recell.fingerprint.input_binding import bind_inputs
from recell.fingerprint.values import deserialize
from recell.formats.batches import split_by_length, split_by_size
from recell.formats.content import get_size
from recell.formats.errors import ContentMissingError, SerializationError
from recell.formats.task_tree import TaskTable

MAX_PREFETCH_SIZE = 64 * 2**20
EARLY_FETCH_LENGTH = 64

# Is called with the steps that are about to run in this process. It is set while reads are checked.
local_step_listener = contextvars.ContextVar[Callable[[Iterable[Node]], None] | None]("local_step_listener")


def load_finished_results(graph: Graph, results: dict[Node, Ref]) -> dict[Node, Any]:
    """Load the outputs among `results` while later tasks still run, until one fails."""
    outputs = [node for node in dict.fromkeys(graph.outputs) if node in results]
    values: dict[Node, Any] = {}
    # Loading the first result usually imports libraries.
    for nodes in [outputs[:1], *split_by_length(outputs[1:], EARLY_FETCH_LENGTH)][:-1]:
        refs = RefList(map(results.__getitem__, nodes))
        if wait_for_failure(refs):
            break
        try:
            with bind_inputs(None):
                values.update(
                    zip(nodes, map(deserialize, get_session().store.get(refs.get_contents())), strict=True)
                )
        except (ContentMissingError, SerializationError):
            break  # The usual way of fetching recomputes or reports it.
    return values


def evaluate_nodes(graph: Graph, results: dict[Node, Ref], outputs: list[Node]) -> dict[Node, Any]:
    """Return the values of `outputs`, given a Ref in `results` for each node that a task computes.

    No step starts before all of its tasks have finished, so a graph may overwrite data that it reads. Each
    value is fetched shortly before its first use and released after its last.
    """
    results = results | graph.saved_results
    use_counts = Counter(outputs)
    steps: deque[Node] = deque()
    for node in reversed(graph.nodes):
        if node in use_counts and node not in results and node not in graph.local_values:
            steps.appendleft(node)
            use_counts.update(node.operands)
    if listener := local_step_listener.get(None):
        listener(steps)
    if any(node.operation.profile.kind is Kind.READ for node in steps):
        get_session().submitter.add_task_table(TaskTable(LOCAL_READS_TABLE_NAME, [], [], []))
    uses = [*(operand for node in steps for operand in node.operands), *outputs]
    known = {
        node: value for node, value in graph.loaded_values.items() if node in results
    } | graph.local_values
    values = _PrefetchingValues(
        {node: results[node] for node in uses if node in results and node not in known}
    )
    values.update(known)
    graph.loaded_values.clear()
    known.clear()
    concurrent_writes = find_concurrent_writes(steps)
    with WritePool() as pool:
        for node in steps:
            if node.container is not None:
                values[node] = gather_futures(node.container)
                continue
            constants = [gather_futures(constant.value) for constant in node.operation.constants]
            operands = [values[operand] for operand in node.operands]
            call = functools.partial(compile_code(node.operation.code), constants, operands)
            if node in concurrent_writes:
                pool.start_write(call, getattr(operands[0], "nbytes", 0))
                values[node] = None
            else:
                # Only a library step over other values cannot depend on a pending write or change its block.
                if not (
                    node.operation.profile.kind < Kind.OPAQUE and concurrent_writes.isdisjoint(node.operands)
                ):
                    pool.wait_for_writes()
                values[node] = call()
            use_counts.subtract(node.operands)
            for operand in node.operands:
                if not use_counts[operand]:
                    values.pop(operand, None)
    return {node: values[node] for node in outputs}


class _PrefetchingValues(dict[Node, Any]):
    """Fetches `results`, which are in order of first use, in batches of about MAX_PREFETCH_SIZE bytes."""

    def __init__(self, results: dict[Node, Ref]) -> None:
        self._results = results
        sizes = dict(zip(results, map(get_size, RefList(results.values()).get_contents()), strict=True))
        self._unfetched = split_by_size(sizes, sizes.__getitem__, MAX_PREFETCH_SIZE)

    def __missing__(self, node: Node) -> Any:
        batch = next(self._unfetched, [])
        fetched = dict(zip(batch, RefList(map(self._results.__getitem__, batch)).result(), strict=True))
        self.update(fetched)
        return fetched[node]
