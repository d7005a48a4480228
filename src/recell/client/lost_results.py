"""Checks that the index still has the results that work used, and flags or discards unusable entries."""

import contextlib
import itertools
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from recell.client.task_entries import make_task_names
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.concurrency import run_concurrently
from recell.cluster.content_client import ContentClient
from recell.cluster.imports import wait_for_task_entries
from recell.cluster.reachability import find_missing_contents, load_task_tables
from recell.cluster.replication.entry_lists import make_retired_key
from recell.cluster.store_client import StoreClient
from recell.cluster.variants import lookup_variants
from recell.formats.batches import split_by_length
from recell.formats.content import Content
from recell.formats.digest import Digest, hash_parts
from recell.formats.entry import DIGEST_ONLY, SHARED_NAMESPACE, Entry, EntryKind, Key, make_key
from recell.formats.errors import ContentMissingError
from recell.formats.task_tree import TaskTable

_CONCURRENT_TREE_COUNT = 256

# The expected result of each task, by fingerprint and variant.
TaskResults = Mapping[tuple[Digest, bytes], Content]


async def flag_entries(client: StoreClient, entries: Sequence[tuple[Key, Entry]]) -> None:
    """Mark entries of the shared namespace as not saved, so that the next execution replaces them."""
    if entries:
        await client.replace(
            [(key, old, replace(old, flags=old.flags | DIGEST_ONLY)) for key, old in entries]
        )


async def flag_tasks(client: StoreClient, tasks: TaskResults) -> None:
    await flag_entries(client, await find_entries(client, tasks, SHARED_NAMESPACE))


async def discard_tasks(client: StoreClient, tasks: TaskResults, namespaces: Iterable[str]) -> None:
    """Remove the entries of `tasks`. Every cell record that used one of them then misses."""
    for namespace in namespaces:
        await client.discard(await find_entries(client, tasks, namespace))


async def find_entries(client: StoreClient, tasks: TaskResults, namespace: str) -> list[tuple[Key, Entry]]:
    """Return the entries in `namespace` that still have the results of `tasks`."""
    if tasks:
        await wait_for_task_entries(client, namespace)
    names = make_task_names(tasks, namespace)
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


async def find_unsaved_tasks(
    client: StoreClient, tasks: TaskResults, namespace: str, effects: TaskResults | None = None
) -> TaskResults:
    """Return the `tasks` whose calls would now give other results or `effects`. GC keeps the others."""
    unsaved, remaining = {}, list(tasks)
    for name in dict.fromkeys([namespace, SHARED_NAMESPACE]):
        if not remaining:
            break
        await wait_for_task_entries(client, name)
        names = make_task_names(remaining, name)
        pairs, remaining = zip(remaining, await lookup_variants(client, names), strict=True), []
        for task, entry in pairs:
            # A thin bundle's entry answers by digest.
            if entry is None or (entry.flags & DIGEST_ONLY and not name):
                remaining.append(task)
            elif entry.result != tasks[task] or (
                # An export rewrites the effects of the entries that it includes.
                not name and effects and task in effects and effects[task] != hash_parts(entry.effects)
            ):
                unsaved[task] = tasks[task]
    return unsaved | {task: tasks[task] for task in remaining}


async def find_outdated_trees(
    store: BlockingStore,
    trees: list[Content],
    namespace: str,
    current_entries: Mapping[Digest, Entry | None] | None = None,
) -> set[Content]:
    """Return the task `trees` that are lost, or that list a task which `find_unsaved_tasks` returns.

    `current_entries` has, by fingerprint, what a lookup would return. A task that agrees needs none.
    """
    with contextlib.suppress(ContentMissingError):
        tables = await load_task_tables(store.contents, trees)
        if current_entries:
            tables = [_omit_current_tasks(table, current_entries) for table in tables]
        rows = {row for table in tables for row in table.iterate_rows()}
        tasks = {(fingerprint, variant): result for fingerprint, variant, result in rows}
        effect_rows = {
            row
            for table in tables
            for row in zip(table.fingerprints, table.variants, table.effects, strict=False)
            if row[2]
        }
        effects = {(fingerprint, variant): content for fingerprint, variant, content in effect_rows}
        # If the trees disagree about a task, one of them is outdated.
        are_consistent = len(tasks) == len(rows) and len(effects) == len(effect_rows)
        if are_consistent and not await find_unsaved_tasks(store.client, tasks, namespace, effects):
            return set()
    if len(trees) == 1:
        return set(trees)
    outdated: set[Content] = set()
    for batch in split_by_length(trees, _CONCURRENT_TREE_COUNT):
        outdated.update(
            *await run_concurrently(find_outdated_trees(store, [item], namespace) for item in batch)
        )
    return outdated


def _omit_current_tasks(table: TaskTable, entries: Mapping[Digest, Entry | None]) -> TaskTable:
    if table.effects:
        return table
    rows = zip(map(entries.get, table.fingerprints), table.variants, table.results, strict=True)
    are_kept = [
        entry is None or entry.variant != variant or entry.result != result for entry, variant, result in rows
    ]
    fingerprints, variants, results = (
        list(itertools.compress(column, are_kept))
        for column in (table.fingerprints, table.variants, table.results)
    )
    return TaskTable(table.name, fingerprints, variants, results)


async def flag_incomplete_tasks(client: StoreClient, tasks: TaskResults) -> None:
    """Flag the `tasks` whose results or written files lack a blob."""
    entries = await find_entries(client, tasks, SHARED_NAMESPACE)
    contents = [content for _, entry in entries for content in entry.get_contents()]
    lost = set(await find_missing_contents(client, contents))
    await flag_entries(client, [item for item in entries if not lost.isdisjoint(item[1].get_contents())])


async def confirm_task_tree(store: BlockingStore, tree: Content, namespace: str, checks_blobs: bool) -> bool:
    """Return whether the index has the result of each task in `tree`, nested ones included.

    If it `checks_blobs`, the tasks that lack a blob are flagged first.
    """
    if checks_blobs:
        with contextlib.suppress(ContentMissingError):
            await flag_incomplete_tasks(store.client, await load_task_results(store.contents, [tree]))
    return not await find_outdated_trees(store, [tree], namespace)


async def was_result_discarded(client: StoreClient, fingerprint: Digest, namespace: str) -> bool:
    """Return whether the index remembers a discarded entry of the task `fingerprint`."""
    keys = [make_key(EntryKind.TASK, fingerprint, name) for name in {namespace, SHARED_NAMESPACE}]
    return any(await client.lookup(list(map(make_retired_key, keys))))
