"""Confirms that everything a content references is in the store or in an attached bundle."""

import asyncio
from collections.abc import Iterable, Sequence

from recell.cluster.content_client import ContentClient
from recell.cluster.imports import exclude_attached
from recell.cluster.pipeline import map_concurrently
from recell.cluster.store_client import StoreClient
from recell.formats.cell_links import (
    SCAN_OVERLAP,
    find_pickled_contents,
    find_unlinked_contents,
    list_legacy_variables,
)
from recell.formats.content import Content, get_digest, get_roots, is_stored
from recell.formats.digest import Digest, split_digests
from recell.formats.entry import Entry
from recell.formats.task_tree import TaskTable


async def find_missing_contents(client: StoreClient, contents: Sequence[Content]) -> list[Content]:
    """Protect every blob that `contents` reach from GC, and return the contents that are incomplete."""
    incomplete = await find_incomplete_blobs(client, contents, set(), set())
    return [content for content in contents if incomplete and get_digest(content) in incomplete]


async def find_incomplete_blobs(
    client: StoreClient, contents: Iterable[Content], confirmed: set[Digest], attached: set[Digest]
) -> set[Digest]:
    """Protect every blob that `contents` reach from GC, and return those that are or reach a missing one.

    The walk does not enter the blobs in `confirmed`, and adds the complete ones to that set. Those that
    only an attached bundle holds are also added to `attached`.
    """
    parents: dict[Digest, list[Digest]] = {
        digest: [] for digest in get_roots(contents) if digest not in confirmed
    }
    missing: list[Digest] = []
    level = list(parents)
    while level:
        next_level = []
        for digest, children in zip(level, await client.get_children(level), strict=True):
            if children is None:
                missing.append(digest)
            for child in split_digests(children or b""):
                if child in confirmed:
                    continue
                if child not in parents:
                    next_level.append(child)
                parents.setdefault(child, []).append(digest)
        level = next_level
    absent, missing = set(missing), await exclude_attached(client, missing)
    attached |= absent.difference(missing)
    incomplete: set[Digest] = set()
    while missing:
        incomplete.add(digest := missing.pop())
        missing += parents.pop(digest, ())
    confirmed.update(parents)
    return incomplete


async def load_task_tables(contents: ContentClient, trees: Iterable[Content]) -> list[TaskTable]:
    """Return the tables of the task `trees` and of their subtrees at every depth."""
    tables: list[TaskTable] = []
    visited: set[Content] = set()
    while level := [tree for tree in dict.fromkeys(trees) if tree and tree not in visited]:
        visited.update(level)
        new_tables = [table for tree in await contents.load_records(level, list[TaskTable]) for table in tree]
        tables += new_tables
        trees = [tree for table in new_tables for tree in table.subtrees]
    return tables


async def load_unlinked_contents(contents: ContentClient, cells: Iterable[Entry]) -> list[Content]:
    """Return what `find_unlinked_contents` finds in the records of `cells`."""
    records = await contents.get([cell.result for cell in cells])
    return [content for frames in records for content in find_unlinked_contents(frames)]


async def load_pickled_contents(contents: ContentClient, cells: Iterable[Entry]) -> list[Content]:
    """Return the values of the Refs, at every depth, in the variables that `cells` saved before 0.3.0."""
    records = await contents.get([cell.result for cell in cells])
    level = {content for frames in records for content in list_legacy_variables(frames)}
    found: set[Content] = set()
    while level := await scan_legacy_values(contents, level) - found:
        found |= level
    return sorted(found)


async def scan_legacy_values(contents: ContentClient, values: Iterable[Content]) -> set[Content]:
    """Return what `find_pickled_contents` finds in the available chunks of `values`."""
    found: set[Content] = set()

    async def scan_value(content: Content) -> None:
        if not is_stored(content):
            found.update(find_pickled_contents(content))
            return
        tail = b""
        async for part in contents.iterate_available_bytes(content):
            found.update(await asyncio.to_thread(find_pickled_contents, data := tail + part))
            tail = data[-SCAN_OVERLAP:]

    async for _ in map_concurrently(scan_value, values):
        pass
    return found
