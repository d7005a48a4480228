"""Merkle summaries: one index entry answers a whole range of a fan-out."""

from recell.client.batch import Batch
from recell.cluster.blocking_store import BlockingStore
from recell.formats.content import Content
from recell.formats.digest import hash_parts
from recell.formats.entry import Entry, EntryKind, Key, make_key
from recell.formats.records import decode_record, encode_record

RANGE_LENGTH = 256


async def resolve_ranges(store: BlockingStore, batch: Batch, indices: list[int]) -> list[int]:
    """Resolve the whole ranges in `indices` that have a summary, and return the other indices."""
    ready = set(indices)
    starts = [i for i in indices if not i % RANGE_LENGTH and ready.issuperset(range(i, i + RANGE_LENGTH))]
    found = await store.client.lookup([_make_range_key(batch, start) for start in starts])
    hits = {start: entries[0].result for start, entries in zip(starts, found, strict=True) if entries}
    batch.summarized_starts.update(hits)
    for start, frames in zip(hits, await store.contents.get(list(hits.values())), strict=True):
        batch.set_results(range(start, start + RANGE_LENGTH), decode_record(frames, list[Content]))
    return [index for index in indices if batch.results[index] is None]


async def publish_ranges(store: BlockingStore, batch: Batch) -> None:
    """Summarize a finished batch, unless its tasks need validation one by one."""
    if batch.observations or batch.effects or batch.errors or batch.volatile_reasons or batch.namespace:
        return
    starts = sorted(
        {*range(0, len(batch.results) - RANGE_LENGTH + 1, RANGE_LENGTH)} - batch.summarized_starts
    )
    ranges = [[item or b"" for item in batch.results[start : start + RANGE_LENGTH]] for start in starts]
    records = await store.contents.put([encode_record(results, results) for results in ranges])
    keys = [_make_range_key(batch, start) for start in starts]
    await store.client.publish([(key, Entry(b"", record)) for key, record in zip(keys, records, strict=True)])


def _make_range_key(batch: Batch, start: int) -> Key:
    return make_key(EntryKind.SUMMARY, hash_parts(b"".join(batch.fingerprints[start : start + RANGE_LENGTH])))
