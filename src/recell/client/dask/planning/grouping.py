"""Plans the blocks that several tasks slice, and groups the saved nodes into tasks.

Such a block is recomputed by each task if that is cheapest. Otherwise those tasks are merged into one, or
else the block is saved, whole or in slices. Blocks that are broadcast, such as the days of a
climatology, are saved many to a task. See journal/dask-grouping.md.
"""

import operator
from collections import Counter, defaultdict
from collections.abc import Set
from dataclasses import dataclass

from recell.client.dask.graph import costs
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Graph, Node
from recell.client.dask.planning.decoding import DecodingChecker
from recell.client.dask.planning.saved_nodes import (
    can_be_transient,
    estimate_save_cost,
    mark_saved,
    mark_transient,
)
from recell.client.dask.planning.variables import merge_variable_tasks


def group_saved_nodes(
    graph: Graph, slices: dict[Node, list[Node]], submitted: Set[Node] = frozenset()
) -> list[list[Node]]:
    """Return the nodes that each task of the planned `graph` saves. A task follows those that it needs.

    The `submitted` nodes already have a task or a result.
    """
    grouping = _Grouping(graph, slices, submitted)
    # The roots of the tasks that need each node. Consumers come first, so a set is complete when it is read.
    task_roots = {node: frozenset([node]) for node in graph.outputs}
    slicing_roots: defaultdict[Node, set[Node]] = defaultdict(set)
    slice_kind, opaque_kind = Kind.SLICE, Kind.OPAQUE
    for node in reversed(graph.nodes):
        roots = task_roots.pop(node, None)
        if node.is_saved and (roots is not None or node in slices):
            grouping.revise_boundary(node, {*(roots or ()), *slicing_roots.get(node, ())})
        if roots is None and not node.is_saved and node not in slices:
            grouping.mergeable_roots.add(node)
            roots = frozenset([node])
        elif roots is None or node.is_saved:
            roots = frozenset([node] * node.is_saved)
        if node in slices:
            computing_roots = grouping.plan_sliced_node(node, slices[node], slicing_roots.pop(node))
            roots = frozenset([node]) if node.is_saved else roots | computing_roots
        if node.kind is slice_kind:
            slicing_roots[node.operands[0]] |= roots
        elif node.kind < opaque_kind:
            for operand in node.operands:
                if (
                    operand.kind
                    and (not operand.is_saved or operand.is_large or operand.is_transient)
                    and task_roots.setdefault(operand, roots) is not roots
                ):
                    task_roots[operand] |= roots
    return merge_variable_tasks(grouping.list_tasks(graph))


def _find_variable_sources(graph: Graph) -> set[Node]:
    """Return the nodes that unsaved variables are computed from, up to the nearest ones in the store."""
    sources: set[Node] = set()
    for node in reversed(graph.nodes):
        if (node.is_variable or node in sources) and (node.is_transient or not node.is_saved):
            sources.update(node.operands)
    return sources


def _estimate_keep_cost(size: int) -> int:
    return costs.MIN_TASK_COST + size * costs.KEEP_COST_PER_BYTE


@dataclass(eq=False)
class _Task:
    roots: list[Node]
    cost: int


class _Grouping:
    def __init__(self, graph: Graph, slices: dict[Node, list[Node]], submitted: Set[Node]) -> None:
        # Broadcasting takes many slices that each equal the block.
        self._broadcast_nodes = {
            node
            for node, parts in slices.items()
            if not node.is_saved and len(parts) > 1 and parts[0].size >= node.size <= parts[-1].size
        }
        self.mergeable_roots = {*graph.outputs, *(node for node in graph.nodes if node.is_saved)} - submitted
        self._peer_counts = Counter(node.operation.code for node in self._broadcast_nodes)
        local_kind, opaque_kind = Kind.LOCAL, Kind.OPAQUE
        local_nodes = (node for node in graph.nodes if node.kind is local_kind)
        self._client_nodes = {*graph.outputs, *(operand for node in local_nodes for operand in node.operands)}
        self._submitted = submitted
        self._opaque_operands = {
            item for node in graph.nodes if node.kind is opaque_kind for item in node.operands
        }
        self._variable_sources = _find_variable_sources(graph)
        self._decoding = DecodingChecker()
        self._tasks: dict[Node, _Task] = {}
        self._open_tasks: dict[tuple[int, bytes], _Task] = {}
        self._split_parts: set[Node] = set()
        roots = self.mergeable_roots | self._broadcast_nodes | submitted
        for node in graph.nodes:
            for operand in node.operands:
                if (level := operand.level + (node.kind is opaque_kind or operand in roots)) > node.level:
                    node.level = level

    def revise_boundary(self, node: Node, roots: Set[Node]) -> None:
        """Decide whether the saved `node` is stored, transient or fused, given its consumers' `roots`."""
        if node in self._submitted or node.kind >= Kind.PERSISTED or node.is_variable:
            return
        if node in self._client_nodes:
            node.is_transient = False
        elif (
            node.is_large
            and node not in self._opaque_operands
            and node not in self._variable_sources
            and roots
            and all(root.is_variable and root.is_large for root in roots)
        ):  # The variable holds as much, and an edit starts at that.
            node.is_transient, node.is_always_saved = True, False
        elif (
            node.is_shared
            and node not in self._opaque_operands
            and len(tasks := set(map(self._get_task, roots))) == 1
        ):
            task = tasks.pop()
            if task.cost + node.task_cost <= costs.MAX_SERIAL_COST:  # All its uses are in one task.
                task.cost += node.task_cost
                node.is_saved = node.is_transient = False
                node.cost, node.task_cost = node.task_cost, 0
                self.mergeable_roots.discard(node)

    def plan_sliced_node(self, node: Node, parts: list[Node], roots: set[Node]) -> set[Node]:
        """Given the `roots` of the tasks that need `parts` of `node`, return those that compute `node`."""
        if len(roots) == 1:
            return roots
        tasks = set(map(self._get_task, roots))
        repeat_cost = (len(tasks) - 1) * node.cost
        is_transient = node.is_transient or node.is_large or (not node.is_saved and can_be_transient(node))
        estimate_cost = _estimate_keep_cost if is_transient else estimate_save_cost
        whole_cost = (
            estimate_cost(0 if node.is_saved and not node.is_legacy else node.size)
            + len(tasks) * node.size * costs.FETCH_COST_PER_BYTE
        )
        parts_size = sum(part.size for part in parts)
        fetch_cost = 0 if node.is_legacy else parts_size * costs.FETCH_COST_PER_BYTE
        split_cost = estimate_cost(parts_size) + fetch_cost + len(parts) * costs.PART_COST
        gain = repeat_cost - (whole_cost - costs.MIN_TASK_COST) - len(tasks) * costs.PART_COST
        if (
            node in self._broadcast_nodes
            and gain * self._peer_counts[node.operation.code] > costs.MIN_TASK_COST
        ):
            self._save_with_peers(node)
            return {node}
        repeats_decoding = (
            not (node.is_saved or node.is_legacy)
            and len(tasks) > 1
            and self._decoding.repeats_decoding(node, parts)
        )
        if self._limit_repetition(node, tasks, 0 if repeats_decoding else min(whole_cost, split_cost)):
            return roots
        if split_cost < whole_cost:
            self._split_parts.update(parts)
        for saved_node in parts if split_cost < whole_cost else [node]:
            is_kept = is_transient and not saved_node.is_saved and saved_node not in self._client_nodes
            (mark_transient if is_kept else mark_saved)(saved_node)
        return {node}

    def _get_task(self, root: Node) -> _Task:
        if root not in self._tasks:
            save_cost = root.size * costs.SAVE_COST_PER_BYTE * (root.is_large and not root.is_transient)
            self._tasks[root] = _Task([root], (root.task_cost or root.cost) + save_cost)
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

    def _limit_repetition(self, node: Node, tasks: set[_Task], save_cost: int) -> bool:
        """Merge `tasks` until recomputing `node` in each costs at most `save_cost`, or return False."""
        # The task of a variable must not also compute a step that an edit may change.
        merged_tasks: dict[tuple[int, bool], _Task] = {}
        gains: defaultdict[tuple[int, bool], int] = defaultdict(lambda: -node.cost)
        for task in tasks:
            if all(map(self._can_merge_root, task.roots)):
                level = task.roots[0].level, task.roots[0].is_variable
                merged = merged_tasks.setdefault(level, _Task([], 0))
                merged.roots += task.roots
                merged.cost += task.cost
                gains[level] += node.cost
        max_cost = save_cost + costs.MAX_MERGED_COST * (node.size >= costs.MIN_MERGED_BLOCK_SIZE)
        options = sorted((task.cost, level) for level, task in merged_tasks.items() if task.cost <= max_cost)
        excess_cost = (len(tasks) - 1) * node.cost - save_cost
        if excess_cost > sum(gains[level] for _, level in options):
            return False
        for cost, level in options:
            merged = merged_tasks[level]
            # Short tasks are merged in any case, except exact ones, which the client may compute itself.
            is_short = cost < min(gains[level], costs.MIN_TASK_COST)
            if gains[level] and (
                excess_cost > 0 or (is_short and not all(root.is_exact for root in merged.roots))
            ):
                excess_cost -= gains[level]
                for root in merged.roots:
                    self._tasks[root] = merged
                    mark_saved(root)
        return True

    def _can_merge_root(self, root: Node) -> bool:
        """Merging saves `root`, whereas a large input of an opaque function would keep only its digest."""
        is_small = root.size * costs.MIN_REDUCTION_RATIO <= root.loaded_size
        return root in self.mergeable_roots and (root.is_saved or is_small or root in self._client_nodes)

    def list_tasks(self, graph: Graph) -> list[list[Node]]:
        tasks: dict[object, list[Node]] = {}
        for node in sorted((node for node in graph.nodes if node.is_saved), key=operator.attrgetter("level")):
            if node in self._split_parts:
                tasks.setdefault(node.operands[:1], []).append(node)
            else:  # Merged roots have different inputs, so their task takes the position of the last.
                key = self._get_task(node)
                tasks[key] = [*tasks.pop(key, ()), node]
        return list(tasks.values())
