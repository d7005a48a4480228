"""Finds the calls whose mutation of another call's result would be visible under Dask's threaded scheduler.

Most such mutations are not, as when each step of a pipeline modifies the table that only it receives.
"""

from collections import defaultdict

from recell.client.dask.graph.nodes import Graph, Node
from recell.client.dask.local.mutation import OperandReport


def find_visible_mutations(graph: Graph, reports: dict[Node, OperandReport]) -> set[Node]:
    """Return the calls that must share one process for their mutations to have Dask's effect."""
    mutations = [(call, call.operands[index]) for call, report in reports.items() for index in report.mutated]
    if not mutations:
        return set()
    consumers: defaultdict[Node, set[Node]] = defaultdict(set)
    for node in graph.nodes:
        for operand in node.operands:
            consumers[operand].add(node)
    outputs, mutation_set = set(graph.outputs), set(mutations)
    local_nodes: set[Node] = set()
    for call, operand in mutations:
        # Each call of a path returned the object that the next one gave it.
        paths: list[tuple[Node, ...]] = [(call, operand)]
        visited: set[Node] = set()
        while paths:
            *_, consumer, producer = path = paths.pop()
            report = reports.get(producer) or OperandReport()
            others = consumers[producer] - {consumer}
            if producer in outputs or report.returns_captured_object:
                local_nodes.update(path)
            elif any((other, producer) in mutation_set for other in others) or _reaches_any(
                call, others, consumers
            ):
                local_nodes.update(path[:-1])
            # A call that also mutates what it returns has a path of its own.
            sources = {producer.operands[index] for index in report.returned if index not in report.mutated}
            paths += [(*path, source) for source in sources - visited]
            visited |= sources
    return local_nodes


def _reaches_any(start: Node, targets: set[Node], consumers: dict[Node, set[Node]]) -> bool:
    max_level = max((target.level for target in targets), default=-1)
    visited, pending = {start}, [start]
    while pending:
        found = {node for node in consumers[pending.pop()] if node.level <= max_level} - visited
        if not found.isdisjoint(targets):
            return True
        visited |= found
        pending += found
    return False
