"""Sends the tasks that read the same bytes of a file to one worker.

A first run opens a file, reads a block to hash it, and reads it again for the function. On a shared file
system each of those would cross the network, unless the page cache of one machine serves the later ones.
"""

import zlib
from collections import Counter
from collections.abc import Sequence

from recell.client.dask.planning.constants import CapturedConstant
from recell.client.dask.planning.stages import Part, Stage, is_transient_part
from recell.client.dask.program import ResultMode
from recell.tracing.files.mounts import get_mount_table

# The blocks of a file with more are spread over the workers.
MAX_BLOCKS_PER_WORKER = 4
# The netCDF library reads this much to open a file.
OPENED_SIZE = 4 * 2**20
# A queue weighs waiting for a worker against the time in which a store node sends a call's bytes. On a shared
# file system, another worker opens and hashes the whole file, and its reads slow down every other task. That
# counts as this many more bytes (journal/first-run-client.md).
SHARED_FILE_SIZE = 18 * 2**20


def assign_affinities(stages: Sequence[Stage]) -> list[tuple[int, int] | None]:
    """Set and return the `Call.affinity` of each of `stages`, whose inputs already have theirs."""
    path_hashes = list(map(_get_path_hash, stages))
    counts = Counter(path_hashes)
    miss_size = SHARED_FILE_SIZE * get_mount_table().has_shared_mounts
    for stage, path_hash in zip(stages, path_hashes, strict=True):
        is_shared = counts[path_hash] > MAX_BLOCKS_PER_WORKER
        if path_hash and stage.mode is ResultMode.DIGEST:
            affinity_hash = zlib.crc32(stage.code, path_hash) if is_shared else path_hash
            stage.affinity = affinity_hash, stage.root.size + miss_size
        elif path_hash and stage.functions and not is_shared:
            stage.affinity = path_hash, OPENED_SIZE
        else:
            readers = (
                item for item in stage.inputs if type(item) is Stage and item.mode is ResultMode.DIGEST
            )
            stage.affinity = next((reader.affinity for reader in readers), None) or _follow_transients(stage)
    return [stage.affinity for stage in stages]


def _follow_transients(stage: Stage) -> tuple[int, int] | None:
    """Prefer the worker that keeps most transient inputs. A producer without one gets any fixed worker."""
    sizes = Counter[int]()
    for item in stage.inputs:
        if type(item) is Part and is_transient_part(item) and item.stage.affinity:
            sizes[item.stage.affinity[0]] += item.stage.root.size
    if sizes and 2 * (best := sizes.most_common(1)[0])[1] >= sizes.total():
        return best
    return (zlib.crc32(stage.digest), stage.root.size) if stage.transient_positions else None


def _get_path_hash(stage: Stage) -> int:
    return next(
        (item.path_hash for item in stage.inputs if type(item) is CapturedConstant and item.path_hash), 0
    )
