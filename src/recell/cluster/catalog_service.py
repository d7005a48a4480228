"""Serves the catalog from the coordinator. It keeps no state, so any store node can answer.

Each change reads a snapshot and writes conditionally on it, and repeats if the snapshot is outdated.
"""

import time
from collections.abc import Awaitable, Callable, Mapping
from typing import TypeVar

import msgspec
from msgspec.msgpack import encode

from recell.cluster import catalog_messages as messages
from recell.cluster.catalog_messages import (
    AuditEvent,
    NotebookNotFoundError,
    NotebookRef,
    Pin,
    PinKind,
    Run,
    SessionRecord,
    SessionToken,
)
from recell.cluster.catalog_tables import (
    AUDIT_EVENTS,
    IMPORTS,
    NOTEBOOKS,
    PINS,
    RUNS,
    SESSIONS,
    CatalogTable,
    make_audit_write,
)
from recell.cluster.coordinator import MAX_OPERATIONS, Coordinator, Snapshot
from recell.cluster.gc.guard import GC_STATE_KEY, decode_gc_state
from recell.formats.content import NO_CONTENT
from recell.formats.errors import InvalidInputError, PermissionDeniedError, SessionExpiredError
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable

# Leaves room in a transaction for the notebook's ref and an audit event.
_RUNS_PER_TRANSACTION = MAX_OPERATIONS - 2

T = TypeVar("T")


class CatalogService:
    """The server side of CatalogClient, which documents each operation."""

    def __init__(self, coordinator: Coordinator, get_time: Callable[[], float] = time.time) -> None:
        self._coordinator = coordinator
        self._get_time = get_time

    def register(self, server: HandlerTable) -> None:
        server.register(messages.OPEN_SESSION, self._open_session)
        server.register(messages.RENEW_SESSION, self._renew_session)
        server.register(messages.CLOSE_SESSION, self._close_session)
        server.register(messages.COMMIT, self._commit_checkpoint)
        server.register(messages.CHECK_WRITABLE, self._check_writable)
        server.register(messages.GET_HEAD, self._get_head)
        server.register(messages.GET_LOG, self._get_log)
        server.register(messages.PRUNE, self._prune_runs)
        server.register(messages.PIN, self._add_pin)
        server.register(messages.UNPIN, self._remove_pin)
        server.register(messages.LIST_NOTEBOOKS, self._create_list_handler(NOTEBOOKS))
        server.register(messages.LIST_PINS, self._create_list_handler(PINS))
        server.register(messages.LIST_IMPORTS, self._create_list_handler(IMPORTS))
        server.register(messages.LIST_AUDIT_EVENTS, self._create_list_handler(AUDIT_EVENTS))

    async def _open_session(self, session_id: str, peer: Connection) -> SessionToken:
        while True:
            snapshot = await self._coordinator.read(GC_STATE_KEY)
            epoch = decode_gc_state(snapshot.get_value(GC_STATE_KEY)).epoch
            writes = {SESSIONS.make_key(session_id): encode(SessionRecord(peer.identity.user, epoch))}
            if await self._write_if_unchanged(snapshot, [GC_STATE_KEY], writes):
                return SessionToken(session_id, epoch)

    async def _renew_session(self, session: SessionToken, peer: Connection) -> None:
        key = SESSIONS.make_key(session.session_id)
        snapshot = await self._coordinator.read(key)
        _check_session(snapshot, session)
        await self._write_if_unchanged(
            snapshot, [key], {key: encode(SessionRecord(peer.identity.user, session.epoch))}
        )

    async def _close_session(self, session_id: str, peer: Connection) -> None:
        await self._coordinator.transact({}, {SESSIONS.make_key(session_id): None})

    async def _commit_checkpoint(self, request: messages.CommitRequest, peer: Connection) -> None:
        run = msgspec.structs.replace(request.run, user=peer.identity.user, committed_at=self._get_time())
        ref_key, run_key = NOTEBOOKS.make_key(run.name), RUNS.make_key(run.name, run.run_id)
        session_key = SESSIONS.make_key(request.session.session_id)
        writes: dict[str, bytes | None] = {run_key: encode(run)}
        if record := request.import_record:
            record = msgspec.structs.replace(record, checkpoint=record.checkpoint or run.checkpoint)
            writes[IMPORTS.make_key(record.namespace)] = encode(record)
            action = "import attached" if record.is_attached else "import finished"
            writes |= self._make_audit_write(peer, action, run.name, record.location)
        while True:
            snapshot = await self._coordinator.read(session_key, ref_key, run_key)
            owner = _authorize_change(snapshot, run.name, peer)
            previous = RUNS.get_record(snapshot, run_key)
            if (
                previous
                and previous.client_id == run.client_id
                and previous.commit_number >= run.commit_number
            ):
                return  # A repeated or delayed request.
            _check_session(snapshot, request.session)
            writes[ref_key] = encode(NotebookRef(owner, run))
            if await self._write_if_unchanged(snapshot, [session_key, ref_key], writes):
                return

    async def _check_writable(self, name: str, peer: Connection) -> None:
        _authorize_change(await self._coordinator.read(NOTEBOOKS.make_key(name)), name, peer)

    async def _get_head(self, name: str, peer: Connection) -> Run | None:
        key = NOTEBOOKS.make_key(name)
        ref = NOTEBOOKS.get_record(await self._coordinator.read(key), key)
        return ref.head if ref else None

    async def _get_log(self, name: str, peer: Connection) -> list[Run]:
        return list(reversed(RUNS.get_records(await self._coordinator.read(RUNS.make_key(name))).values()))

    async def _prune_runs(self, request: messages.PruneRequest, peer: Connection) -> int:
        if request.keep_count < 0:
            raise InvalidInputError(f"keep_count must not be negative, got {request.keep_count}")
        ref_key = NOTEBOOKS.make_key(request.name)
        dropped_count = 0
        while True:
            snapshot = await self._coordinator.read(ref_key, RUNS.make_key(request.name))
            _authorize_change(snapshot, request.name, peer)
            run_keys = list(RUNS.get_records(snapshot))
            if len(run_keys) <= request.keep_count:
                return dropped_count
            dropped_keys = run_keys[: min(len(run_keys) - request.keep_count, _RUNS_PER_TRANSACTION)]
            action = "prune" if request.keep_count else "delete"
            writes = self._make_audit_write(peer, action, request.name, f"runs dropped: {len(dropped_keys)}")
            writes |= dict.fromkeys([*dropped_keys, ref_key] if dropped_keys == run_keys else dropped_keys)
            if await self._write_if_unchanged(snapshot, [ref_key], writes):
                dropped_count += len(dropped_keys)
                if len(run_keys) - len(dropped_keys) == request.keep_count:
                    return dropped_count

    async def _add_pin(self, request: messages.PinRequest, peer: Connection) -> Pin:
        pin_key = PINS.make_key(request.pin_id)
        while True:
            snapshot = await self._coordinator.read(pin_key, RUNS.make_key(request.name))
            if replaced_pin := PINS.get_record(snapshot, pin_key):
                _authorize_pin_change(replaced_pin, peer)
            runs = RUNS.get_records(snapshot)
            run_keys = [
                key for key, run in runs.items() if request.checkpoint in (NO_CONTENT, run.checkpoint)
            ]
            if not run_keys:
                raise NotebookNotFoundError(
                    f"Notebook {request.name!r} no longer has that checkpoint"
                    if runs
                    else f"There is no notebook named {request.name!r}; see `recell list`"
                )
            pin = Pin(
                request.pin_id,
                request.kind,
                runs[run_keys[-1]],
                request.location,
                peer.identity.user,
                self._get_time(),
            )
            writes: dict[str, bytes | None] = {pin_key: encode(pin)}
            if pin.kind is PinKind.EXPORT:
                writes |= self._make_audit_write(peer, "export started", request.name, pin.location)
            if await self._write_if_unchanged(snapshot, [pin_key, run_keys[-1]], writes):
                return pin

    async def _remove_pin(self, request: messages.UnpinRequest, peer: Connection) -> None:
        key = PINS.make_key(request.pin_id)
        snapshot = await self._coordinator.read(key)
        pin = PINS.get_record(snapshot, key)
        if pin is None:
            return
        _authorize_pin_change(pin, peer)
        writes: dict[str, bytes | None] = {key: None}
        if pin.kind is PinKind.EXPORT:
            writes |= self._make_audit_write(peer, f"export {request.outcome}", pin.run.name, pin.location)
        await self._write_if_unchanged(snapshot, [key], writes)

    def _create_list_handler(
        self, table: CatalogTable[T]
    ) -> Callable[[None, Connection], Awaitable[list[T]]]:
        async def list_records(request: None, peer: Connection) -> list[T]:
            return list(table.get_records(await self._coordinator.read(table.prefix)).values())

        return list_records

    async def _write_if_unchanged(
        self, snapshot: Snapshot, keys: list[str], writes: Mapping[str, bytes | None]
    ) -> bool:
        conditions = {key: snapshot.get_revision(key) for key in keys}
        return await self._coordinator.transact(conditions, writes) is not None

    def _make_audit_write(
        self, peer: Connection, action: str, name: str, detail: str
    ) -> dict[str, bytes | None]:
        return make_audit_write(AuditEvent(self._get_time(), peer.identity.user, action, name, detail))


def _check_session(snapshot: Snapshot, session: SessionToken) -> None:
    record = SESSIONS.get_record(snapshot, SESSIONS.make_key(session.session_id))
    if record is None or record.epoch != session.epoch:
        raise SessionExpiredError(f"Session {session.session_id} of GC epoch {session.epoch} has expired")


def _authorize_pin_change(pin: Pin, peer: Connection) -> None:
    if pin.user != peer.identity.user and not peer.identity.is_admin:
        raise PermissionDeniedError(
            f"The {pin.kind.value} of {pin.run.name!r} belongs to {pin.user}; use an admin credential"
        )


def _authorize_change(snapshot: Snapshot, name: str, peer: Connection) -> str:
    """Return the owner of `name`, which is its creator, or raise if `peer` may not change it.

    A user may also change any name that starts with `<user>/`.
    """
    messages.validate_name(name)
    user = peer.identity.user
    ref = NOTEBOOKS.get_record(snapshot, NOTEBOOKS.make_key(name))
    if ref is None or name.startswith(f"{user}/"):
        return user
    if ref.owner != user and not peer.identity.is_admin:
        raise PermissionDeniedError(
            f"Notebook {name!r} belongs to {ref.owner}, not {user}; use another name or an admin credential"
        )
    return ref.owner
