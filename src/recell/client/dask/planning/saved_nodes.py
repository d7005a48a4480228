"""Choose which nodes of a graph are saved. Every other node is computed inside the tasks that use it.

The choice for a node depends on its ancestors and on how often it is used, never on the values of
literals. Editing a threshold therefore leaves the tasks upstream of it unchanged.
"""

import functools
import math
import operator
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any

from recell.client.dask.graph import costs
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Graph, Node, Operation, is_library_call
from recell.client.dask.layers.writer import get_key_name
from recell.client.dask.planning.implicit_variables import (
    SampledVariables,
    find_compared_variables,
    find_defining_nodes,
    find_filtered_sorts,
    find_input_masks,
)
from recell.client.dask.planning.read_windows import estimate_slice_sizes
from recell.client.dask.planning.tiles import find_tile, is_reduced
from recell.client.dask.planning.variables import (
    combines_input,
    find_task_tile,
    is_expanded,
    is_faster_to_load,
)

# On Python 3.11, reading a member from its enum class takes 70 ns.
_SLICE, _READ, _INEXACT = Kind.SLICE, Kind.READ, Kind.INEXACT


def propagate_local_nodes(graph: Graph) -> None:
    """Make LOCAL every descendant of a LOCAL node, and every literal that no task uses."""
    literal_kind, local_kind = Kind.LITERAL, Kind.LOCAL
    local_nodes: set[Node] = set()
    for node in graph.nodes:
        if node.kind is local_kind or (local_nodes and not local_nodes.isdisjoint(node.operands)):
            node.kind, node.is_saved = local_kind, False
            local_nodes.add(node)
    unused_literals = {node for node in graph.nodes if node.kind is literal_kind}
    for node in reversed(graph.nodes):
        if node in unused_literals:
            node.kind = local_kind
        elif node.kind is not local_kind:
            unused_literals.difference_update(node.operands)


def can_plan_separately(part: Graph) -> bool:
    """How an opaque call gets its operands depends on all nodes."""
    return not has_shared_slices(part.nodes) and all(node.kind < Kind.OPAQUE for node in part.nodes)


def has_shared_slices(nodes: list[Node]) -> bool:
    """How an unsaved block with several slices is cut depends on all of them."""
    sliced = [node.operands[0] for node in nodes if node.kind is _SLICE and not node.operands[0].is_saved]
    return len(set(sliced)) < len(sliced)


def plan_graph(graph: Graph, combined_nodes: Iterable[Node] = ()) -> dict[Node, list[Node]]:
    """Set the planning fields of each node. Return the slices that tasks take of each node.

    `combined_nodes` are operands of reducing steps outside of `graph`.
    """
    combined = set(combined_nodes)
    slice_kind, persisted_kind, local_kind = Kind.SLICE, Kind.PERSISTED, Kind.LOCAL
    nodes = [node for node in graph.nodes if node.kind and node.kind is not local_kind and not node.is_saved]
    slices: defaultdict[Node, list[Node]] = defaultdict(list)
    whole_operands: list[Node] = []
    partial_results: set[Node] = set()
    saved_names: set[str] = set()
    compared: set[Node] = set()
    comparisons: set[Operation] = set()
    has_sort = False
    for node in nodes:
        if node.kind is slice_kind:
            slices[node.operands[0]].append(node)
        else:
            whole_operands += node.operands
            if node.kind is _INEXACT:
                (partial_results if is_tree_level(node) else combined).update(node.operands)
            has_sort = has_sort or (node.operation.profile.is_sort and not node.is_legacy)
            if node.operation.profile.is_comparison and not node.is_legacy:
                comparisons.add(node.operation)
                if sum(bool(item.kind) for item in node.operands) == 1:
                    compared.update(node.operands)
    for node in find_filtered_sorts(nodes) if has_sort else ():
        node.is_variable = True
    masks = find_input_masks(nodes) if len(comparisons) > 1 else set()
    use_counts, extents = Counter(whole_operands), dict[Operation, Any]()
    samples = SampledVariables(graph, slices)
    get_defining_nodes = functools.cache(functools.partial(find_defining_nodes, graph))
    get_compared_variables = functools.cache(functools.partial(find_compared_variables, nodes))

    def should_save_as_variable(node: Node) -> bool:
        # One small unsaved block of a variable, as at an edge, could make an edit read a whole input block.
        if get_key_name(node.key) in saved_names:
            return True
        if node in masks and node.read_size:
            return True
        if node.is_variable:
            return is_faster_to_load(node) or (combines_input(node) and node in get_compared_variables())
        if node not in compared or not node.is_block:
            return False
        if node.follows_stored:
            return node.kind is Kind.EXACT and combines_input(node)
        # An edit of a threshold in the computing cell could not start at a transient value.
        is_implicit = node.follows_transient or _is_worth_sharing(node, use_counts[node])
        return is_implicit and node not in get_defining_nodes() and is_faster_to_load(node)

    for node in nodes:
        if node.kind >= persisted_kind:
            for operand in node.operands:
                if not operand.is_exact and use_counts[operand] == 1 and can_pass_transiently(operand, node):
                    mark_transient(operand)
            mark_always_saved(node, graph)
            continue
        if node.kind is slice_kind:
            source = node.operands[0]
            if node.is_legacy:
                node.size = node.size or source.size // len(slices[source]) + 1
            elif not node.size:
                sizes = estimate_slice_sizes(source.size, slices[source], extents)
                for sibling, size in zip(slices[source], sizes, strict=True):
                    sibling.size = sibling.size or size
            _plan_slice(node, len(slices[source]))
        else:
            _plan_step(node, graph)
        if node.is_variable and samples.is_sampled(node):
            node.is_variable = False
            for part in slices[node] if is_faster_to_load(node) else ():
                part.is_variable = True
        elif (node.is_variable or node in compared or node in masks) and should_save_as_variable(node):
            saved_names.add(get_key_name(node.key))
            node.task_tile = find_task_tile(node, graph)
            mark_always_saved(node, graph)
            # A library's own comparison, as of `min_periods`, must not displace the threshold's.
            node.follows_stored, node.is_variable = node.is_variable, True
            continue
        if node in partial_results and not is_reduced(node):
            continue
        # The levels of a tree are narrow at its edges, and where an axis has few blocks.
        is_partial = node in partial_results or (
            len(node.operands) > 1 and node in combined and is_reduced(node)
        )
        if is_partial and _reduces_saved_results(node):
            mark_saved(node)
            continue
        if not _is_worth_sharing(node, use_counts.get(node, 1)):
            continue
        if _is_worth_sharing(node, 1) and (
            node.is_legacy or not is_expanded(node) or node.cost > costs.MAX_SERIAL_COST
        ):
            mark_always_saved(node, graph)
        else:
            node.is_shared, node.is_recomputable = can_be_transient(node), node.is_exact
            (mark_transient if node.is_shared else mark_saved)(node)
    return slices


def _is_worth_sharing(node: Node, use_count: int) -> bool:
    gain_per_use = node.cost - node.size * costs.FETCH_COST_PER_BYTE
    return gain_per_use * use_count > estimate_save_cost(node.size)


def is_tree_level(node: Node) -> bool:
    """Return whether `node` combines the partial results of a reduction."""
    return len(node.operands) >= costs.MIN_TREE_WIDTH and node.kind is _INEXACT


def _reduces_saved_results(node: Node) -> bool:
    """Return whether `node` reads no file, and fetches many results, or many bytes of no one tile."""
    return node.fetch_count >= costs.MAX_FETCH_COUNT or (
        node.fetch_count > 0 and not node.tile and node.loaded_size >= costs.MIN_ROUTED_SIZE
    )


def can_be_transient(node: Node) -> bool:
    """Return whether the unsaved library step `node` would be large for the store."""
    return node.size >= costs.MIN_TRANSIENT_SIZE and not is_reduced(node) and not node.is_legacy


def can_pass_transiently(operand: Node, call: Node) -> bool:
    """The inexact input of a user function is saved, so that no other rounding can repeat that call."""
    if operand.is_saved or operand.size < costs.MIN_DIGEST_ONLY_SIZE or not can_be_transient(operand):
        return False
    return is_library_call(call)


def mark_transient(node: Node) -> None:
    """`loaded_size`, `work_cost` and `is_exact` keep describing the way from the values in the store."""
    node.fetch_count, node.tile = 1, None
    node.task_cost = node.task_cost or node.cost
    node.is_saved = node.is_transient = node.follows_transient = True
    node.cost = node.size * costs.FETCH_COST_PER_BYTE
    node.work_cost += node.cost + node.size * costs.KEEP_COST_PER_BYTE


def mark_saved(node: Node) -> None:
    if node.is_transient:
        return
    node.is_large = node.is_large if node.is_saved else can_be_transient(node)
    node.fetch_count = 1
    node.task_cost = node.task_cost or node.cost
    node.is_saved = node.is_exact = True
    node.follows_transient, node.follows_stored = False, True
    node.loaded_size, node.source_size, node.work_cost = node.size, node.size, 0
    node.read_size = 0
    node.cost = node.size * costs.FETCH_COST_PER_BYTE
    if not node.is_always_saved:
        node.tile = None


def mark_always_saved(node: Node, graph: Graph) -> None:
    mark_saved(node)
    if not node.pack_tile:
        node.is_always_saved, node.tile, node.pack_depth = (
            True,
            find_tile(node.key, node.size, graph.grids),
            0,
        )


def estimate_save_cost(size: int) -> int:
    return costs.MIN_TASK_COST + size * costs.SAVE_COST_PER_BYTE


def _plan_slice(node: Node, sibling_count: int) -> None:
    source = node.operands[0]
    node.cost = source.cost // sibling_count + costs.STEP_COST
    node.work_cost = source.work_cost * min(node.size, source.size) // max(source.size, 1)
    if 3 * node.size < source.size:  # Obtaining a small part costs at least a transfer.
        node.work_cost += node.size * costs.FETCH_COST_PER_BYTE
    node.source_size = source.source_size * min(node.size, source.size) // max(source.size, 1)
    if source.kind >= Kind.PERSISTED and node.size > source.size and not node.is_legacy:
        node.source_size = node.size  # One output of `apply_gufunc`, whose layer omits the core dimensions.
    node.read_size = source.read_size * min(node.size, source.size) // max(source.size, 1)
    node.is_exact = source.is_exact
    # Grouping makes such a block, or its slices, transient.
    is_split = sibling_count >= costs.MIN_TREE_WIDTH and not source.is_saved and can_be_transient(source)
    node.follows_transient = is_split or source.follows_transient
    node.follows_stored = source.follows_stored
    node.fetch_count, node.tile, node.pack_depth = source.fetch_count, source.tile, source.pack_depth
    node.loaded_size = source.loaded_size // sibling_count


def _assign_tile(node: Node) -> None:
    """Set the tile of `node`. If it combines the partial results of several tiles, save those instead."""
    operands = [operand for operand in node.operands if operand.kind]
    node.tile = operands[0].tile
    if len(operands) == 1 or all(operand.tile == node.tile for operand in operands):
        return
    tiled = [operand for operand in operands if operand.tile]
    if node.kind is _INEXACT and all(map(is_reduced, tiled)):
        node.tile = None
        for operand in dict.fromkeys(tiled):
            operand.pack_tile, operand.pack_depth = operand.tile, operand.pack_depth + 1
            block_count = operand.fetch_count
            mark_saved(operand)
            operand.fetch_count = block_count or 1  # Subtrees of one size are saved, however tiles cut them.
    elif is_tree_level(node):
        node.tile = None
    else:
        node.tile = max(operands, key=operator.attrgetter("loaded_size")).tile


def _plan_step(node: Node, graph: Graph) -> None:
    for operand in node.operands:
        if operand.tile:
            _assign_tile(node)
            break
    else:
        node.tile = None
    operands = set(node.operands)
    input_size = input_cost = loaded_size = 0
    is_exact = node.kind is not _INEXACT
    for operand in operands:
        input_size += operand.size
        input_cost += operand.cost
        loaded_size += operand.loaded_size
        is_exact = is_exact and operand.is_exact
        if operand.pack_depth > node.pack_depth:
            node.pack_depth = operand.pack_depth
    if input_cost > costs.MAX_SERIAL_COST and len(operands) >= costs.MIN_TREE_WIDTH:
        for operand in operands:
            if operand.kind and not operand.is_saved and can_be_transient(operand):
                mark_transient(operand)
            elif operand.is_transient:
                continue
            elif operand.kind and operand.is_exact:
                mark_saved(operand)
            elif operand.kind:
                mark_always_saved(operand, graph)
        node.tile = None
        input_cost = sum(operand.cost for operand in operands)
    profile = node.operation.profile
    node.fetch_count = 0
    for operand in operands:
        if operand.kind:
            if not operand.fetch_count:
                node.fetch_count = 0
                break
            node.fetch_count += operand.fetch_count
    if node.size == costs.UNKNOWN_SIZE:
        node.size = min(input_size or costs.DEFAULT_BLOCK_SIZE, costs.DEFAULT_BLOCK_SIZE)
    if 0 < node.size * costs.MIN_REDUCTION_RATIO * len(operands) < input_size and _combines_one_layer(
        node, operands
    ):
        # The annotation of the layer omits an axis, such as the groups of flox.
        node.size = max(operand.size for operand in operands)
    node.size = math.ceil((node.size or input_size) * profile.size_factor)
    node.is_exact = is_exact
    node.loaded_size = loaded_size or max(input_size, node.size)
    node.source_size = _estimate_source_size(node, operands)
    is_read = node.kind is _READ or profile.is_reader
    node.read_size = node.size if is_read else sum([operand.read_size for operand in operands])
    if node.kind is _READ:
        node.cost = input_cost + costs.FILE_OPEN_COST + node.size
        return
    step_cost = costs.STEP_COST + profile.pass_count * max(input_size, node.size)
    if profile.is_matrix_product:
        size_product = math.prod(item.size for item in (node, *node.operands) if item.size)
        step_cost += int(math.sqrt(size_product) * costs.MATRIX_PRODUCT_COST)
    node.cost = input_cost + step_cost
    node.work_cost = step_cost + sum([operand.work_cost for operand in operands])
    if len(operands) >= costs.MIN_TREE_WIDTH and all(operand.kind is _SLICE for operand in operands):
        node.work_cost += node.size * costs.FETCH_COST_PER_BYTE  # The slices come from other tasks.
    for operand in operands:
        node.follows_stored |= operand.follows_stored
        node.follows_transient |= operand.follows_transient
    if node.follows_transient and node.kind is Kind.EXACT and node.size * costs.MASK_RATIO <= input_size:
        node.follows_transient = False


def _estimate_source_size(node: Node, operands: set[Node]) -> int:
    total_size = max_size = max_operand_size = 0
    for operand in operands:
        total_size += operand.source_size
        if operand.source_size > max_size:
            max_size = operand.source_size
        if operand.size > max_operand_size:
            max_operand_size = operand.size
    if node.kind is _READ or node.operation.profile.is_reader:
        return node.size
    # A step that is larger than each of its operands may join them.
    return min(total_size, max(max_size, max_size * node.size // max(max_operand_size, 1)))


def _combines_one_layer(node: Node, operands: set[Node]) -> bool:
    """Return whether `node` combines several partial results, as opposed to the blocks of two arrays."""
    names = {
        get_key_name(operand.key) if operand.kind is _INEXACT else None
        for operand in operands
        if operand.kind
    }
    is_combining = node.kind is _INEXACT and len(operands) > 1 and len(names) == 1 and None not in names
    return is_combining and not node.is_legacy
