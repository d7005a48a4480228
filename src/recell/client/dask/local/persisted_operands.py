"""Applies a call's in-place change of its input to the persisted array that the input belongs to."""

from collections.abc import Iterable
from typing import Any

from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Graph, Node
from recell.client.dask.local.mutation import OperandReport, is_part_of
from recell.client.dask.local.steps import evaluate_nodes
from recell.client.dask.persisted_blocks import persisted_blocks
from recell.client.refs import RefList
from recell.client.task import put_many


def find_viewed_blocks(graph: Graph, nodes: Iterable[Node]) -> dict[Node, Node]:
    """Map each of `nodes` that is a persisted block, or a view of one, to that block."""
    blocks = {}
    is_view: dict[tuple[Any, ...], bool] = {(): True}
    for node in nodes:
        if path := _find_view_path(node):
            *steps, block = path
            literals = [item for step in steps for item in step.operands if item.kind is Kind.LITERAL]
            operations = tuple(item.operation for item in (*steps, *literals))
            if operations not in is_view:
                values = evaluate_nodes(graph, {}, [block, node])
                is_view[operations] = is_part_of(values[node], {id(values[block]): values[block]})
            if is_view[operations]:
                blocks[node] = block
    return blocks


def load_mutated_blocks(graph: Graph, reports: dict[Node, OperandReport]) -> list[Node]:
    """Load into `graph`, and return, the persisted blocks that a call mutated, even through a view."""
    operands = (call.operands[index] for call, report in reports.items() for index in report.mutated)
    if not (blocks := list(find_viewed_blocks(graph, operands).values())):
        return []
    values = {_identify_node(node): value for node, value in evaluate_nodes(graph, {}, blocks).items()}
    # Each persisted view has a node of its own for the block.
    nodes = [node for node in filter(_is_persisted_block, graph.nodes) if _identify_node(node) in values]
    graph.local_values |= {node: values[_identify_node(node)] for node in nodes}
    return nodes


def save_mutated_blocks(graph: Graph, blocks: list[Node]) -> None:
    """Make later graphs see the values that the persisted `blocks` now have in `graph`."""
    if blocks:
        futures = [node.operation.constants[0].value for node in blocks]
        values = RefList(put_many(graph.local_values[node] for node in blocks))
        persisted_blocks.replace_blocks(
            [(future.key, future.ref, future.array_label) for future in futures], values
        )


def _find_view_path(node: Node) -> list[Node]:
    """Return the path from `node` to a persisted block, if each step on it may return a view."""
    path = [node]
    while node.kind in (Kind.SLICE, Kind.EXACT):
        operands = [operand for operand in node.operands if operand.kind is not Kind.LITERAL]
        if len(operands) != 1:
            return []
        path.append(node := operands[0])
    return path if _is_persisted_block(node) else []


def _is_persisted_block(node: Node) -> bool:
    return node.kind is Kind.PERSISTED and bool(node.operation.constants)  # A summary's block has none.


def _identify_node(block: Node) -> tuple[Any, ...]:
    future = block.operation.constants[0].value
    return future.key, future.array_label, future.ref.digest
