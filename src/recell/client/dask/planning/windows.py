"""Selects the nodes of an unfinished graph whose tasks can start while the rest of it is translated."""

from collections.abc import Container

from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Graph, Node, collect_unsaved_nodes
from recell.client.dask.internals import is_finalize_key
from recell.client.dask.planning.saved_nodes import has_shared_slices, is_tree_level


def select_window_nodes(
    window: Graph, submitted: Container[Node], allows_calls: bool, may_write: bool
) -> list[Node] | None:
    """Return the nodes to plan for the newest nodes `window`, or None if the whole graph must be known."""
    kinds = {node.kind for node in window.nodes}
    if Kind.OPAQUE in kinds and not allows_calls:
        return None
    if any(map(is_tree_level, window.nodes)) and not {Kind.OPAQUE, Kind.LOCAL} <= kinds:
        nodes = [node for node in window.nodes if not is_finalize_key(node.key)]
        nodes = _list_unsubmitted_nodes(nodes, submitted)
    else:
        nodes = collect_unsaved_nodes([node for node in window.nodes if node.kind is Kind.OPAQUE], ())[0]
    calls = [node for node in nodes if node.kind >= Kind.OPAQUE]
    if not all(node.kind is Kind.OPAQUE and not node.is_legacy for node in calls):
        return None
    # A call that returns no block may turn out to be the target of a write, which stays in the client.
    if may_write and not all(node.is_block for node in calls):
        return None
    return None if has_shared_slices(nodes) or (calls and _has_shared_steps(nodes)) else nodes


def _has_shared_steps(nodes: list[Node]) -> bool:
    """How a call gets an operand that has several uses depends on all of them."""
    steps = [
        operand
        for node in nodes
        for operand in set(node.operands)
        if Kind.LITERAL < operand.kind < Kind.PERSISTED and not operand.is_saved
    ]
    return len(set(steps)) < len(steps)


def _list_unsubmitted_nodes(nodes: list[Node], submitted: Container[Node]) -> list[Node]:
    """Return `nodes`, which are in postorder, after the unsaved earlier nodes that they use."""
    members = set(nodes)
    earlier = {
        operand: None
        for node in nodes
        for operand in node.operands
        if operand not in members and not operand.is_saved
    }
    root = Node(None, nodes[0].operation, tuple(earlier), Kind.LOCAL, 0, is_block=False)
    return [*collect_unsaved_nodes([root], ())[0][:-1], *(node for node in nodes if node not in submitted)]
