"""Proofs: index entries which say that a cell was complete at a position of the change logs.

A proof references what its cell does. Looking it up therefore protects the cell's blobs and task entries
from GC, as confirming each of them would (journal/cell-proofs.md).
"""

import contextlib
from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from recell.cluster.blocking_store import BlockingStore
from recell.cluster.change_logs import SUFFIX_SIZE, ChangeLog, LogPosition, make_log_keys
from recell.cluster.reachability import load_task_tables
from recell.cluster.store_client import StoreClient
from recell.cluster.store_messages import PUBLISH, PublishRequest
from recell.formats.entry import (
    Entry,
    EntryKind,
    Key,
    make_key,
    make_proof_key,
    make_proof_variant,
    make_reimport_key,
    split_proof_variant,
)
from recell.formats.errors import ContentMissingError, SessionExpiredError, StorageFullError


async def lookup_proofs(client: StoreClient, keys: Sequence[Key]) -> dict[Key, LogPosition]:
    entry_lists = await client.lookup(keys, is_provisional=True) if keys else []
    return decode_proofs(dict(zip(keys, entry_lists, strict=True)))


def decode_proofs(entry_lists: Mapping[Key, list[Entry]]) -> dict[Key, LogPosition]:
    return {
        key: msgspec.msgpack.decode(split_proof_variant(entries[0].variant)[0], type=LogPosition)
        for key, entries in entry_lists.items()
        if entries
    }


async def publish_proofs(
    client: StoreClient, proofs: Mapping[Entry, LogPosition], namespace: str, gc_epoch: int
) -> None:
    """`gc_epoch` is that of the session that confirmed the cells. No later session may repeat the request."""

    async def send_batch(address: str, batch: list[tuple[Key, Entry]]) -> list[None]:
        with contextlib.suppress(SessionExpiredError, StorageFullError):  # A reader then confirms the cells.
            await client.connections.call(address, PUBLISH, PublishRequest(gc_epoch, batch))
        return [None] * len(batch)

    items = []
    for cell, position in proofs.items():
        variant = make_proof_variant(msgspec.msgpack.encode(position), namespace if cell.tasks else "")
        items.append((make_proof_key(cell, namespace), replace(cell, variant=variant)))
    await client.route_items([key for key, _ in items], items, send_batch)


async def is_proof_current(
    store: BlockingStore, cell: Entry, namespace: str, proof: LogPosition, present: LogPosition
) -> bool:
    """Return whether no event between the positions `proof` and `present` can have affected `cell`."""
    if proof.losses != present.losses:
        return False
    if not cell.tasks or proof.change_counts == present.change_counts:
        return True
    counts = zip(proof.change_counts, present.change_counts, strict=True)
    indexes = [index for index, (first, second) in enumerate(counts) if first != second]
    logs = await store.client.lookup(make_log_keys(indexes, len(proof.change_counts)))
    changed: set[bytes] = set()
    for index, entries in zip(indexes, logs, strict=True):
        if (
            suffixes := ChangeLog.from_entries(entries).list_suffixes_since(proof.change_counts[index])
        ) is None:
            return False
        changed.update(suffixes)
    try:
        tables = await load_task_tables(store.contents, [cell.tasks])
    except ContentMissingError:
        return False
    keys = [item for table in tables for item in table.fingerprints]  # A shared key ends with these.
    if namespace:
        keys += [make_reimport_key(namespace), *(make_key(EntryKind.TASK, item, namespace) for item in keys)]
    return changed.isdisjoint([item[-SUFFIX_SIZE:] for item in keys])
