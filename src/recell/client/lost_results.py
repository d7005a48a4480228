"""Flags task entries whose content is lost, and finds the cell records that used a replaced result.

A task's result can change only after its entry is flagged DIGEST_ONLY or discarded. Its fingerprint is
first appended to one well-known index key, so checking a cell costs one lookup while that key is empty.
"""

from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from recell.cluster.blocking_store import BlockingStore
from recell.cluster.content_client import ContentClient
from recell.cluster.imports import wait_for_task_entries
from recell.cluster.reachability import load_task_tables
from recell.cluster.store_client import StoreClient
from recell.cluster.variants import lookup_variants
from recell.formats.content import Content, get_digest
from recell.formats.digest import DIGEST_SIZE, Digest
from recell.formats.entry import DIGEST_ONLY, SHARED_NAMESPACE, Entry, EntryKind, Key, make_key
from recell.formats.records import encode_record

_SUPERSEDED_KEY = make_key(EntryKind.SUPERSEDED, bytes(DIGEST_SIZE))

# The expected result of each task, by fingerprint and variant.
TaskResults = Mapping[tuple[Digest, bytes], Content]


async def flag_entries(client: StoreClient, entries: Sequence[tuple[Key, Entry]]) -> None:
    """Mark entries of the shared namespace as not saved, so that the next execution replaces them."""
    if entries:
        await _record_fingerprints(client, [key[1:] for key, _ in entries])
        await client.replace(
            [(key, old, replace(old, flags=old.flags | DIGEST_ONLY)) for key, old in entries]
        )


async def flag_tasks(client: StoreClient, tasks: TaskResults) -> None:
    await flag_entries(client, await find_entries(client, tasks, SHARED_NAMESPACE))


async def discard_tasks(client: StoreClient, tasks: TaskResults, namespaces: Iterable[str]) -> None:
    """Remove the entries of `tasks`. Every cell record that used one of them then misses."""
    if tasks:
        await _record_fingerprints(client, [fingerprint for fingerprint, _ in tasks])
        for namespace in namespaces:
            await client.discard(await find_entries(client, tasks, namespace))


async def find_entries(client: StoreClient, tasks: TaskResults, namespace: str) -> list[tuple[Key, Entry]]:
    """Return the entries in `namespace` that still have the results of `tasks`."""
    if tasks:
        await wait_for_task_entries(client, namespace)
    names = [(make_key(EntryKind.TASK, fingerprint, namespace), variant) for fingerprint, variant in tasks]
    entries = await lookup_variants(client, names)
    return [
        (key, entry)
        for (key, _), entry, result in zip(names, entries, tasks.values(), strict=True)
        if entry and entry.result == result
    ]


async def load_task_results(contents: ContentClient, trees: Iterable[Content]) -> TaskResults:
    """Return the tasks in the task `trees`, nested ones included."""
    return {
        (fingerprint, variant): result
        for table in await load_task_tables(contents, trees)
        for fingerprint, variant, result in table.iterate_rows()
    }


async def are_tasks_saved(client: StoreClient, tasks: TaskResults, namespace: str) -> bool:
    """Return whether the index has the result of each task, and protect those entries from GC."""
    if namespace:
        imported = {(key, entry.variant) for key, entry in await find_entries(client, tasks, namespace)}
        tasks = {
            (fingerprint, variant): result
            for (fingerprint, variant), result in tasks.items()
            if (make_key(EntryKind.TASK, fingerprint, namespace), variant) not in imported
        }
    entries = await find_entries(client, tasks, SHARED_NAMESPACE)
    return sum(not entry.flags & DIGEST_ONLY for _, entry in entries) == len(tasks)


class SupersededResults:
    def __init__(self, store: BlockingStore) -> None:
        self._store = store
        self._loaded_records: set[Content] = set()
        self._fingerprints: set[Digest] = set()

    async def load_fingerprints(self) -> set[Digest]:
        client, contents = self._store.client, self._store.contents
        records = {entry.result for entry in (await client.lookup([_SUPERSEDED_KEY]))[0]}
        for fingerprints in await contents.load_records(list(records - self._loaded_records), list[Digest]):
            self._fingerprints.update(fingerprints)
        self._loaded_records |= records
        return self._fingerprints

    async def is_tree_superseded(self, tree: Content, namespace: str) -> bool:
        client, contents = self._store.client, self._store.contents
        if not await self.load_fingerprints():
            return False
        tasks = await load_task_results(contents, [tree])
        suspects = {task: result for task, result in tasks.items() if task[0] in self._fingerprints}
        return not await are_tasks_saved(client, suspects, namespace)


async def _record_fingerprints(client: StoreClient, fingerprints: list[Digest]) -> None:
    (record,) = await ContentClient(client).put([encode_record(sorted(fingerprints))])
    await client.publish([(_SUPERSEDED_KEY, Entry(get_digest(record), record))])
