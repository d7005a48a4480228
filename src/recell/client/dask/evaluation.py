"""Computes or persists the keys of a Dask graph."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeVar

import msgspec
from dask.core import flatten

from recell.client.dask.futures import Future, load_persisted_block
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.expressions import CALL, CONSTANT, OPERAND
from recell.client.dask.graph.loaded_steps import refuses_marks
from recell.client.dask.graph.nodes import Graph, Node
from recell.client.dask.graph.source import GraphSource
from recell.client.dask.graph.translation import translate_source
from recell.client.dask.internals import DaskKey, PersistedTask, create_view_tasks, is_finalize_key
from recell.client.dask.layers.packing import find_segments
from recell.client.dask.layers.segments import list_closure, list_variable_names
from recell.client.dask.layers.writer import get_key_name
from recell.client.dask.local.compilations import freeze_compiled_globals
from recell.client.dask.local.fallback import describe_shared_process
from recell.client.dask.local.persisted_operands import find_viewed_blocks, save_mutated_blocks
from recell.client.dask.local.semantics import has_client
from recell.client.dask.local.steps import evaluate_nodes, local_step_listener
from recell.client.dask.persisted_blocks import persisted_blocks
from recell.client.dask.planning.subtrees import UntranslatedSubtreeError
from recell.client.dask.submission import Submission
from recell.client.dask.summaries.index import load_summaries
from recell.client.dask.summaries.reuse import SavedBlocks, withdraw_batches
from recell.client.failures import ResultDivergedError
from recell.client.refs import Ref, RefList
from recell.client.session import get_session
from recell.formats.context_variables import use_value
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.errors import ContentMissingError

T = TypeVar("T")
# A node, its Ref or value, and whether it is a view of a persisted block.
_Output = tuple[Node, Any, bool]

_GET_CLOSER_CODE = msgspec.msgpack.encode([CALL, [CONSTANT, 0], [[OPERAND, 0], "_close"], {}])


def submit_keys(dask_graph: Any, keys: Sequence[DaskKey]) -> list[Ref | Any]:
    """Return a Ref for each of `keys` that a task computes, and the value of each of the others."""
    return [result for _, result, _ in _submit_outputs(GraphSource(dask_graph), keys, should_wait=False)]


def persist_keys(dask_graph: Any, keys: Sequence[DaskKey]) -> list[Any]:
    """Return the graph entry that stands for each of `keys` in a persisted collection."""
    source = GraphSource(dask_graph)
    outputs = dict(zip(keys, _submit_outputs(source, keys, should_wait=not has_client()), strict=True))
    entries = {key: result for key, (_, result, _) in outputs.items()}
    # Under Dask's threads a view shares the memory of its block, so it must not become a copy.
    views = create_view_tasks(
        source.high_level_graphs, {key for key, (*_, is_view) in outputs.items() if is_view}
    )
    arrays: dict[str, list[Future]] = {}
    for key, (node, result, _) in outputs.items():
        if key in views:
            entries[key] = views[key]
        elif node.kind is Kind.PERSISTED and node.operation.constants and not has_client():
            # As under Dask's threads, both arrays now hold the same block.
            entries[key] = PersistedTask(key, load_persisted_block, node.operation.constants[0].value)
        elif isinstance(result, Ref):
            arrays.setdefault(get_key_name(key), []).append(future := Future(result, key))
            entries[key] = PersistedTask(key, load_persisted_block, future)
    for futures in () if has_client() else arrays.values():
        label = persisted_blocks.take_label(future.ref for future in futures)
        for future in futures:
            future.array_label = label
        persisted_blocks.reset_blocks(((future.key, future.ref) for future in futures), label)
    return [entries[key] for key in keys]


def _submit_outputs(source: GraphSource, keys: Sequence[DaskKey], should_wait: bool) -> list[_Output]:
    def submit_graph(graph: Graph, submission: Submission) -> list[_Output]:
        results = submission.run_tasks(graph, should_wait)
        values = evaluate_nodes(graph, results, [node for node in graph.outputs if node not in results])
        blocks = find_viewed_blocks(graph, graph.outputs) if should_wait and graph.is_threaded else {}
        return [
            (node, results[node] if node in results else values[node], blocks.get(node, node) is not node)
            for node in graph.outputs
        ]

    # A lost block would be noticed too late to translate the graph again.
    return _evaluate_graph(source, keys, submit_graph, should_find_blocks=True)


def compute_keys(dask_graph: Any, keys: Any) -> Any:
    """Return the values of `keys`, a key or nested lists of keys, as nested tuples."""

    def compute_graph(graph: Graph, submission: Submission) -> Any:
        outputs = set(graph.outputs)
        for node in outputs:
            if _gets_closer(node) and node.operands[0] in outputs:
                node.kind = Kind.LOCAL
            elif is_finalize_key(node.key):
                node.kind = Kind.LOCAL  # A task would store every block a second time.
        values = evaluate_nodes(graph, submission.run_tasks(graph, should_wait=True), graph.outputs)
        return _nest_values(keys, map(values.__getitem__, graph.outputs))

    return _evaluate_graph(GraphSource(dask_graph), list(flatten([keys])), compute_graph)


def _evaluate_graph(
    source: GraphSource,
    keys: Sequence[DaskKey],
    evaluate: Callable[[Graph, Submission], T],
    should_find_blocks: bool = False,
) -> T:
    """Call `evaluate` on the graph that stops at summarized blocks, or on the whole graph if one is lost.

    If `should_find_blocks`, the store is first asked whether it still holds those blocks.
    """
    names, emulates_threads = set(map(get_key_name, keys)), source.is_threaded and not has_client()
    shared = describe_shared_process() if emulates_threads else None
    nearest = [item for graph in source.high_level_graphs for item in find_segments(graph, names)]
    segments = list_closure(nearest)
    # A summary identifies a persisted block by its original content.
    can_summarize = segments and not persisted_blocks.has_modified_blocks()
    summaries = load_summaries(segments, emulates_threads) if can_summarize else []
    saved_blocks = SavedBlocks(summaries, shared)
    source.saved_blocks = saved_blocks if saved_blocks.layers else None
    source.is_legacy = get_session().file_view.uses_legacy_plans
    source.variable_names = set() if source.is_legacy else list_variable_names(nearest)
    source.grids |= saved_blocks.grids
    has_diverged = False
    while True:
        submission = Submission(source, saved_blocks, shared)
        try:
            if graph := _translate_confirmed(source, keys, saved_blocks, submission):
                if not (should_find_blocks and _has_lost_blocks(saved_blocks)):
                    try:
                        return evaluate(graph, submission)
                    finally:
                        submission.uploads.abort_uploads()
                        if shared:
                            save_mutated_blocks(graph, submission.mutated_blocks)
                            freeze_compiled_globals([*submission.list_batches(), *saved_blocks.batches])
                source.saved_blocks = None
        except BaseException as error:
            submission.cancel_tasks()
            if isinstance(error, ResultDivergedError) and not has_diverged:
                has_diverged = True  # Another processor may round a lost transient value differently.
            elif not (
                isinstance(error, ContentMissingError | UntranslatedSubtreeError) and saved_blocks.batches
            ):
                raise
            source.saved_blocks = None
        saved_blocks.forget_nodes()
        withdraw_batches(submission.list_batches())


def _translate_confirmed(
    source: GraphSource, keys: Sequence[DaskKey], saved_blocks: SavedBlocks, submission: Submission
) -> Graph | None:
    """Return the graph, with its first tasks started, or None if it stopped at a block that is outdated."""

    def submit_window(window: Graph) -> bool:
        return saved_blocks.confirm_nodes(window) and submission.submit_window(window)

    with pause_cyclic_gc(), use_value(refuses_marks, local_step_listener.get(None) is None):
        graph = translate_source(source, keys, submit_window, submission.subtrees.create_root)
        return graph if saved_blocks.confirm_nodes(graph) else None


def _has_lost_blocks(saved_blocks: SavedBlocks) -> bool:
    contents = RefList(source.argument for source in saved_blocks.sources.values()).get_contents()
    return bool(contents and get_session().store.find_missing(contents))


def _gets_closer(node: Node) -> bool:
    """`open_mfdataset(parallel=True)` asks for the `_close` attribute of each dataset that it receives."""
    operation = node.operation
    return operation.code == _GET_CLOSER_CODE and operation.constants[0].embedded is getattr


def _nest_values(keys: Any, values: Iterator[Any]) -> Any:
    return tuple(_nest_values(key, values) for key in keys) if isinstance(keys, list) else next(values)
