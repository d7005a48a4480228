"""Returning disk space: copy a pack's live blobs to the end of the log, then remove the pack."""

import bisect
import contextlib
from collections import Counter
from collections.abc import Iterable

from recell.formats.batches import split_by_size
from recell.formats.digest import Digest
from recell.storage.files import PackFiles
from recell.storage.log import LogPosition, read_groups
from recell.storage.node_storage import AsyncStorage
from recell.storage.reads import UnreadableBlobsError
from recell.storage.rows import Location
from recell.storage.scans import iterate_locations, split_reads

# A pack is rewritten if this fraction of it is not live records, provided that enough of that is dead.
MAX_OVERHEAD_FRACTION = 0.1
MIN_DEAD_FRACTION = 0.02
# What a blob's index row adds to its group. A copy needs it too, so it counts as live.
LOGGED_ROW_SIZE = 61
MAX_BLOBS_PER_PASS = 250_000
# Copies leave this many bytes for deletions, which cannot be written behind a group that does not fit.
MIN_FREE_BYTES = 1 << 20
MIN_CUT_SIZE = 1 << 19


async def compact_packs(storage: AsyncStorage) -> int:
    """Rewrite the packs that have too many dead bytes, and return the pack bytes freed.

    It runs concurrently with reads and writes, but not with another compaction.
    """
    engine = storage.engine
    last_pack = engine.end_pack()
    await storage.sync()
    # After this flush, recovery reads no pack up to `last_pack`.
    await storage.flush_index()
    sizes = {pack: size for pack, size in engine.files.list_packs().items() if pack <= last_pack}
    engine.restore_absent_blobs(sizes)
    live_bytes: Counter[int] = Counter()
    blob_counts: Counter[int] = Counter()
    async for locations in iterate_locations(storage):
        for location in locations.values():
            live_bytes[location.pack] += location.size + LOGGED_ROW_SIZE
            blob_counts[location.pack] += 1
    # The emptiest go first, so that a full disk gains space before it needs any.
    packs = sorted(
        (pack for pack, size in sizes.items() if _should_rewrite(size, live_bytes[pack], blob_counts[pack])),
        key=live_bytes.__getitem__,
    )
    for selected in split_by_size(packs, blob_counts.__getitem__, MAX_BLOBS_PER_PASS):
        await _rewrite_packs(storage, selected)
    await storage.flush_index()
    await storage.shrink_index()
    return sum(sizes[pack] - live_bytes[pack] for pack in set(packs) - engine.files.list_packs().keys())


def _should_rewrite(size: int, live_size: int, blob_count: int) -> bool:
    overhead = size - live_size + LOGGED_ROW_SIZE * blob_count
    return overhead >= size * MAX_OVERHEAD_FRACTION and size - live_size >= size * MIN_DEAD_FRACTION


async def _rewrite_packs(storage: AsyncStorage, packs: list[int]) -> None:
    contents: dict[int, dict[Digest, Location]] = {pack: {} for pack in packs}
    async for locations in iterate_locations(storage):
        for digest, location in locations.items():
            if location.pack in contents:
                contents[location.pack][digest] = location
    for pack, locations in contents.items():
        with contextlib.suppress(UnreadableBlobsError):  # The pack then still holds live blobs.
            await _rewrite_pack(storage, pack, locations)


async def _rewrite_pack(storage: AsyncStorage, pack: int, locations: dict[Digest, Location]) -> None:
    """If the live blobs do not fit on the disk, copy those of one group at a time, and cut that off."""
    parts = [(0, locations)]
    if not _has_space(storage, locations.values()):
        parts = await storage.run_blocking(lambda: _split_by_group(storage.engine.files, pack, locations))
    for start, part in reversed(parts):
        if not _has_space(storage, part.values()):
            return
        for digests in split_reads(part):
            if not _has_space(storage, map(part.__getitem__, digests)):  # Other writers share the disk.
                return
            storage.engine.move_blobs([blob for blob in await storage.read_blobs(digests) if blob])
            async with storage.pacer.pace_writes():
                await storage.sync()
        await _release_space(storage, pack, start)


def _has_space(storage: AsyncStorage, locations: Iterable[Location]) -> bool:
    size = sum(location.size + LOGGED_ROW_SIZE for location in locations)
    return not size or size + MIN_FREE_BYTES <= storage.engine.measure_space().free_bytes


def _split_by_group(
    files: PackFiles, pack: int, locations: dict[Digest, Location]
) -> list[tuple[int, dict[Digest, Location]]]:
    """Return parts of `pack` with their offsets. A salvage finds blobs by the rows that end their group."""
    starts = [0]
    for group in read_groups(files, {pack: files.list_packs().get(pack, 0)}, LogPosition(pack, 0)):
        if group.start.offset - starts[-1] >= MIN_CUT_SIZE:
            starts.append(group.start.offset)
    parts: list[tuple[int, dict[Digest, Location]]] = [(start, {}) for start in starts]
    for digest, location in locations.items():
        parts[bisect.bisect(starts, location.offset) - 1][1][digest] = location
    return parts


async def _release_space(storage: AsyncStorage, pack: int, size: int) -> None:
    """Cut `pack`, which holds no blob beyond `size` bytes, to that size. An empty pack is removed."""
    files = storage.engine.files
    storage.engine.release_pack(pack, size)
    # A deletion that emptied those bytes may not be durable yet.
    await storage.sync()
    async with storage.pacer.pace_writes():
        await storage.run_blocking(lambda: files.truncate(pack, size) if size else files.remove(pack))
