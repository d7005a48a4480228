"""Plans the blocks that several tasks slice, and groups the saved nodes into tasks.

Such a block is recomputed by each task if that is cheapest. Otherwise those tasks are merged into one, or
else the block is saved, whole or in slices. See journal/dask-data-movement.md.
"""

import operator
from collections import defaultdict

from recell.client.dask import costs
from recell.client.dask.costs import Kind
from recell.client.dask.graph import Graph, Node
from recell.client.dask.planning import estimate_save_cost, mark_saved


def group_saved_nodes(graph: Graph, slices: dict[Node, list[Node]]) -> list[list[Node]]:
    """Return the nodes that each task of the planned `graph` saves. A task follows those that it needs."""
    grouping = _Grouping(graph)
    # The roots of the tasks that need each node. Consumers come first, so a set is complete when it is read.
    task_roots = {node: frozenset([node]) for node in graph.outputs}
    slicing_roots: defaultdict[Node, set[Node]] = defaultdict(set)
    slice_kind, opaque_kind = Kind.SLICE, Kind.OPAQUE
    for node in reversed(graph.nodes):
        roots = task_roots.pop(node, None)
        if roots is None and not node.is_saved and node not in slices:
            grouping.mergeable_roots.add(node)
            roots = frozenset([node])
        elif roots is None or node.is_saved:
            roots = frozenset([node] * node.is_saved)
        if node in slices:
            roots |= grouping.plan_sliced_node(node, slices[node], slicing_roots.pop(node))
        if node.kind is slice_kind:
            slicing_roots[node.operands[0]] |= roots
        elif node.kind < opaque_kind:
            for operand in node.operands:
                if (
                    operand.kind
                    and not operand.is_saved
                    and task_roots.setdefault(operand, roots) is not roots
                ):
                    task_roots[operand] |= roots
    return grouping.list_tasks(graph)


class _Grouping:
    def __init__(self, graph: Graph) -> None:
        self.mergeable_roots = roots = {*graph.outputs, *(node for node in graph.nodes if node.is_saved)}
        self._merged_roots: dict[Node, frozenset[Node]] = {}
        self._split_parts: set[Node] = set()
        opaque_kind = Kind.OPAQUE
        for node in graph.nodes:
            for operand in node.operands:
                if (level := operand.level + (node.kind is opaque_kind or operand in roots)) > node.level:
                    node.level = level

    def plan_sliced_node(self, node: Node, parts: list[Node], roots: set[Node]) -> set[Node]:
        """Given the `roots` of the tasks that need `parts` of `node`, return those that compute `node`."""
        tasks = {self._merged_roots.get(root) or frozenset([root]) for root in roots}
        repeat_cost = (len(tasks) - 1) * node.cost
        whole_cost = estimate_save_cost(node.size) + len(tasks) * node.size * costs.FETCH_COST_PER_BYTE
        split_cost = estimate_save_cost(sum(part.size for part in parts)) + len(parts) * costs.PART_COST
        save_cost = min(whole_cost, split_cost)
        if repeat_cost <= save_cost:
            return roots
        is_large = node.size >= costs.MIN_MERGED_BLOCK_SIZE
        if is_large and self._merge_roots(frozenset().union(*tasks), costs.MAX_MERGED_COST + save_cost):
            return roots
        if split_cost < whole_cost:
            self._split_parts.update(parts)
        for saved_node in parts if split_cost < whole_cost else [node]:
            mark_saved(saved_node)
        return {node}

    def _merge_roots(self, roots: frozenset[Node], max_cost: int) -> bool:
        """Merge the tasks of `roots` if none needs another, and they are short and reduce their input."""
        can_merge = (
            roots <= self.mergeable_roots
            and len({root.level for root in roots}) == 1
            and sum(root.task_cost or root.cost for root in roots) <= max_cost
            and all(
                root.is_saved or root.size * costs.MIN_REDUCTION_RATIO <= root.loaded_size for root in roots
            )
        )
        if can_merge:
            self._merged_roots.update(dict.fromkeys(roots, roots))
            for root in roots:
                mark_saved(root)
        return can_merge

    def list_tasks(self, graph: Graph) -> list[list[Node]]:
        tasks: dict[object, list[Node]] = {}
        for node in sorted((node for node in graph.nodes if node.is_saved), key=operator.attrgetter("level")):
            if node in self._split_parts:
                tasks.setdefault(node.operands[:1], []).append(node)
            else:  # Merged roots have different inputs, so their task takes the position of the last.
                key = self._merged_roots.get(node, node)
                tasks[key] = [*tasks.pop(key, ()), node]
        return list(tasks.values())
