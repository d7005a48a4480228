"""Sends the tasks that read the same bytes of a file to one worker.

A first run opens a file, reads a block to hash it, and reads it again for the function. On a shared file
system each of those would cross the network, unless the page cache of one machine serves the later ones.
"""

import itertools
import operator
import zlib
from collections import Counter
from collections.abc import Sequence

from recell.client.dask.graph import costs
from recell.client.dask.planning.constants import CapturedConstant
from recell.client.dask.planning.stages import Stage
from recell.client.dask.planning.tiles import compute_tile_shape
from recell.client.dask.program import ResultMode

# The blocks of a file with more are spread over the workers.
MAX_BLOCKS_PER_WORKER = 4
# The netCDF library reads this much to open a file.
OPENED_SIZE = 4 * 2**20
MAX_GROUP_LENGTH = 8
MIN_GROUP_COUNT = 48

# The affinity that replaces a path's hash.
_file_affinities: dict[int, int] = {}


def group_neighbouring_files(path_hashes: Sequence[int], grid: tuple[int, ...]) -> None:
    """Give one affinity to the files of each box of `grid`, which `path_hashes` fill in row-major order.

    The results of a tile (tiles.py) are then computed where its reductions need them. The affinities are
    consecutive numbers, so each slot gets an equal share.
    """
    length = max(min(len(path_hashes) // MIN_GROUP_COUNT, MAX_GROUP_LENGTH), 1)
    shape = compute_tile_shape(grid, costs.MAX_TILE_SIZE // length or 1) or (1,) * len(grid)
    affinities: dict[tuple[int, ...], int] = {}
    for path_hash, position in zip(path_hashes, itertools.product(*map(range, grid)), strict=True):
        box = tuple(map(operator.floordiv, position, shape))
        _file_affinities[path_hash] = affinities.setdefault(box, path_hashes[0] + len(affinities))


def assign_affinities(stages: Sequence[Stage]) -> list[tuple[int, int] | None]:
    """Set and return the `Call.affinity` of each of `stages`, whose inputs already have theirs."""
    path_hashes = list(map(_get_path_hash, stages))
    counts = Counter(path_hashes)
    for stage, path_hash in zip(stages, path_hashes, strict=True):
        is_shared = counts[path_hash] > MAX_BLOCKS_PER_WORKER
        path_hash = path_hash and _file_affinities.get(path_hash, path_hash)
        if path_hash and stage.mode is ResultMode.DIGEST:
            stage.affinity = zlib.crc32(stage.code, path_hash) if is_shared else path_hash, stage.root.size
        elif path_hash and stage.functions and not is_shared:
            stage.affinity = path_hash, OPENED_SIZE
        else:
            readers = (
                item for item in stage.inputs if type(item) is Stage and item.mode is ResultMode.DIGEST
            )
            stage.affinity = next((reader.affinity for reader in readers), None)
    return [stage.affinity for stage in stages]


def _get_path_hash(stage: Stage) -> int:
    return next(
        (item.path_hash for item in stage.inputs if type(item) is CapturedConstant and item.path_hash), 0
    )
