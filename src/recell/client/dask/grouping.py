"""Plans the blocks that several tasks slice, and groups the saved nodes into tasks.

Such a block is recomputed by each task if that is cheapest. Otherwise those tasks are merged into one, or
else the block is saved, whole or in slices. Blocks that are broadcast, such as the days of a
climatology, are saved many to a task. See journal/dask-data-movement.md.
"""

import operator
from collections import Counter, defaultdict
from dataclasses import dataclass

from recell.client.dask import costs
from recell.client.dask.costs import Kind
from recell.client.dask.graph import Graph, Node
from recell.client.dask.planning import estimate_save_cost, mark_saved


def group_saved_nodes(graph: Graph, slices: dict[Node, list[Node]]) -> list[list[Node]]:
    """Return the nodes that each task of the planned `graph` saves. A task follows those that it needs."""
    grouping = _Grouping(graph, slices)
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


@dataclass(eq=False)
class _Task:
    roots: list[Node]
    cost: int


class _Grouping:
    def __init__(self, graph: Graph, slices: dict[Node, list[Node]]) -> None:
        # Broadcasting takes many slices that each equal the block.
        self._broadcast_nodes = {
            node
            for node, parts in slices.items()
            if not node.is_saved and len(parts) > 1 and parts[0].size >= node.size <= parts[-1].size
        }
        self.mergeable_roots = {*graph.outputs, *(node for node in graph.nodes if node.is_saved)}
        self._peer_counts = Counter(node.operation.code for node in self._broadcast_nodes)
        self._tasks: dict[Node, _Task] = {}
        self._open_tasks: dict[tuple[int, bytes], _Task] = {}
        self._split_parts: set[Node] = set()
        roots = self.mergeable_roots | self._broadcast_nodes
        opaque_kind = Kind.OPAQUE
        for node in graph.nodes:
            for operand in node.operands:
                if (level := operand.level + (node.kind is opaque_kind or operand in roots)) > node.level:
                    node.level = level

    def plan_sliced_node(self, node: Node, parts: list[Node], roots: set[Node]) -> set[Node]:
        """Given the `roots` of the tasks that need `parts` of `node`, return those that compute `node`."""
        if len(roots) == 1:
            return roots
        tasks = set(map(self._get_task, roots))
        repeat_cost = (len(tasks) - 1) * node.cost
        whole_cost = estimate_save_cost(node.size) + len(tasks) * node.size * costs.FETCH_COST_PER_BYTE
        split_cost = estimate_save_cost(sum(part.size for part in parts)) + len(parts) * costs.PART_COST
        gain = repeat_cost - (whole_cost - costs.MIN_TASK_COST) - len(tasks) * costs.PART_COST
        if (
            node in self._broadcast_nodes
            and gain * self._peer_counts[node.operation.code] > costs.MIN_TASK_COST
        ):
            self._save_with_peers(node)
            return {node}
        save_cost = min(whole_cost, split_cost)
        if repeat_cost <= save_cost:
            return roots
        is_large = node.size >= costs.MIN_MERGED_BLOCK_SIZE
        if is_large and self._merge_tasks(tasks, costs.MAX_MERGED_COST + save_cost):
            return roots
        if split_cost < whole_cost:
            self._split_parts.update(parts)
        for saved_node in parts if split_cost < whole_cost else [node]:
            mark_saved(saved_node)
        return {node}

    def _get_task(self, root: Node) -> _Task:
        if root not in self._tasks:
            self._tasks[root] = _Task([root], root.task_cost or root.cost)
        return self._tasks[root]

    def _save_with_peers(self, node: Node) -> None:
        """Save `node` in one of the few tasks that compute the nodes with its operation."""
        share = node.cost * self._peer_counts[node.operation.code] // costs.PEER_TASK_COUNT
        task = self._open_tasks.get(key := (node.level, node.operation.code))
        if task is None or task.cost + node.cost > min(
            max(share, costs.MIN_TASK_COST), costs.MAX_SERIAL_COST
        ):
            task = self._open_tasks[key] = _Task([], 0)
        task.roots.append(node)
        task.cost += node.cost
        self._tasks[node] = task
        mark_saved(node)

    def _merge_tasks(self, tasks: set[_Task], max_cost: int) -> bool:
        """Merge `tasks` if none needs another, and they are short and reduce their input."""
        if (cost := sum(task.cost for task in tasks)) > max_cost:
            return False
        roots = [root for task in tasks for root in task.roots]
        can_merge = (
            self.mergeable_roots.issuperset(roots)
            and len({root.level for root in roots}) == 1
            and all(
                root.is_saved or root.size * costs.MIN_REDUCTION_RATIO <= root.loaded_size for root in roots
            )
        )
        if can_merge:
            self._tasks.update(dict.fromkeys(roots, _Task(roots, cost)))
            for root in roots:
                mark_saved(root)
        return can_merge

    def list_tasks(self, graph: Graph) -> list[list[Node]]:
        tasks: dict[object, list[Node]] = {}
        for node in sorted((node for node in graph.nodes if node.is_saved), key=operator.attrgetter("level")):
            if node in self._split_parts:
                tasks.setdefault(node.operands[:1], []).append(node)
            else:  # Merged roots have different inputs, so their task takes the position of the last.
                key = self._get_task(node)
                tasks[key] = [*tasks.pop(key, ()), node]
        return list(tasks.values())
