"""Gives the computing cell its own reads of the blocks that an earlier cell's saved steps read too.

An edit's graph stops at those steps' results. With shared reads, the computing cell's tasks would be cut
differently there than in the first run, and execute again. See journal/dask-variable-boundaries.md.
"""

import copy

from recell.client.dask.graph import costs
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Graph, Node
from recell.client.dask.planning.implicit_variables import find_defining_nodes


def separate_reads(graph: Graph) -> None:
    """Copy each barely processed input block that both cells slice. `graph` must not be planned yet."""
    if not any(node.is_variable for node in graph.nodes):
        return
    reads = _find_plain_reads(graph.nodes)
    defining_nodes = find_defining_nodes(graph)
    # The last plain block of a chain stands for the READ at its start.
    shared_reads = {
        reads[operand]
        for node in defining_nodes
        if node not in reads
        for operand in node.operands
        if operand in reads
    }
    copies: dict[Node, Node] = {}
    nodes: list[Node] = []

    def get_copy(node: Node) -> Node:
        if reads.get(node) not in shared_reads or node not in defining_nodes:
            return node
        if node not in copies:
            copies[node] = duplicate = copy.copy(node)
            duplicate.operands = tuple(map(get_copy, node.operands))
            nodes.append(duplicate)
        return copies[node]

    for node in graph.nodes if shared_reads else ():
        if node not in defining_nodes:
            node.operands = tuple(map(get_copy, node.operands))
        nodes.append(node)
    if copies:
        graph.nodes = nodes


def _find_plain_reads(nodes: list[Node]) -> dict[Node, Node]:
    """Map each block that is too few exact steps from one READ ever to be saved to that READ."""
    reads: dict[Node, Node] = {}
    pass_counts: dict[Node, int] = {}
    for node in nodes:
        if node.kind is Kind.READ and not node.is_legacy:
            reads[node], pass_counts[node] = node, 0
        elif node.kind in (Kind.SLICE, Kind.EXACT):
            blocks = [operand for operand in node.operands if operand.kind]
            if len(blocks) == 1 and blocks[0] in reads:
                pass_count = (
                    pass_counts[blocks[0]] + (node.kind is Kind.EXACT) * node.operation.profile.pass_count
                )
                if pass_count <= costs.MIN_VARIABLE_PASS_COUNT:
                    reads[node], pass_counts[node] = reads[blocks[0]], pass_count
    return reads
