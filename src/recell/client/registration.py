"""A client's registration with the garbage collector, and the commits that depend on it."""

import asyncio
from collections.abc import Sequence

import msgspec

from recell.client.confirmation import ReferenceConfirmer, can_carry, list_checkpoint_entries, list_nodes
from recell.client.session_watchdog import SessionWatchdog
from recell.cluster import catalog_messages
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_messages import ImportRecord
from recell.cluster.concurrency import run_concurrently
from recell.execution.task_context import get_task_context
from recell.formats.blob import Node, encode_blob
from recell.formats.checkpoint import Checkpoint
from recell.formats.content import NO_CONTENT, Content, get_digest, get_roots
from recell.formats.entry import Entry
from recell.formats.errors import ContentMissingError, SessionExpiredError
from recell.formats.merkle import ContentTree, read_root
from recell.formats.records import decode_record


class Registration:
    """After an expiry it registers again. Every commit first confirms all that it references."""

    def __init__(self, store: BlockingStore, catalog: CatalogClient) -> None:
        self.confirmer = ReferenceConfirmer(store, catalog)
        self._store = store
        self._catalog = catalog
        self._lock = asyncio.Lock()
        self._has_expired = False
        self._committed_cells: set[Entry] = set()
        self._imports: dict[str, ImportRecord] = {}
        self._watchdog: SessionWatchdog | None = None
        self._heartbeats: asyncio.Task[None] | None = None
        store.client.on_session_expired = self._register_again

    async def register(self) -> None:
        async with self._lock:
            if self._catalog.session is None:
                await self._open_session()

    async def use_import(self, namespace: str) -> None:
        """Prepare for commits in `namespace`, whose import may be deleted and collected before them."""
        for record in await self._catalog.list_imports():
            if record.namespace == namespace:
                self._imports[namespace] = record
                await self.confirmer.find_incomplete_blobs([Entry(b"", record.details)])

    async def commit_checkpoint(
        self,
        name: str,
        checkpoint: Content,
        run_id: str,
        namespace: str,
        cell_outcomes: tuple[tuple[str, str], ...],
        remarks: tuple[str, ...],
        trees: Sequence[ContentTree],
        closes_session: bool,
        root_ids: tuple[bytes, ...] = (),
    ) -> None:
        """`trees` are stored first. Small ones travel with the commit."""
        while True:
            await self.register()
            token = self._catalog.session
            if self.confirmer.has_attached_blobs():  # Their import may have been cancelled since.
                self.confirmer.clear_cache()
            unsaved_trees = [tree for tree in trees if not self.confirmer.is_confirmed(tree.content)]
            if not can_carry(nodes := list_nodes(unsaved_trees)):
                await self.confirmer.save_trees(unsaved_trees)
                nodes = []
            cells = await self._confirm_checkpoint(name, checkpoint, namespace, nodes)
            imports = (
                await self._catalog.list_imports()
                if self._store.client.uses_import or self.confirmer.has_attached_blobs()
                else []
            )
            uses_attached = self.confirmer.has_attached_blobs() or await self.confirmer.has_attached_cell(
                cells
            )
            required = [
                item.namespace
                for item in imports
                if item.namespace == namespace or (uses_attached and item.is_attached)
            ]
            record = None if namespace in required else await self._find_removed_import(namespace)
            if self._catalog.session is token:
                try:
                    confirm_nodes = self.confirmer.expect_nodes(nodes)
                    commit = self._catalog.commit(
                        name,
                        checkpoint,
                        run_id,
                        namespace,
                        record,
                        cell_outcomes,
                        required,
                        remarks,
                        list(map(encode_blob, nodes)),
                        closes_session,
                        root_ids,
                    )
                    is_attached = any(item.is_attached and item.namespace == namespace for item in imports)
                    proven_cells = [] if is_attached or uses_attached else cells
                    await run_concurrently([commit, self.confirmer.publish_proofs(proven_cells, namespace)])
                except SessionExpiredError:
                    await self._register_again()
                else:
                    confirm_nodes()
                    self._committed_cells = set(cells)
                    return

    async def _register_again(self) -> None:
        token = self._catalog.session
        async with self._lock:
            if self._catalog.session is token:
                self._has_expired = True
                await self._open_session()

    async def _open_session(self) -> None:
        await self._catalog.open_session()
        # The session of a task's submitter is older, so it protects what the task uses.
        if self._watchdog is None and get_task_context() is None:
            interval = catalog_messages.SESSION_RENEWAL_INTERVAL
            watchdog = self._watchdog = SessionWatchdog(
                msgspec.json.encode(self._store.client.config), 2 * interval
            )
            self._heartbeats = asyncio.create_task(self._send_heartbeats(interval))
            self._heartbeats.add_done_callback(lambda _: watchdog.close())  # Closing the store cancels it.
        self._send_token()

    async def _send_heartbeats(self, interval: float) -> None:
        while True:
            await asyncio.sleep(interval)
            self._send_token()

    def _send_token(self) -> None:
        if self._watchdog:
            self._watchdog.send_token(msgspec.json.encode(token) if (token := self._catalog.session) else b"")

    async def _confirm_checkpoint(
        self, name: str, content: Content, namespace: str, nodes: Sequence[Node]
    ) -> list[Entry]:
        """Return the cells of the checkpoint, or raise ContentMissingError. The commit will store `nodes`.

        A task without an entry prevents the commit only if an expiry can explain that. `invalidate` also
        removes entries, and leaves the values of checkpoints intact.
        """
        confirmer, own_nodes = self.confirmer, {node.digest: node for node in nodes}
        root = own_nodes.pop(get_digest(content), None)
        if (
            root
            or confirmer.is_confirmed(content)
            or not await self._store.client.confirm_blobs(get_roots([content]))
        ):
            (frames,) = [read_root(root)] if root else await self._store.contents.get([content])
            assert isinstance(frames, list)
            checkpoint = decode_record(frames, Checkpoint)
            unconfirmed_cells = confirmer.select_unconfirmed_cells(checkpoint.cells)
            await confirmer.apply_proofs(
                [cell for cell in unconfirmed_cells if own_nodes.keys().isdisjoint(cell.get_roots())],
                namespace,
            )
            if not await confirmer.find_incomplete_blobs(
                list_checkpoint_entries(checkpoint), list(own_nodes.values())
            ):
                committed_cells = self._committed_cells | self.confirmer.checkpoint_cells
                new_cells = [cell for cell in checkpoint.cells if cell not in committed_cells]
                if (
                    await self.confirmer.confirm_tasks(checkpoint.cells, namespace)
                    or not self._has_expired
                    or await self.confirmer.confirm_tasks(new_cells, namespace)
                ):
                    return checkpoint.cells
        cause = (
            "this client was disconnected for so long that garbage collection reclaimed some of its results"
            if self._has_expired
            else "the store lacks some of its results"
        )
        raise ContentMissingError(
            f"The checkpoint of {name} was not committed: {cause}. Run the notebook again"
        )

    async def _find_removed_import(self, namespace: str) -> ImportRecord | None:
        """Return the record with which a commit restores the import of `namespace`, which GC has removed."""
        if (record := self._imports.get(namespace)) is None or await self.confirmer.find_incomplete_blobs(
            [Entry(b"", record.details)]
        ):
            return None
        return msgspec.structs.replace(record, checkpoint=NO_CONTENT)
