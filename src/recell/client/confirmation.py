"""Confirming what cells reference under the current GC session, before they are reused or committed."""

import asyncio
import functools
import operator
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from recell.client.lost_results import confirm_task_tree, find_outdated_trees
from recell.client.proofs import decode_proofs, is_proof_current, lookup_proofs, publish_proofs
from recell.client.task_entries import look_up_tasks
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_messages import ImportRecord, SessionToken
from recell.cluster.change_logs import LogPosition
from recell.cluster.concurrency import run_concurrently
from recell.cluster.exchanges import MAX_CARRIED_SIZE, Exchange, Findings, Outcome, Search, send_exchange
from recell.cluster.imports import IS_BUNDLE_READABLE
from recell.cluster.reachability import find_incomplete_blobs, load_unlinked_contents
from recell.cluster.store_client import MAX_BATCH_SIZE
from recell.formats.batches import split_by_length
from recell.formats.blob import Node, encode_blob
from recell.formats.checkpoint import Checkpoint
from recell.formats.content import NO_CONTENT, Content, get_roots, get_size, make_stored_content
from recell.formats.digest import Digest, split_digests
from recell.formats.entry import Entry, Key, make_proof_key
from recell.formats.merkle import ContentTree

# In bytes. Confirming a larger task tree is worth a round trip, so that its proof has the newest position.
LARGE_TREE_SIZE = 64 * 1024
# The check of a proof may load its cell's task tree.
CONCURRENT_PROOF_COUNT = 16


@dataclass
class _Confirmations:
    """The complete `blobs` and the saved task `trees` that `session` protects.

    `attached_blobs` are those that only an attached bundle held. `position` is the last one of the change
    logs, and `blobs` were confirmed after its losses. `trees` has the namespace of each confirmation, and a
    position from before it. `proofs` are those that the index has had during `session`.
    A session that `has_met_loss` uses no proof, because the logs may not have that loss.
    `prepared_cells` were proven ahead of `confirm_cell`. `found_entries` are the shared entries, by
    fingerprint, that `look_up_tasks` has returned since the settled `found_position`.
    """

    session: SessionToken | None
    blobs: set[Digest] = field(default_factory=set)
    attached_blobs: set[Digest] = field(default_factory=set)
    trees: dict[Content, tuple[str, LogPosition | None]] = field(
        default_factory=lambda: {NO_CONTENT: ("", None)}
    )
    proofs: dict[Key, LogPosition] = field(default_factory=dict)
    prepared_cells: set[Entry] = field(default_factory=set)
    found_entries: dict[Digest, Entry | None] = field(default_factory=dict)
    found_position: LogPosition | None = None
    position: LogPosition | None = None
    has_fetched_position: bool = False
    has_met_loss: bool = False
    are_imports_durable: bool = False

    def adopt_position(self, position: LogPosition | None) -> None:
        if (position and position.losses) != (self.position and self.position.losses):
            self.blobs = set()
        self.position, self.has_fetched_position = position, True


class ReferenceConfirmer:
    """The cells of an undamaged attached import count as complete: its record protects them meanwhile."""

    def __init__(self, store: BlockingStore, catalog: CatalogClient) -> None:
        self._store = store
        self._catalog = catalog
        self.checkpoint_cells: set[Entry] = set()
        """The cells that were loaded from committed checkpoints."""
        self._cache = _Confirmations(None)

    def clear_cache(self) -> None:
        """Confirm everything again, and without proofs, because a blob may have been lost."""
        self._cache = _Confirmations(self._catalog.session, has_met_loss=True)
        self._store.contents.discard_kept_blobs()

    def has_attached_blobs(self) -> bool:
        """Return whether a confirmation since `clear_cache` relied on an attached bundle."""
        return bool(self._get_cache().attached_blobs)

    async def find_incomplete_blobs(
        self, entries: Iterable[Entry], nodes: Sequence[Node] = ()
    ) -> set[Digest]:
        """Return the blobs that `entries` reach and that are, or reach, a missing blob.

        `nodes` count as stored, and as reached.
        """
        attached = await self._load_attached_cells()
        contents = [content for entry in entries if entry not in attached for content in entry.get_contents()]
        if own_digests := {node.digest for node in nodes}:
            contents = [item for item in contents if own_digests.isdisjoint(get_roots([item]))]
            contents += [make_stored_content(digest, 0) for digest in list_links(nodes)]
        cache = self._get_cache()
        if not cache.has_fetched_position:
            await self._fetch_position(cache)
        digests = await find_incomplete_blobs(self._store.client, contents, cache.blobs, cache.attached_blobs)
        cache.has_met_loss |= bool(digests)
        return digests

    async def has_attached_cell(self, cells: Iterable[Entry]) -> bool:
        return not (await self._load_attached_cells()).keys().isdisjoint(cells)

    async def confirm_cell(self, cell: Entry, namespace: str) -> bool:
        """Return whether all blobs and tasks of `cell` are saved. Lost tasks stop being reused."""
        cache = self._get_cache()
        if (await self._load_attached_cells()).get(cell) is False:
            return True
        if cell in cache.prepared_cells or await self.apply_proofs([cell], namespace):
            return True
        position = cache.position
        is_incomplete = bool(await self.find_incomplete_blobs([cell]))
        if not await confirm_task_tree(self._store, cell.tasks, namespace, checks_blobs=is_incomplete):
            return False
        cache.trees[cell.tasks] = (namespace, position)
        return not is_incomplete

    async def look_up_tasks(
        self, tasks: Sequence[tuple[Digest, bytes]], *namespaces: str
    ) -> list[Entry | None]:
        """As the function of this name. The next `confirm_tasks` may then skip the lookups of `tasks`."""
        cache = self._get_cache()
        position = cache.position
        entries = await look_up_tasks(self._store.client, tasks, *namespaces)
        if position and position.is_settled and not any(namespaces):
            if position != cache.found_position:
                cache.found_entries, cache.found_position = {}, position
            cache.found_entries.update(zip(map(operator.itemgetter(0), tasks), entries, strict=True))
        return entries

    async def confirm_tasks(self, cells: Sequence[Entry], namespace: str) -> bool:
        """Return whether the index has had the tasks of `cells` during this session."""
        cache, attached = self._get_cache(), await self._load_attached_cells()
        trees = {cell.tasks for cell in cells if attached.get(cell, True)}.difference(cache.trees)
        current_entries = None
        if sum(map(get_size, trees)) > LARGE_TREE_SIZE:
            # As for a proof, equal positions mean that no entry has changed or been lost between them.
            is_unchanged = await self._fetch_position(cache) == cache.found_position
            if is_unchanged and not (namespace or cache.has_met_loss):
                current_entries = cache.found_entries
        if trees:
            cache.found_entries = {}
        position = cache.position
        outdated = await find_outdated_trees(self._store, list(trees), namespace, current_entries)
        cache.trees |= dict.fromkeys(trees - outdated, (namespace, position))
        return not outdated

    async def apply_proofs(self, cells: Sequence[Entry], namespace: str) -> set[Entry]:
        """Count the `cells` that have a current proof as confirmed, and return them."""
        cache = self._get_cache()
        if cache.has_met_loss or not (cells := list(filter(_needs_proof, cells))):
            return set()
        keys = [key for cell in cells if (key := make_proof_key(cell, namespace)) not in cache.proofs]
        proofs = asyncio.ensure_future(lookup_proofs(self._store.client, keys))
        try:
            position = await self._fetch_position(cache)
            blobs = cache.blobs
            cache.proofs |= await proofs
        finally:
            proofs.cancel()
        return await self._check_proofs(cache, blobs, cells, namespace, position)

    async def find_cells(self, search: Search) -> Findings:
        """The proof of each cell that `search` finds stands until `discard_prepared_cells`."""
        findings = (await self._send_exchange(self._get_cache(), Exchange(search=search))).findings
        assert findings is not None
        return findings

    def is_prepared(self, cell: Entry) -> bool:
        """Return whether `confirm_cell` would return True without a request. Any thread may call this."""
        cache = self._cache
        return (
            cache.session is not None
            and cache.session is self._catalog.session
            and cell in cache.prepared_cells
        )

    def discard_prepared_cells(self) -> None:
        self._cache.prepared_cells = set()

    async def save_cell(
        self, cell: Entry, trees: Sequence[ContentTree], exchange: Exchange, namespace: str
    ) -> Outcome:
        """Store `trees` and confirm the other contents of `cell`, in the first step of `exchange`.

        No step holds if a blob is missing.
        """
        cache, contents = self._get_cache(), self._store.contents
        if not cache.has_fetched_position:
            await self._fetch_position(cache)
        contents.keep_trees(tree for tree in trees if tree.content in (cell.tasks, cell.observations))
        # The commit would otherwise take a round trip for this.
        cells = [cell] if cell.tasks and get_size(cell.tasks) <= LARGE_TREE_SIZE else []
        confirmation = asyncio.ensure_future(self.confirm_tasks(cells, namespace)) if cells else None
        try:
            outcome = await self._save_contents(cache, cell, trees, exchange)
            if confirmation:
                await confirmation
            return outcome
        finally:
            if confirmation:
                confirmation.cancel()

    async def save_trees(self, trees: Sequence[ContentTree]) -> None:
        """Store `trees`, and count their nodes as confirmed if their links are."""
        cache = self._get_cache()
        if any(tree.nodes for tree in trees) and not cache.has_fetched_position:
            await self._fetch_position(cache)
        blobs = cache.blobs
        await self._store.contents.put_trees(trees)
        _add_complete_nodes(blobs, list_nodes(trees))

    def expect_nodes(self, nodes: Sequence[Node]) -> Callable[[], None]:
        """Return a function to call once `nodes`, which this session is about to send, are stored."""
        return functools.partial(_add_complete_nodes, self._get_cache().blobs, nodes)

    def is_confirmed(self, content: Content) -> bool:
        return self._get_cache().blobs.issuperset(get_roots([content]))

    def select_unconfirmed_cells(self, cells: Iterable[Entry]) -> list[Entry]:
        blobs = self._get_cache().blobs
        return [cell for cell in cells if not blobs.issuperset(cell.get_roots())]

    async def publish_proofs(self, cells: Iterable[Entry], namespace: str) -> None:
        """Save what this session has confirmed about `cells`, unless their proofs already say so."""
        cache, proofs = self._get_cache(), {}
        if cache.session is None or cache.position is None or cache.attached_blobs:
            return
        for cell in filter(_needs_proof, cells):
            tree_namespace, position = (
                cache.trees.get(cell.tasks, ("", None)) if cell.tasks else (namespace, cache.position)
            )
            is_current = position and position.is_settled and position.losses == cache.position.losses
            if not (position and is_current and tree_namespace == namespace):
                continue
            previous = cache.proofs.get(make_proof_key(cell, namespace))
            is_saved = previous and (
                previous == position if cell.tasks else previous.losses == position.losses
            )
            if not is_saved and cache.blobs.issuperset(cell.get_roots()):
                proofs[cell] = position
        await publish_proofs(self._store.client, proofs, namespace, cache.session.epoch)
        cache.proofs |= {make_proof_key(cell, namespace): position for cell, position in proofs.items()}

    async def protect_checkpoint(self, content: Content, namespace: str) -> None:
        """Keep GC from deleting what remains of a checkpoint. Reading a missing part fails later."""
        client, contents = self._store.client, self._store.contents
        await client.confirm_blobs(get_roots([content]))
        (checkpoint,) = await contents.load_records([content], Checkpoint)
        self.checkpoint_cells.update(checkpoint.cells)
        await self.apply_proofs(checkpoint.cells, namespace)
        await self.find_incomplete_blobs(list_checkpoint_entries(checkpoint))
        await self.confirm_tasks(checkpoint.cells, namespace)
        unlinked = await load_unlinked_contents(contents, checkpoint.cells)
        await self.find_incomplete_blobs(Entry(b"", item) for item in unlinked)

    async def _save_contents(
        self, cache: _Confirmations, cell: Entry, trees: Sequence[ContentTree], exchange: Exchange
    ) -> Outcome:
        blobs, nodes = cache.blobs, list_nodes(trees)
        links = list_links(nodes).union(cell.get_roots()).difference(blobs, (node.digest for node in nodes))
        if can_carry(nodes, len(links)):
            first, *later = exchange.steps
            first = replace(first, blobs=list(map(encode_blob, nodes)), links=list(links))
            outcome = await self._send_exchange(cache, replace(exchange, steps=[first, *later]))
            blobs.update(outcome.leaves)
            if links.issubset(outcome.leaves):
                _add_complete_nodes(blobs, nodes)
                return outcome
            trees = []
        contents = [make_stored_content(digest, 0) for digest in links]
        await run_concurrently(
            [
                self._store.contents.put_trees(trees),
                find_incomplete_blobs(self._store.client, contents, blobs, cache.attached_blobs),
            ]
        )
        _add_complete_nodes(blobs, nodes)
        is_complete = cache is self._get_cache() and cache.blobs.issuperset(cell.get_roots())
        return await self._send_exchange(cache, exchange) if is_complete else Outcome()

    async def _send_exchange(self, cache: _Confirmations, exchange: Exchange) -> Outcome:
        if search := exchange.search:
            search.needs_position = not cache.has_fetched_position
        outcome = await send_exchange(self._store.client, exchange)
        if search and (findings := outcome.findings):
            self._store.contents.keep_blobs(findings.blobs)
            if findings.has_position:
                cache.adopt_position(findings.position)
            cache.proofs |= decode_proofs(findings.proofs)
            cells = [] if cache.has_met_loss else findings.cells
            cache.prepared_cells |= await self._check_proofs(
                cache, cache.blobs, cells, search.namespace, findings.position
            )
        return outcome

    async def _check_proofs(
        self,
        cache: _Confirmations,
        blobs: set[Digest],
        cells: Sequence[Entry],
        namespace: str,
        position: LogPosition | None,
    ) -> set[Entry]:
        """As `apply_proofs`, with the proofs in `cache`. `blobs` are its confirmed ones at `position`."""
        proven = set[Entry]()

        async def check_proof(cell: Entry) -> None:
            proof = cache.proofs.get(make_proof_key(cell, namespace))
            if proof and position and await is_proof_current(self._store, cell, namespace, proof, position):
                blobs.update(cell.get_roots())
                cache.trees[cell.tasks] = (namespace, position)
                proven.add(cell)

        for batch in split_by_length(cells, CONCURRENT_PROOF_COUNT):
            await run_concurrently(map(check_proof, batch))
        return proven

    async def _fetch_position(self, cache: _Confirmations) -> LogPosition | None:
        cache.adopt_position(position := await self._store.client.fetch_log_position())
        return position

    def _get_cache(self) -> _Confirmations:
        if self._cache.session is None or self._cache.session is not self._catalog.session:
            self._cache = _Confirmations(self._catalog.session)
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


def list_nodes(trees: Iterable[ContentTree]) -> list[Node]:
    """Return each node once, children before parents."""
    return list({node.digest: node for tree in trees for node in tree.nodes}.values())


def list_links(nodes: Sequence[Node]) -> set[Digest]:
    """Return the children of `nodes` that are not among them."""
    children = split_digests(b"".join(node.children for node in nodes))
    return set(children).difference(node.digest for node in nodes)


def can_carry(nodes: Sequence[Node], link_count: int = 0) -> bool:
    """Return whether one exchange or commit may take `nodes` and the digests of `link_count` other blobs."""
    size = sum(len(node.body) + len(node.children) for node in nodes)
    return size <= MAX_CARRIED_SIZE and len(nodes) + link_count <= MAX_BATCH_SIZE


def _add_complete_nodes(blobs: set[Digest], nodes: Iterable[Node]) -> None:
    for node in nodes:
        if blobs.issuperset(split_digests(node.children)):
            blobs.add(node.digest)


def _needs_proof(cell: Entry) -> bool:
    return bool(cell.tasks or cell.get_roots())


def list_checkpoint_entries(checkpoint: Checkpoint) -> list[Entry]:
    """Return entries that together reference all that `checkpoint` links."""
    return [
        *checkpoint.cells,
        *(item.entry for item in checkpoint.index_entries),
        Entry(b"", checkpoint.source),
    ]
