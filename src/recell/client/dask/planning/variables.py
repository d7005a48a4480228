"""Saves the blocks of the notebook's lazy variables, so that an edit below one starts at its blocks.

The choice depends only on the steps that compute the variable. See journal/dask-variable-boundaries.md.
"""

from recell.client.dask.graph import costs
from recell.client.dask.graph.nodes import Graph, Node, Tile
from recell.client.dask.planning.tiles import find_tile, is_reduced
from recell.execution.protocol import MIN_CACHED_SIZE


def is_faster_to_load(node: Node) -> bool:
    """Return whether loading the planned `node` clearly beats computing it from saved or stored blocks.

    A comparison or a change of units does not qualify: it takes less time than loading its own input.
    """
    load_cost = node.size * costs.FETCH_COST_PER_BYTE + costs.PART_COST
    if is_reduced(node):
        return node.cost > load_cost
    if is_expanded(node):
        return False
    return node.work_cost > max(load_cost, node.loaded_size * costs.MIN_VARIABLE_PASS_COUNT)


def combines_input(node: Node) -> bool:
    """Return whether `node` combines files of about its size with a saved value, as an anomaly does.

    Its steps are cheap, but a shared file system is slower than the workers' caches. Only a variable may
    have a wider type than those files.
    """
    max_size = node.read_size * (costs.MAX_EXPANSION if node.is_variable else 1.5)
    return node.follows_stored and node.size <= max_size and not is_reduced(node)


def is_expanded(node: Node) -> bool:
    """Return whether `node` is much larger than its sources, as rolling windows and counts of a mask are."""
    return node.size > costs.MAX_EXPANSION * node.source_size > 0


def find_task_tile(node: Node, graph: Graph) -> Tile | None:
    """Return what the block `node` of a variable has in common with the blocks that share its task.

    A reduced block goes with the tile of its inputs, and any other with enough neighbours to justify a task.
    """
    if node.tile and is_reduced(node):
        return node.tile
    cost = node.cost + node.size * costs.SAVE_COST_PER_BYTE
    equivalent_size = max(cost * costs.MAX_TILE_SIZE // costs.VARIABLE_TASK_COST, MIN_CACHED_SIZE)
    tile = find_tile(node.key, rounded_size := 1 << equivalent_size.bit_length(), graph.grids)
    return tile and (*tile, rounded_size)


def merge_variable_tasks(tasks: list[list[Node]]) -> list[list[Node]]:
    """Return `tasks`, which are sorted by level, with those of one level and task tile merged."""
    merged: dict[object, list[Node]] = {}
    for index, nodes in enumerate(tasks):
        key = (nodes[0].level, nodes[0].task_tile) if len(nodes) == 1 and nodes[0].task_tile else index
        merged[key] = [*merged.pop(key, ()), *nodes]  # The inputs of every block precede the last one.
    return list(merged.values())
