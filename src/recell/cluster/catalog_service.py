"""Serves the catalog from the coordinator. It keeps no state, so any store node can answer.

Each change reads a snapshot and writes conditionally on it, and repeats if the snapshot is outdated. The
same transaction records the request in its session, so a repeated or delayed copy has no second effect.
"""

import contextlib
import itertools
import os
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import Protocol, TypeVar

import msgspec
from msgspec.msgpack import decode, encode

from recell.cluster import catalog_messages as messages
from recell.cluster.catalog_messages import (
    AuditEvent,
    NotebookNotFoundError,
    NotebookRef,
    Pin,
    PinKind,
    PruneEvent,
    Run,
    SessionRecord,
    SessionToken,
)
from recell.cluster.catalog_tables import (
    AUDIT_EVENTS,
    IMPORTS,
    NOTEBOOKS,
    PINS,
    PRUNE_EVENTS,
    RUNS,
    SESSIONS,
    CatalogTable,
    make_audit_write,
)
from recell.cluster.coordinator import MAX_OPERATIONS, Coordinator, Snapshot
from recell.cluster.exchanges import fetch_small_blobs, limit_duration
from recell.cluster.gc.guard import GC_STATE_KEY, NO_SESSION_EPOCH, decode_gc_state
from recell.cluster.store_client import StoreClient
from recell.formats.batches import split_by_length
from recell.formats.blob import Blob
from recell.formats.content import NO_CONTENT, Content, get_digest, is_stored
from recell.formats.errors import (
    ClusterUnavailableError,
    ContentMissingError,
    InvalidInputError,
    PermissionDeniedError,
    SessionExpiredError,
)
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable

# Leaves room in a transaction for the notebook's ref, an audit event, the session and the node's marker.
_RUNS_PER_TRANSACTION = MAX_OPERATIONS - 4
# A pin with more has further records, whose keys extend its own. This many take about 700 kB.
CHECKPOINTS_PER_PIN_RECORD = 16_384
# The number of a request that has a session of its own.
_SINGLE_REQUEST_NUMBER = 1

T = TypeVar("T")


class CatalogSpace(Protocol):
    """The coordinator's room for runs."""

    async def admit_run(self, size: int) -> None: ...

    async def reclaim_dropped_runs(self) -> None: ...


class CatalogService:
    """The server side of CatalogClient, which documents each operation."""

    def __init__(
        self,
        coordinator: Coordinator,
        store: StoreClient,
        get_time: Callable[[], float] = time.time,
        confirm_records: Callable[[Snapshot], Awaitable[None]] | None = None,
        space: CatalogSpace | None = None,
    ) -> None:
        """`confirm_records` is awaited before the answer to a repetition of a commit or a pin."""
        self._coordinator = coordinator
        self._store = store
        self._confirm_records = confirm_records
        self._space = space
        self._get_time = get_time

    def register(self, server: HandlerTable) -> None:
        server.register(messages.OPEN_SESSION, self._open_session)
        server.register(messages.RENEW_SESSION, self._renew_session)
        server.register(messages.CLOSE_SESSION, self._close_session)
        server.register(messages.COMMIT, self._commit_checkpoint, is_forwarded=True)
        server.register(messages.CHECK_WRITABLE, self._check_writable)
        server.register(messages.GET_HEAD, self._get_head)
        server.register(messages.GET_HEAD_AND_MANIFEST, self._get_head_and_manifest)
        server.register(messages.GET_LOG, self._get_log)
        server.register(messages.PRUNE, self._prune_runs)
        server.register(messages.PIN, self._add_pin)
        server.register(messages.UNPIN, self._remove_pin)
        server.register(messages.LIST_NOTEBOOKS, self._create_list_handler(NOTEBOOKS))
        server.register(messages.LIST_PINS, self._list_pins)
        server.register(messages.LIST_IMPORTS, self._create_list_handler(IMPORTS))
        server.register(messages.LIST_AUDIT_EVENTS, self._create_list_handler(AUDIT_EVENTS))

    async def _open_session(self, request: messages.OpenSessionRequest, peer: Connection) -> SessionToken:
        key = SESSIONS.make_key(request.session_id)
        while True:
            snapshot = await self._coordinator.read(GC_STATE_KEY, key)
            if (record := SESSIONS.get_record(snapshot, key)) is None:
                state = decode_gc_state(snapshot.get_value(GC_STATE_KEY))
                epoch = state.epoch if request.protects_content else NO_SESSION_EPOCH
                record = SessionRecord(peer.identity.user, epoch, nonce=os.urandom(8))
                if not await self._write_if_unchanged(snapshot, [GC_STATE_KEY, key], {key: encode(record)}):
                    continue
            return SessionToken(request.session_id, record.epoch, record.nonce)

    async def _renew_session(self, session: SessionToken, peer: Connection) -> None:
        snapshot = await self._read_with_session(session)
        await self._write_in_session(snapshot, session, [], {})

    async def _close_session(self, session_id: str, peer: Connection) -> None:
        await self._coordinator.transact({}, {SESSIONS.make_key(session_id): None})

    async def _commit_checkpoint(self, request: messages.CommitRequest, peer: Connection) -> None:
        run = msgspec.structs.replace(request.run, user=peer.identity.user, committed_at=self._get_time())
        ref_key, run_key = NOTEBOOKS.make_key(run.name), RUNS.make_key(run.name, run.run_id)
        writes: dict[str, bytes | None] = {}
        if record := request.import_record:
            record = msgspec.structs.replace(record, checkpoint=record.checkpoint or run.checkpoint)
            writes[IMPORTS.make_key(record.namespace)] = encode(record)
            action = "import attached" if record.is_attached else "import finished"
            writes |= self._make_audit_write(peer, action, run.name, record.location)
        import_keys = [IMPORTS.make_key(namespace) for namespace in run.required_imports]
        if request.blobs:
            async with limit_duration():
                await self._store.put_blobs(request.blobs, request.session.epoch)
        if request.closes_session:
            writes[SESSIONS.make_key(request.session.session_id)] = None
        own_import_keys = [IMPORTS.make_key(record.namespace)] if record else []
        read_keys = dict.fromkeys([ref_key, run_key, *import_keys, *own_import_keys])
        while True:
            snapshot = await self._read_with_session(request.session, *read_keys)
            owner = _authorize_change(snapshot, run.name, peer)
            previous = RUNS.get_record(snapshot, run_key)
            if previous and _includes_commit(previous.commit_id, run):
                if self._confirm_records:
                    await self._confirm_records(snapshot)
                return  # The commit took effect, even if its session has expired since.
            try:
                if _require_session(snapshot, request.session).request_number >= run.commit_number:
                    return
            except SessionExpiredError:
                # After this error the client commits again in a new session, which would undo a prune.
                if await self._is_commit_dropped(run):
                    return
                raise
            if not (import_keys or (record and record.is_attached)):  # Else a bundle may hold the manifest.
                await self._confirm_manifest(request)
            if self._space and previous is None:
                await self._space.admit_run(len(encode(run)))
            if ref := NOTEBOOKS.get_record(snapshot, ref_key):
                run = messages.order_run_after(ref.head, run)
            writes |= {run_key: encode(run), ref_key: encode(NotebookRef(owner, run))}
            # Rewriting an import's record fails its removal by a GC cycle that has not seen this run.
            writes |= {key: snapshot.get_value(key) for key in import_keys}
            if not all(map(writes.get, import_keys)):
                raise SessionExpiredError(f"GC has removed an import that {run.name!r} uses")
            if await self._write_in_session(
                snapshot, request.session, [ref_key, *import_keys], writes, run.commit_number
            ):
                return

    async def _confirm_manifest(self, request: messages.CommitRequest) -> None:
        """The client has confirmed all references. A run without its manifest would stop every GC cycle."""
        manifest = request.run.checkpoint
        if is_stored(manifest) and all(blob.digest != get_digest(manifest) for blob in request.blobs):
            async with limit_duration():
                children = await self._store.get_children([get_digest(manifest)], request.session.epoch)
            if None in children:
                raise ContentMissingError(
                    f"The checkpoint of {request.run.name} was not committed: the store lacks its manifest"
                )

    async def _is_commit_dropped(self, run: Run) -> bool:
        events = PRUNE_EVENTS.get_records(await self._coordinator.read(PRUNE_EVENTS.prefix)).values()
        return any(
            _includes_commit(commit_id, run)
            for event in events
            if event.name == run.name
            for commit_id in event.dropped_commits
        )

    async def _check_writable(self, name: str, peer: Connection) -> None:
        _authorize_change(await self._coordinator.read(NOTEBOOKS.make_key(name)), name, peer)

    async def _get_head(self, name: str, peer: Connection) -> Run | None:
        key = NOTEBOOKS.make_key(name)
        ref = NOTEBOOKS.get_record(await self._coordinator.read(key), key)
        return ref.head if ref else None

    async def _get_head_and_manifest(self, name: str, peer: Connection) -> tuple[Run | None, list[Blob]]:
        if head := await self._get_head(name, peer):
            with contextlib.suppress(ClusterUnavailableError):
                async with limit_duration():
                    return head, await fetch_small_blobs(self._store, [head.checkpoint])
        return head, []

    async def _get_log(self, name: str, peer: Connection) -> list[Run]:
        return list(reversed(RUNS.get_records(await self._coordinator.read(RUNS.make_key(name))).values()))

    async def _prune_runs(self, request: messages.PruneRequest, peer: Connection) -> int:
        if request.keep_count < 0:
            raise InvalidInputError(f"keep_count must not be negative, got {request.keep_count}")
        ref_key = NOTEBOOKS.make_key(request.name)
        dropped_count = 0
        while True:
            snapshot = await self._read_with_session(
                request.session, ref_key, RUNS.make_key(request.name), IMPORTS.prefix
            )
            if response := _require_session(snapshot, request.session).response:
                return decode(response, type=int)
            _authorize_change(snapshot, request.name, peer)
            runs = RUNS.get_records(snapshot)
            excess_keys = _select_excess_runs(snapshot, request.keep_count)
            keys = excess_keys[:_RUNS_PER_TRANSACTION]
            writes: dict[str, bytes | None] = {}
            if keys:
                action = "prune" if request.keep_count else "delete"
                detail, commit_ids = f"runs dropped: {len(keys)}", tuple(runs[key].commit_id for key in keys)
                writes = make_audit_write(
                    PruneEvent(self._get_time(), peer.identity.user, action, request.name, detail, commit_ids)
                )
                writes |= dict.fromkeys(keys)
                # An unchanged ref is written again, which shows a CatalogCache that the runs have changed.
                writes[ref_key] = None if keys == list(runs) else snapshot.get_value(ref_key)
            finished_number = _SINGLE_REQUEST_NUMBER if keys == excess_keys else None
            if await self._write_in_session(
                snapshot, request.session, [ref_key], writes, finished_number, dropped_count + len(keys)
            ):
                dropped_count += len(keys)
                if finished_number:
                    if self._space and dropped_count:
                        await self._space.reclaim_dropped_runs()
                    return dropped_count

    async def _add_pin(self, request: messages.PinRequest, peer: Connection) -> Pin:
        """The response lacks the `other_checkpoints`, because the session's record keeps a copy of it."""
        pin_key = PINS.make_key(request.pin_id)
        while True:
            snapshot = await self._read_with_session(request.session, pin_key, RUNS.make_key(request.name))
            if response := _require_session(snapshot, request.session).response:
                if self._confirm_records and (record := snapshot.records.get(pin_key)):
                    await self._confirm_records(Snapshot(snapshot.revision, {pin_key: record}))
                return decode(response, type=Pin)
            if replaced_pin := next(iter(PINS.get_records(snapshot).values()), None):
                _authorize_pin_change(replaced_pin, peer)
            runs = RUNS.get_records(snapshot)
            run_keys = [
                key for key, run in runs.items() if request.checkpoint in (NO_CONTENT, run.checkpoint)
            ]
            if run_keys:
                run, others = runs[run_keys[-1]], [*request.other_checkpoints]
            elif replaced_pin and request.kind is replaced_pin.kind is PinKind.KERNEL:
                run, others = (
                    replaced_pin.run,
                    [*request.other_checkpoints, *filter(None, [request.checkpoint])],
                )
            elif request.kind is PinKind.KERNEL and request.namespace is not None:
                # As after a restore, GC may have collected the checkpoint, which must not count as damage.
                run = Run(
                    request.name, request.pin_id, request.checkpoint, request.namespace, is_restored=True
                )
                others = [*request.other_checkpoints]
            else:
                raise NotebookNotFoundError(
                    f"Notebook {request.name!r} no longer has that checkpoint"
                    if runs
                    else f"There is no notebook named {request.name!r}; see `recell list`"
                )
            # An export includes files that other runs of the notebook wrote.
            other_runs = runs if request.kind is PinKind.EXPORT else {}
            others += (item.checkpoint for item in other_runs.values())
            pin = Pin(
                request.pin_id,
                request.kind,
                run,
                request.location,
                peer.identity.user,
                self._get_time(),
            )
            keys = [*run_keys[-1:], *list(other_runs)[:1]]  # A prune drops the oldest run first.
            if await self._write_pin(snapshot, request, pin, list(dict.fromkeys(others)), keys, peer):
                return pin

    async def _write_pin(
        self,
        snapshot: Snapshot,
        request: messages.PinRequest,
        pin: Pin,
        checkpoints: list[Content],
        run_keys: list[str],
        peer: Connection,
    ) -> bool:
        """Write `pin` with the other `checkpoints`, unless `run_keys` have changed since `snapshot`.

        The record under the pin's own key has the oldest ones. It is written last, and finishes the request.
        """
        pin_key, batches = PINS.make_key(pin.pin_id), split_by_length(checkpoints, CHECKPOINTS_PER_PIN_RECORD)
        keys = [pin_key, *(PINS.make_key(pin.pin_id, f"{index:04}") for index in range(1, len(batches)))]
        values = [encode(msgspec.structs.replace(pin, other_checkpoints=tuple(item))) for item in batches]
        conditions = [pin_key, *run_keys, SESSIONS.make_key(request.session.session_id)]
        for key, value in zip(keys[1:], values[1:], strict=True):
            if not await self._write_if_unchanged(snapshot, conditions, {key: value}):
                return False
        writes: dict[str, bytes | None] = dict.fromkeys(PINS.get_records(snapshot).keys() - keys)
        writes[pin_key] = values[0] if values else encode(pin)
        if pin.kind is PinKind.EXPORT:
            writes |= self._make_audit_write(peer, "export started", request.name, pin.location)
        return await self._write_in_session(
            snapshot, request.session, conditions, writes, _SINGLE_REQUEST_NUMBER, pin
        )

    async def _remove_pin(self, request: messages.UnpinRequest, peer: Connection) -> None:
        key = PINS.make_key(request.pin_id)
        while True:
            snapshot = await self._read_with_session(request.session, key)
            if _require_session(snapshot, request.session).response:
                return
            records = PINS.get_records(snapshot)
            writes: dict[str, bytes | None] = dict.fromkeys([key, *records])
            if pin := next(iter(records.values()), None):
                _authorize_pin_change(pin, peer)
                if pin.kind is PinKind.EXPORT:
                    action = f"export {request.outcome}"
                    writes |= self._make_audit_write(peer, action, pin.run.name, pin.location)
            if await self._write_in_session(snapshot, request.session, [key], writes, _SINGLE_REQUEST_NUMBER):
                return

    async def _list_pins(self, request: None, peer: Connection) -> list[Pin]:
        """Join the records of each pin, whose keys sort in the order of their checkpoints."""
        records, pins = PINS.get_records(await self._coordinator.read(PINS.prefix)), dict[str, Pin]()
        for _, pin in sorted(records.items(), key=lambda item: (item[1].created_at, item[0])):
            earlier = pins[pin.pin_id].other_checkpoints if pin.pin_id in pins else ()
            pins[pin.pin_id] = msgspec.structs.replace(pin, other_checkpoints=earlier + pin.other_checkpoints)
        return list(pins.values())

    def _create_list_handler(
        self, table: CatalogTable[T]
    ) -> Callable[[None, Connection], Awaitable[list[T]]]:
        async def list_records(request: None, peer: Connection) -> list[T]:
            return list(table.get_records(await self._coordinator.read(table.prefix)).values())

        return list_records

    async def _read_with_session(self, session: SessionToken, *prefixes: str) -> Snapshot:
        return await self._coordinator.read(SESSIONS.make_key(session.session_id), *prefixes)

    async def _write_in_session(
        self,
        snapshot: Snapshot,
        session: SessionToken,
        keys: list[str],
        writes: Mapping[str, bytes | None],
        finished_number: int | None = None,
        response: object = None,
    ) -> bool:
        """Renew `session` and apply `writes`, unless its record or `keys` have changed since `snapshot`.

        `finished_number` is the number of the request that this transaction finishes with `response`.
        """
        key = SESSIONS.make_key(session.session_id)
        record = msgspec.structs.replace(_require_session(snapshot, session), is_expired=False)
        if finished_number is not None:
            record = msgspec.structs.replace(
                record, request_number=finished_number, response=encode(response)
            )
        return await self._write_if_unchanged(snapshot, [key, *keys], {key: encode(record), **writes})

    async def _write_if_unchanged(
        self, snapshot: Snapshot, keys: list[str], writes: Mapping[str, bytes | None]
    ) -> bool:
        conditions = {key: snapshot.get_revision(key) for key in keys}
        return await self._coordinator.transact(conditions, writes) is not None

    def _make_audit_write(
        self, peer: Connection, action: str, name: str, detail: str
    ) -> dict[str, bytes | None]:
        return make_audit_write(AuditEvent(self._get_time(), peer.identity.user, action, name, detail))


def _includes_commit(commit_id: tuple[str, int], run: Run) -> bool:
    """Return whether `commit_id` is that of `run`, or of a later commit of its client."""
    client_id, commit_number = commit_id
    return client_id == run.client_id and commit_number >= run.commit_number


def _select_excess_runs(snapshot: Snapshot, keep_count: int) -> list[str]:
    """Return the keys of the oldest runs. Pending runs do not displace the last committed one."""
    runs, imports = RUNS.get_records(snapshot), IMPORTS.get_records(snapshot).values()
    committed_keys = [key for key, run in runs.items() if not messages.is_run_pending(run, imports)]
    spared_keys = committed_keys[-1:] if keep_count else []
    excess_keys = list(runs)[: max(len(runs) - keep_count, 0)]
    return list(itertools.takewhile(lambda key: key not in spared_keys, excess_keys))


def _require_session(snapshot: Snapshot, session: SessionToken) -> SessionRecord:
    record = SESSIONS.get_record(snapshot, SESSIONS.make_key(session.session_id))
    if record is None or (record.epoch, record.nonce) != (session.epoch, session.nonce):
        raise SessionExpiredError(f"Session {session.session_id} of GC epoch {session.epoch} has expired")
    return record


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
