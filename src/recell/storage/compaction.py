"""Returning disk space: copy a pack's live blobs to the end of the log, then remove the pack."""

import functools
from collections import Counter

from recell.formats.batches import split_by_size
from recell.formats.digest import Digest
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
    engine = storage.engine
    contents: dict[int, dict[Digest, Location]] = {pack: {} for pack in packs}
    async for locations in iterate_locations(storage):
        for digest, location in locations.items():
            if location.pack in contents:
                contents[location.pack][digest] = location
    for pack, locations in contents.items():
        try:
            for digests in split_reads(locations):
                engine.move_blobs([blob for blob in await storage.read_blobs(digests) if blob])
                async with storage.pacer.pace_writes():
                    await storage.sync()
        except UnreadableBlobsError:
            continue  # The pack still holds live blobs.
        engine.release_pack(pack)
        # A deletion that emptied the pack may not be durable yet.
        await storage.sync()
        async with storage.pacer.pace_writes():
            await storage.run_blocking(functools.partial(engine.files.remove, pack))
