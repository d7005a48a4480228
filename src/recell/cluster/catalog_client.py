"""Access to the catalog: GC sessions, notebook refs, pins, imports and the audit record."""

import asyncio
import contextlib
import itertools
import os
from collections.abc import AsyncIterator, Sequence
from typing import Protocol

import msgspec

from recell.cluster import catalog_messages as messages
from recell.cluster.catalog_messages import (
    AuditEvent,
    ImportRecord,
    NotebookNotFoundError,
    NotebookRef,
    Pin,
    PinKind,
    Run,
    SessionToken,
)
from recell.cluster.gc.guard import NO_SESSION_EPOCH
from recell.formats.blob import Blob
from recell.formats.content import NO_CONTENT, Content
from recell.formats.entry import SHARED_NAMESPACE
from recell.formats.errors import ClusterError, ClusterUnavailableError, SessionExpiredError
from recell.rpc.connection import DEFAULT_TIMEOUT
from recell.rpc.method import Method, Request, Response

CLOSE_TIMEOUT = 2.0


class CatalogTransport(Protocol):
    """The part of StoreClient that the catalog uses."""

    gc_epoch: int
    uses_import: bool

    async def call_any(self, method: Method[Request, Response], request: Request) -> Response: ...

    async def call_once(
        self, method: Method[Request, Response], request: Request, timeout: float | None
    ) -> Response: ...

    async def put_blobs(self, blobs: Sequence[Blob]) -> None: ...


class CatalogClient:
    """Every change belongs to a session and takes effect at most once, so the transport may repeat it."""

    def __init__(self, store: CatalogTransport) -> None:
        self.session: SessionToken | None = None
        self.transport = store
        self._renewal: asyncio.Task[None] | None = None
        self._client_id = os.urandom(8).hex()
        self._commit_numbers = itertools.count(1)
        self._commit_lock = asyncio.Lock()

    async def open_session(self) -> None:
        """Register a session, keep it alive and set the store's `gc_epoch`.

        GC spares what the store client writes or confirms from now until the session closes or expires.
        After SessionExpiredError, call this again and reconfirm everything that a commit will reference.
        """
        session = await self._register_session(protects_content=True)
        previous = self._replace_session(session)
        await self._unregister_session(previous)

    async def close_session(self) -> None:
        await self._unregister_session(self._replace_session(None))

    async def commit(
        self,
        name: str,
        checkpoint: Content,
        run_id: str,
        namespace: str = SHARED_NAMESPACE,
        import_record: ImportRecord | None = None,
        cell_outcomes: tuple[tuple[str, str], ...] = (),
        required_imports: Sequence[str] = (),
        remarks: tuple[str, ...] = (),
        blobs: Sequence[Blob] = (),
        closes_session: bool = False,
        root_ids: tuple[bytes, ...] = (),
    ) -> None:
        """Make `checkpoint` the head of `name`, in place of any earlier checkpoint of `run_id`.

        The open session must have written or confirmed all that `checkpoint` references; if it is no longer
        registered, this raises SessionExpiredError. `import_record` is saved in the same transaction.
        The same error is raised if GC has removed one of `required_imports`. `blobs` are stored first.
        """
        if (session := self.session) is None:
            raise SessionExpiredError(f"Committing {name!r} needs an open session")
        async with self._commit_lock:  # The catalog ignores a commit that a later one has overtaken.
            number = next(self._commit_numbers)
            run = Run(
                name,
                run_id,
                checkpoint,
                namespace,
                self._client_id,
                number,
                cell_outcomes,
                required_imports=tuple(required_imports),
                remarks=remarks,
                root_ids=root_ids,
            )
            request = messages.CommitRequest(session, run, import_record, closes_session=closes_session)
            if not (blobs and await self._commit_with_blobs(request, blobs)):
                await self.transport.call_any(messages.COMMIT, request)
            if closes_session and self.session is session:
                self._replace_session(None)

    async def check_writable(self, name: str) -> None:
        """Raise the error that a commit would raise if `name` is invalid or belongs to another user."""
        await self.transport.call_any(messages.CHECK_WRITABLE, name)

    async def get_head(self, name: str) -> Run | None:
        run = await self.transport.call_any(messages.GET_HEAD, name)
        if run and run.namespace:
            self.transport.uses_import = True
        return run

    async def get_head_and_manifest(self, name: str) -> tuple[Run | None, list[Blob]]:
        """As `get_head`, with the blob of its checkpoint if the node has fetched that."""
        run, blobs = await self.transport.call_any(messages.GET_HEAD_AND_MANIFEST, name)
        if run and run.namespace:
            self.transport.uses_import = True
        return run, blobs

    async def get_log(self, name: str) -> list[Run]:
        """Return the runs of `name`, newest first. The list is empty if there is no such notebook."""
        runs = await self.transport.call_any(messages.GET_LOG, name)
        if any(run.namespace for run in runs):
            self.transport.uses_import = True
        return runs

    async def list_notebooks(self) -> list[NotebookRef]:
        return await self.transport.call_any(messages.LIST_NOTEBOOKS, None)

    async def prune(self, name: str, keep_count: int) -> int:
        """Drop all but the last `keep_count` runs and return how many were dropped. 0 deletes `name`."""
        if await self.get_head(name) is None:
            raise NotebookNotFoundError(f"There is no notebook named {name!r}; see `recell list`")
        async with self._open_request_session() as session:
            request = messages.PruneRequest(session, name, keep_count)
            return await self.transport.call_any(messages.PRUNE, request)

    async def pin(
        self,
        pin_id: str,
        kind: PinKind,
        name: str,
        checkpoint: Content = NO_CONTENT,
        location: str = "",
        other_checkpoints: Sequence[Content] = (),
        namespace: str | None = None,
    ) -> Pin:
        """Pin `checkpoint` of `name` (default: its head), replacing any pin with `pin_id`.

        Raises NotebookNotFoundError unless a run of `name` still has that checkpoint, or a kernel gives its
        `namespace`.
        """
        async with self._open_request_session() as session:
            request = messages.PinRequest(
                session, pin_id, kind, name, checkpoint, location, tuple(other_checkpoints), namespace
            )
            return await self.transport.call_any(messages.PIN, request)

    async def unpin(self, pin_id: str, outcome: str = "finished") -> None:
        """Remove a pin if it exists. `outcome` goes into an export's audit event."""
        async with self._open_request_session() as session:
            await self.transport.call_any(messages.UNPIN, messages.UnpinRequest(session, pin_id, outcome))

    async def list_pins(self) -> list[Pin]:
        return await self.transport.call_any(messages.LIST_PINS, None)

    async def list_imports(self) -> list[ImportRecord]:
        return await self.transport.call_any(messages.LIST_IMPORTS, None)

    async def list_audit_events(self) -> list[AuditEvent]:
        """Return the recorded deletions, exports, imports and GC cycles, oldest first."""
        return await self.transport.call_any(messages.LIST_AUDIT_EVENTS, None)

    async def _commit_with_blobs(self, request: messages.CommitRequest, blobs: Sequence[Blob]) -> bool:
        """Return False, with `blobs` stored, if `request` has to be sent again."""
        with contextlib.suppress(ClusterUnavailableError):
            carrier = msgspec.structs.replace(request, blobs=list(blobs))
            await self.transport.call_once(messages.COMMIT, carrier, DEFAULT_TIMEOUT)
            return True
        await self.transport.put_blobs(blobs)
        return False

    async def _register_session(self, *, protects_content: bool) -> SessionToken:
        request = messages.OpenSessionRequest(os.urandom(16).hex(), protects_content)
        return await self.transport.call_any(messages.OPEN_SESSION, request)

    @contextlib.asynccontextmanager
    async def _open_request_session(self) -> AsyncIterator[SessionToken]:
        """Yield a session for exactly one change."""
        session = await self._register_session(protects_content=False)
        renewal = asyncio.create_task(self._renew_session(session))
        try:
            yield session
        finally:
            renewal.cancel()
            await self._unregister_session(session)

    def _replace_session(self, session: SessionToken | None) -> SessionToken | None:
        if self._renewal is not None:
            self._renewal.cancel()
        previous, self.session = self.session, session
        self.transport.gc_epoch = session.epoch if session else NO_SESSION_EPOCH
        self._renewal = asyncio.create_task(self._renew_session(session)) if session else None
        return previous

    async def _unregister_session(self, session: SessionToken | None) -> None:
        if session is not None:
            # A session that cannot be closed expires after SESSION_TIMEOUT.
            with contextlib.suppress(ClusterError, TimeoutError):
                await asyncio.wait_for(
                    self.transport.call_any(messages.CLOSE_SESSION, session.session_id), CLOSE_TIMEOUT
                )

    async def _renew_session(self, session: SessionToken) -> None:
        # The session's next request reports any error that ends this loop.
        with contextlib.suppress(ClusterError):
            while True:
                await asyncio.sleep(messages.SESSION_RENEWAL_INTERVAL)
                with contextlib.suppress(ClusterUnavailableError):
                    await self.transport.call_any(messages.RENEW_SESSION, session)
