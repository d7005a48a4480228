"""Translates the part of a Dask graph that some keys need into a `graph.Graph`."""

import operator
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from recell.client.dask.graph import costs
from recell.client.dask.graph.classification import create_node
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Graph, Node, Operation
from recell.client.dask.graph.source import GraphSource
from recell.client.dask.internals import DaskKey, optimize_collection
from recell.client.dask.layers.writer import get_key_name
from recell.formats.cyclic_gc import pause_cyclic_gc

_UNFINISHED: Any = object()


def translate_graph(dask_graph: Any, keys: Sequence[DaskKey]) -> Graph:
    """Return the part of `dask_graph`, an expression or a mapping, that the flat list `keys` needs."""
    return translate_source(GraphSource(dask_graph), keys, lambda window: False)


@pause_cyclic_gc()
def translate_source(
    source: GraphSource,
    keys: Sequence[DaskKey],
    on_window: Callable[[Graph], bool],
    create_root: Callable[[DaskKey], tuple[Node, int] | None] | None = None,
) -> Graph:
    """Return the part of `source` that `keys` need. It stops at the blocks in `source.saved_blocks`.

    `on_window` receives each window of new nodes, without outputs, until it returns False.
    `create_root` may return one node for a key above saved blocks, with the number of keys that it replaces.
    """
    window_start: int | None = 0
    window_end = window_length = costs.WINDOW_LENGTH
    saved_blocks, variable_names = source.saved_blocks, source.variable_names
    translated: dict[DaskKey, Node] = {}
    nodes: list[Node] = []
    # The key being translated, its operation, its remaining operand keys and its operands so far.
    stack: list[tuple[DaskKey, Operation | None, Iterator[DaskKey], list[Node]]] = []
    key, operation, operand_keys, operands = None, None, iter(keys), list[Node]()
    while True:
        for operand_key in operand_keys:
            operand = translated.get(operand_key)
            if operand is None and saved_blocks:
                operand = saved_blocks.create_node(operand_key)
                if operand is None and create_root and (subtree := create_root(operand_key)):
                    operand, window_end = subtree[0], window_end - subtree[1]
                if operand:
                    operand.is_legacy = source.is_legacy
                    nodes.append(translated.setdefault(operand_key, operand))
            if operand is None:
                stack.append((key, operation, operand_keys, operands))
                translated[operand_key] = _UNFINISHED
                operation, dependencies = source.define_key(operand_key)
                key, operand_keys, operands = operand_key, iter(dependencies), []
                break
            if operand is _UNFINISHED:
                raise RuntimeError(f"Cycle detected in the Dask graph at key {operand_key!r}")
            operands.append(operand)
        else:
            if not stack:
                return Graph(nodes, operands, source.is_threaded, source.grids)
            size = source.get_block_size(key)
            if operation is None:
                node = operands[0]
                if node.kind is Kind.OPAQUE and not node.is_block:  # As `from_delayed` makes it one.
                    node.size, node.is_block = costs.DEFAULT_BLOCK_SIZE if size < 0 else size, bool(size)
                elif node.kind is Kind.OPAQUE and size > node.size and not source.is_legacy:
                    node.size = size  # The layer of `apply_gufunc` omits the core dimensions.
            else:
                nodes.append(node := create_node(key, operation, tuple(operands), size))
                node.is_legacy = source.is_legacy
                if operation.is_data:
                    node.container = source.containers.get(key)
            if size and get_key_name(key) in variable_names and not node.is_variable:
                # A summary cannot name the target of an alias, if no layer has that name.
                node.is_variable, node.key = True, key if node.kind < Kind.PERSISTED else node.key
            translated[key] = node
            key, operation, operand_keys, operands = stack.pop()
            operands.append(node)
            if window_start is not None and len(nodes) >= window_end:
                window = nodes[window_start:]
                has_calls = Kind.OPAQUE in map(operator.attrgetter("kind"), window)
                should_continue = on_window(Graph(window, [], source.is_threaded, source.grids))
                window_start = len(nodes) if should_continue else None
                # Workers would finish the calls of this window long before a longer one is planned.
                max_length = costs.WINDOW_LENGTH if has_calls else costs.MAX_WINDOW_LENGTH
                window_length = min(2 * window_length, max_length)
                window_end = len(nodes) + window_length


def list_constants(collection: Any) -> list[Any]:
    """Return the distinct objects that the graph of `collection` embeds."""
    graph = translate_graph(*optimize_collection(collection))
    constants = dict.fromkeys(constant for node in graph.nodes for constant in node.operation.constants)
    return [constant.value for constant in constants]
