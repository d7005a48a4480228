"""Applies a call's in-place change of its input to the persisted array that the input belongs to."""

from typing import Any

from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Graph, Node
from recell.client.dask.local.mutation import OperandReport, is_part_of
from recell.client.dask.local.steps import evaluate_nodes
from recell.client.dask.persisted_blocks import persisted_blocks
from recell.client.refs import RefList
from recell.client.task import put_many


def load_mutated_blocks(graph: Graph, reports: dict[Node, OperandReport]) -> list[Node]:
    """Load into `graph`, and return, the persisted blocks that a call mutated, even through a view."""
    blocks: dict[Node, None] = {}
    is_view: dict[tuple[Any, ...], bool] = {(): True}
    for operand in (call.operands[index] for call, report in reports.items() for index in report.mutated):
        if path := _find_view_path(operand):
            *steps, block = path
            literals = [item for step in steps for item in step.operands if item.kind is Kind.LITERAL]
            operations = tuple(node.operation for node in (*steps, *literals))
            if operations not in is_view:
                values = evaluate_nodes(graph, {}, [block, operand])
                is_view[operations] = is_part_of(values[operand], {id(values[block]): values[block]})
            if is_view[operations]:
                blocks[block] = None
    if blocks:
        graph.local_values |= evaluate_nodes(graph, {}, list(blocks))
    return list(blocks)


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
    # A block of a summary has no constant.
    return path if node.kind is Kind.PERSISTED and node.operation.constants else []
