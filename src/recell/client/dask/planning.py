"""Choose which nodes of a graph are saved. Every other node is computed inside the tasks that use it.

The choice for a node depends on its ancestors and on how many slices are taken of them, never on literals
or functions downstream. An edit therefore leaves the tasks upstream of it unchanged.
"""

from collections import defaultdict

from recell.client.dask import costs
from recell.client.dask.costs import Kind
from recell.client.dask.graph import Graph, Node


def propagate_local_nodes(graph: Graph) -> None:
    """Make LOCAL every descendant of a LOCAL node, and every literal that no task uses."""
    local_nodes: set[Node] = set()
    for node in graph.nodes:
        if node.kind is Kind.LOCAL or (local_nodes and not local_nodes.isdisjoint(node.operands)):
            node.kind, node.is_saved = Kind.LOCAL, False
            local_nodes.add(node)
    task_operands: set[Node] = set()
    for node in reversed(graph.nodes):
        if node.kind is Kind.LITERAL and node not in task_operands:
            node.kind = Kind.LOCAL
        elif node.kind is not Kind.LOCAL:
            task_operands.update(node.operands)


def plan_graph(graph: Graph) -> dict[Node, list[Node]]:
    """Set the planning fields of each node. Return the splits: the slices that one task takes of a node."""
    slices: defaultdict[Node, list[Node]] = defaultdict(list)
    for node in graph.nodes:
        if node.kind is Kind.SLICE:
            slices[node.operands[0]].append(node)
    splits: dict[Node, list[Node]] = {}
    for node in graph.nodes:
        kind = node.kind
        if kind is Kind.LOCAL or kind is Kind.LITERAL:
            continue
        if kind >= Kind.PERSISTED:
            _mark_saved(node)
        elif kind is Kind.SLICE:
            source = node.operands[0]
            _plan_slice(node, len(slices[source]), source in splits)
        else:
            _plan_step(node)
        if node in slices and _is_split_cheaper(node, len(slices[node])):
            splits[node] = slices[node]
    return splits


def _mark_saved(node: Node) -> None:
    node.is_saved = node.is_exact = True
    node.cost = node.size * costs.FETCH_COST_PER_BYTE


def _save_if_cheaper(node: Node) -> None:
    if node.cost > costs.MIN_TASK_COST + node.size * costs.SAVE_COST_PER_BYTE:
        _mark_saved(node)


def _is_split_cheaper(node: Node, slice_count: int) -> bool:
    split_cost = costs.MIN_TASK_COST + node.size * costs.SAVE_COST_PER_BYTE + slice_count * costs.PART_COST
    return (slice_count - 1) * node.cost > split_cost


def _plan_slice(node: Node, sibling_count: int, is_split: bool) -> None:
    source = node.operands[0]
    node.size = node.size or source.size // sibling_count + 1
    node.cost = source.cost // sibling_count + costs.STEP_COST
    node.is_exact = source.is_exact
    if is_split:
        _mark_saved(node)
    else:
        _save_if_cheaper(node)


def _plan_step(node: Node) -> None:
    operands = set(node.operands)
    input_size = input_cost = 0
    is_exact = node.kind is not Kind.INEXACT
    for operand in operands:
        input_size += operand.size
        input_cost += operand.cost
        is_exact = is_exact and operand.is_exact
    if input_cost > costs.MAX_SERIAL_COST and len(operands) > 3:
        for operand in operands:
            if operand.kind is not Kind.LITERAL:
                _mark_saved(operand)
        input_cost = sum(operand.cost for operand in operands)
    profile = node.operation.profile
    node.size = (node.size or input_size) * profile.size_factor
    node.is_exact = is_exact
    if node.kind is Kind.READ:
        node.cost = input_cost + costs.FILE_OPEN_COST + node.size
    else:
        node.cost = input_cost + costs.STEP_COST + profile.pass_count * max(input_size, node.size)
    _save_if_cheaper(node)
