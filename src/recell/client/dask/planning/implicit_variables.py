"""Finds the blocks that are saved in place of a variable's, or as if they were a variable's.

See journal/dask-variable-boundaries.md.
"""

from collections import Counter

from recell.client.dask.graph import costs
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Graph, Node
from recell.client.dask.layers.writer import get_key_name


class SampledVariables:
    """The variables of which `graph` uses only small `slices` of many blocks, as for one time series."""

    def __init__(self, graph: Graph, slices: dict[Node, list[Node]]) -> None:
        self._slices = slices
        self._blocks = {node for node in slices if node.is_variable}
        if self._blocks:
            whole_uses = (node.operands for node in graph.nodes if node.kind is not Kind.SLICE)
            self._blocks.difference_update(graph.outputs, *whole_uses)
        self._block_counts = Counter(get_key_name(node.key) for node in self._blocks)

    def is_sampled(self, node: Node) -> bool:
        """The size of `node` must be known. A few blocks are saved whole, which serves other slices too."""
        if node not in self._blocks:
            return False
        sizes = [part.size for part in self._slices[node]]
        return (
            min(sizes) > 0
            and sum(sizes) * costs.MIN_REDUCTION_RATIO <= node.size
            and (self._block_counts[get_key_name(node.key)] - 1) * node.size > costs.MAX_TILE_SIZE
        )


def find_compared_variables(nodes: list[Node]) -> set[Node]:
    """Return the blocks of variables among `nodes` that only exact steps separate from a comparison."""
    operands: set[Node] = set()
    variables: set[Node] = set()
    for node in reversed(nodes):
        if node.operation.profile.is_comparison:
            operands.update(node.operands)
        elif node in operands and node.is_variable:
            variables.add(node)
        elif node in operands and node.kind in (Kind.SLICE, Kind.EXACT):
            operands.update(node.operands)
    return variables


def find_input_masks(nodes: list[Node]) -> set[Node]:
    """Return the comparisons among `nodes` that are all that a later one of their size needs of the files.

    The length of a heat wave is such a second threshold.
    """
    unmasked: set[Node] = set()
    masks: set[Node] = set()
    for node in nodes:
        if node.kind is Kind.READ and node.size >= costs.MIN_TRANSIENT_SIZE:
            unmasked.add(node)
        elif node.kind < Kind.PERSISTED and not unmasked.isdisjoint(node.operands):
            (masks if node.operation.profile.is_comparison else unmasked).add(node)
    compared_sizes = Counter[Node]()
    for node in reversed(nodes):
        if node.kind < Kind.PERSISTED and node not in masks and node not in unmasked:
            size = max(compared_sizes[node], node.size * node.operation.profile.is_comparison)
            for operand in node.operands if size else ():
                compared_sizes[operand] = max(compared_sizes[operand], size)
    # The blocks at an edge are smaller.
    return {
        node
        for node in masks
        if node.size >= costs.MIN_TRANSIENT_SIZE and compared_sizes[node] * 2 > node.size
    }


def find_filtered_sorts(nodes: list[Node]) -> set[Node]:
    """Return the sorted partitions among `nodes` that only library steps separate from a filter."""
    operands: set[Node] = set()
    sorts: set[Node] = set()
    for node in reversed(nodes):
        profile = node.operation.profile
        is_filter = profile.is_comparison or (profile.kind is Kind.SLICE and node.kind is Kind.EXACT)
        if node in operands and profile.is_sort:
            sorts.add(node)
        elif node.kind < Kind.PERSISTED and (is_filter or node in operands):
            operands.update(node.operands)
    return sorts


def find_defining_nodes(graph: Graph) -> set[Node]:
    """Return the ancestors of the variables of `graph`, which are steps of earlier cells."""
    nodes: set[Node] = set()
    for node in reversed(graph.nodes):
        if node.is_variable or node in nodes:
            nodes.update(node.operands)
    return nodes
