"""Confirming what cells reference under the current GC session, before they are reused or committed."""

import contextlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from recell.client.lost_results import confirm_task_tree, find_unsaved_tasks, load_task_results
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_messages import ImportRecord, SessionToken
from recell.cluster.imports import IS_BUNDLE_READABLE
from recell.cluster.reachability import find_incomplete_blobs, load_unlinked_contents
from recell.formats.checkpoint import Checkpoint
from recell.formats.content import NO_CONTENT, Content, get_roots
from recell.formats.digest import Digest
from recell.formats.entry import Entry
from recell.formats.errors import ContentMissingError


@dataclass
class _Confirmations:
    """The complete `blobs` and the saved task `trees` that `session` protects.

    `attached_blobs` are those of `blobs` that only an attached bundle held.
    """

    session: SessionToken | None
    blobs: set[Digest] = field(default_factory=set)
    attached_blobs: set[Digest] = field(default_factory=set)
    trees: set[Content] = field(default_factory=lambda: {NO_CONTENT})
    are_imports_durable: bool = False


class ReferenceConfirmer:
    """The cells of an undamaged attached import count as complete: its record protects them meanwhile."""

    def __init__(self, store: BlockingStore, catalog: CatalogClient) -> None:
        self._store = store
        self._catalog = catalog
        self.checkpoint_cells: set[Entry] = set()
        """The cells that were loaded from committed checkpoints."""
        self.clear_cache()

    def clear_cache(self) -> None:
        self._cache = _Confirmations(self._catalog.session)

    def has_attached_blobs(self) -> bool:
        """Return whether a confirmation since `clear_cache` relied on an attached bundle."""
        return bool(self._get_cache().attached_blobs)

    async def find_incomplete_blobs(self, entries: Iterable[Entry]) -> set[Digest]:
        """Return the blobs that `entries` reach and that are, or reach, a missing blob."""
        attached = await self._load_attached_cells()
        contents = [content for entry in entries if entry not in attached for content in entry.get_contents()]
        cache = self._get_cache()
        return await find_incomplete_blobs(self._store.client, contents, cache.blobs, cache.attached_blobs)

    async def has_attached_cell(self, cells: Iterable[Entry]) -> bool:
        return not (await self._load_attached_cells()).keys().isdisjoint(cells)

    async def confirm_cell(self, cell: Entry, namespace: str) -> bool:
        """Return whether all blobs and tasks of `cell` are saved. Lost tasks stop being reused."""
        cache = self._get_cache()
        if (await self._load_attached_cells()).get(cell) is False:
            return True
        is_incomplete = bool(await self.find_incomplete_blobs([cell]))
        if not await confirm_task_tree(self._store, cell.tasks, namespace, checks_blobs=is_incomplete):
            return False
        cache.trees.add(cell.tasks)
        return not is_incomplete

    async def confirm_tasks(self, cells: Sequence[Entry], namespace: str) -> bool:
        """Return whether the index has had the tasks of `cells` during this session."""
        cache, attached = self._get_cache(), await self._load_attached_cells()
        trees = {cell.tasks for cell in cells if attached.get(cell, True)} - cache.trees
        tasks = await load_task_results(self._store.contents, trees)
        if await find_unsaved_tasks(self._store.client, tasks, namespace):
            return False
        cache.trees |= trees
        return True

    async def protect_checkpoint(self, content: Content, namespace: str) -> None:
        """Keep GC from deleting what remains of a checkpoint. Reading a missing part fails later."""
        client, contents = self._store.client, self._store.contents
        await client.confirm_blobs(get_roots([content]))
        (checkpoint,) = await contents.load_records([content], Checkpoint)
        self.checkpoint_cells.update(checkpoint.cells)
        await self.find_incomplete_blobs(list_checkpoint_entries(checkpoint))
        with contextlib.suppress(ContentMissingError):
            await self.confirm_tasks(checkpoint.cells, namespace)
        unlinked = await load_unlinked_contents(contents, checkpoint.cells)
        await self.find_incomplete_blobs(Entry(b"", item) for item in unlinked)

    def _get_cache(self) -> _Confirmations:
        if self._cache.session is None or self._cache.session is not self._catalog.session:
            self.clear_cache()
        return self._cache

    async def _has_lost_blobs(self, record: ImportRecord) -> bool:
        """An unreadable bundle proves no loss, because an intact copy may be replacing it."""
        request = (record.location, record.digest)
        return record.is_damaged and await self._store.client.call_any(IS_BUNDLE_READABLE, request)

    async def _load_attached_cells(self) -> dict[Entry, bool]:
        """Return the cells of the attached imports, each with whether the index has its tasks yet."""
        cache = self._get_cache()
        if cache.are_imports_durable or not self._store.client.uses_import:
            return {}
        records = [
            item for item in await self._catalog.list_imports() if item.is_attached and item.checkpoint
        ]
        cache.are_imports_durable = not records
        records = [record for record in records if not await self._has_lost_blobs(record)]
        checkpoints = await self._store.contents.load_records(
            [item.checkpoint for item in records], Checkpoint
        )
        pairs = zip(records, checkpoints, strict=True)
        return {cell: record.is_indexed for record, checkpoint in pairs for cell in checkpoint.cells}


def list_checkpoint_entries(checkpoint: Checkpoint) -> list[Entry]:
    """Return entries that together reference all that `checkpoint` links."""
    return [
        *checkpoint.cells,
        *(item.entry for item in checkpoint.index_entries),
        Entry(b"", checkpoint.source),
    ]
