"""Reduces neighbouring saved blocks in one task.

Counting the values above a threshold takes a fraction of a millisecond for a block of 1 MB, and a task costs
the store nodes more than that. But a task with many blocks must download those that its worker does not
cache, which costs them more again. Grouping therefore pays only if the same blocks meet in every graph: the
first reduction gathers them in one cache, and the later ones are routed there.

The subtrees of a reduction are no such groups, because Dask counts them from the start of the selection. A
tile is: it is an aligned box in the grid of the saved layer itself. The tree is cut where it joins different
tiles. Of the partial results that one task then needs, those of one tile are computed by one other task,
which returns them as a tuple. Every step is still Dask's own, so the values are equal bit for bit.
See journal/block-tiles.md.
"""

import functools
import itertools
import operator
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import msgspec

from recell.client.dask.graph import costs
from recell.client.dask.graph.costs import Kind, Profile
from recell.client.dask.graph.expressions import ITEM, OPERAND, TUPLE
from recell.client.dask.graph.nodes import Graph, Grid, Node, Operation, Tile
from recell.execution.protocol import MIN_CACHED_SIZE


def find_tile(key: Any, size: int, grids: Mapping[Any, Grid]) -> Tile | None:
    """Return the tile of the saved block `key`, unless its `size` is too small to cache or large enough."""
    if size < MIN_CACHED_SIZE or type(key) is not tuple or not key:
        return None
    shape = compute_tile_shape(grids.get(key[0], ()), size)
    if not shape or len(key) != len(shape) + 1 or not {int}.issuperset(map(type, indices := key[1:])):
        return None
    return key[0], *map(operator.floordiv, indices, shape)


def number_tiles(block_sizes: Mapping[Any, int], grids: Mapping[Any, Grid]) -> Iterator[int]:
    """Yield for each block, given by key, the position of the first one with its tile."""
    tiles = map(find_tile, block_sizes, block_sizes.values(), itertools.repeat(grids))
    return map(dict[Tile | None, int]().setdefault, tiles, itertools.count())


@functools.lru_cache(maxsize=256)
def compute_tile_shape(grid: Grid, block_size: int) -> Grid:
    """Return the number of blocks of a tile on each axis, or () if a tile would have one block.

    The numbers are powers of two, as the widths of Dask's trees are.
    """
    max_block_count = min(costs.MAX_TILE_SIZE // block_size, costs.MAX_FETCH_COUNT)
    shape, block_count = [1] * len(grid), 1
    while 2 * block_count <= max_block_count:
        if not (axes := [axis for axis in reversed(range(len(grid))) if shape[axis] < grid[axis]]):
            break
        shape[min(axes, key=shape.__getitem__)] *= 2
        block_count *= 2
    return tuple(shape) if block_count > 1 else ()


def is_reduced(node: Node) -> bool:
    return node.size * costs.MIN_REDUCTION_RATIO <= node.loaded_size


def group_small_results(graph: Graph, needed: Iterable[Node]) -> list[list[Node]]:
    """Return, by tile, the reduced blocks among those `needed` by the client, as of a time series."""
    small_nodes = {node for node in needed if node.tile and is_reduced(node)}
    groups: defaultdict[Tile | None, list[Node]] = defaultdict(list)
    for node in filter(small_nodes.__contains__, graph.nodes) if small_nodes else ():
        groups[node.tile].append(node)
    return list(groups.values())


def pack_partial_results(nodes: Iterable[Node]) -> Iterator[dict[Node, Node]]:
    """Group the independent `nodes` of each tile. Yield for each group the nodes that read from its tuple."""
    groups: defaultdict[tuple[int, Tile | None], list[Node]] = defaultdict(list)
    for node in sorted(nodes, key=operator.attrgetter("pack_depth")):
        groups[node.pack_depth, node.pack_tile].append(node)
    for members in groups.values():
        steps = tuple(msgspec.structs.replace(node, is_saved=False) for node in members)
        pack = Node(members[0].key, _create_tuple_operation(len(steps)), steps, Kind.EXACT, 0, is_block=False)
        yield {
            node: Node(node.key, _create_item_operation(index), (pack,), Kind.EXACT, 0, is_block=False)
            for index, node in enumerate(members)
        }


@functools.cache
def _create_tuple_operation(length: int) -> Operation:
    code = msgspec.msgpack.encode([TUPLE, *([OPERAND, index] for index in range(length))])
    return Operation(code, (), Profile(Kind.EXACT), is_data=False)


@functools.cache
def _create_item_operation(index: int) -> Operation:
    code = msgspec.msgpack.encode([ITEM, [OPERAND, 0], index])
    return Operation(code, (), Profile(Kind.EXACT), is_data=False)
