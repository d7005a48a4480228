"""Keeps a store node from using a coordinator that is empty, recreated or rolled back.

Such a coordinator lacks notebook refs, so garbage collection would delete the contents of their checkpoints.
"""

import os
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from recell.cluster.catalog_cache import CatalogCache
from recell.cluster.catalog_messages import Pin, PinKind
from recell.cluster.catalog_tables import PINS, RUNS
from recell.cluster.coordinator import Coordinator, Snapshot
from recell.cluster.limits import LIMITS_KEY
from recell.formats.errors import ClusterError, ClusterUnavailableError
from recell.storage.node_storage import AsyncStorage

# A random value, written once, that distinguishes a coordinator from a recreated one.
INSTANCE_KEY = "cluster/instance"
# A decimal number that each `recell cluster restore` raises. Revisions are comparable only under one value.
RESTORE_NUMBER_KEY = f"{INSTANCE_KEY}/restore_number"
# The id of the node that detected a rollback. It stops the other nodes too.
ROLLBACK_KEY = f"{INSTANCE_KEY}/rollback"
REVOCATION_PREFIX = "revoked/"
MARKER_PREFIX = "cluster/markers/"

_EMPTY_NODE_PREFIX = "cluster/empty_nodes/"
_METADATA_NAME = "coordinator"
_PEER_METADATA_NAME = "coordinator_peers"
_MARKED_PREFIXES = (RUNS.prefix, PINS.prefix, REVOCATION_PREFIX, LIMITS_KEY)


class _Position(msgspec.Struct, frozen=True):
    instance: bytes | None
    restore_number: int = 0
    marker_revision: int = 0


class CatalogChange(msgspec.Struct, frozen=True):
    """`records` existed when the transaction at `revision` wrote `marker_key`."""

    marker_key: str
    restore_number: int
    revision: int
    records: dict[str, bytes]

    @property
    def needs_copy(self) -> bool:
        """False for a deletion, whose loss loses no data, and which must succeed on a full disk."""
        return any(
            key.startswith(_MARKED_PREFIXES) and not is_export_pin(key, value)
            for key, value in self.records.items()
        )


def is_export_pin(key: str, value: bytes) -> bool:
    """No backup has such a pin, because an export starts again after a restore."""
    return key.startswith(PINS.prefix) and msgspec.msgpack.decode(value, type=Pin).kind is PinKind.EXPORT


def get_restore_number(value: bytes | None) -> int:
    return int(value or 0)


class GuardedCoordinator(Coordinator):
    """Compares every read with what the node's disk records about the coordinator.

    Each change of runs, pins, revocations or limits also writes a marker key that only this node writes, so
    its revision reveals a lost change however far the other nodes have advanced the coordinator since.
    The markers of the changes passed to `expect_change` are checked too.
    After a mismatch, the coordinator is unavailable and `verify_coordinator` raises ClusterError.
    """

    def __init__(
        self,
        coordinator: Coordinator,
        storage: AsyncStorage,
        node_id: str,
        backup_path: Path,
        backup_records: Mapping[str, bytes],
    ) -> None:
        self._coordinator = CatalogCache(coordinator, INSTANCE_KEY)
        self._storage = storage
        self._node_id = node_id
        self._backup_path = backup_path
        self._marker_key = f"{MARKER_PREFIX}{node_id}/"
        saved = storage.engine.get_metadata(_METADATA_NAME)
        self._position = (
            msgspec.msgpack.decode(saved, type=_Position)
            if saved
            else _Position(backup_records.get(INSTANCE_KEY))
        )
        saved = storage.engine.get_metadata(_PEER_METADATA_NAME)
        self._peer_positions = msgspec.msgpack.decode(saved, type=dict[str, _Position]) if saved else {}
        self._failure = ""
        self.replicate_change: Callable[[CatalogChange], Awaitable[None]] | None = None
        """Makes a change durable on store nodes. Until it is set, the node only merges its own files."""
        self.has_new_changes = False
        """Whether this node has made a marked change since its last periodic backup."""

    @property
    def knows_instance(self) -> bool:
        return self._position.instance is not None

    @property
    def restore_number(self) -> int:
        return self._position.restore_number

    def expect_change(self, change: CatalogChange) -> None:
        """From now on, refuse a coordinator that lacks `change`."""
        position = _Position(None, change.restore_number, change.revision)
        previous = self._peer_positions.get(change.marker_key, _Position(None))
        if change.marker_key != self._marker_key and _is_before(previous, position):
            self._peer_positions = {**self._peer_positions, change.marker_key: position}
            encoded = msgspec.msgpack.encode(self._peer_positions)
            self._storage.engine.set_metadata(_PEER_METADATA_NAME, encoded)
        self.has_new_changes = True

    async def confirm_records(self, snapshot: Snapshot) -> None:
        """Replicate the records of `snapshot`, whose writer may have failed before it did so."""
        position = self._position
        marked = await self._coordinator.transact({}, {self._marker_key: b""})
        assert marked is not None
        records = {key: record.value for key, record in snapshot.records.items()}
        await self._record_change(position, marked.revision, records)

    def close(self) -> None:
        """The caller closes the wrapped coordinator."""

    async def create_instance(self, store_ids: Collection[str]) -> list[str]:
        """Declare that this node has never run, and initialize an empty coordinator if all `store_ids` have.

        Returns the nodes that have not declared it yet, or none once the coordinator has an instance.
        """
        snapshot = await self._coordinator.transact(
            {INSTANCE_KEY: 0}, {_EMPTY_NODE_PREFIX + self._node_id: b""}, [_EMPTY_NODE_PREFIX]
        )
        if snapshot is None:
            return []
        missing_ids = sorted(set(store_ids) - snapshot.select_prefix(_EMPTY_NODE_PREFIX).keys())
        if not missing_ids:
            await self._coordinator.transact({INSTANCE_KEY: 0}, {INSTANCE_KEY: os.urandom(16)})
        return missing_ids

    async def verify_coordinator(self) -> None:
        try:
            await self.read()
        except ClusterUnavailableError:
            if self._failure:
                raise ClusterError(self._failure) from None
            raise

    async def _execute_transaction(
        self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None], read_prefixes: Sequence[str]
    ) -> Snapshot | None:
        if self._failure:
            raise ClusterUnavailableError(self._failure)
        position = self._position  # A concurrent transaction may advance it past this one's snapshot.
        peer_positions = self._peer_positions
        is_marked = any(key.startswith(_MARKED_PREFIXES) for key in writes)
        if is_marked:
            writes = {**writes, self._marker_key: b""}
        guard_prefixes = (
            [] if writes else [INSTANCE_KEY, MARKER_PREFIX if peer_positions else self._marker_key]
        )
        snapshot = await self._coordinator.transact(conditions, writes, [*read_prefixes, *guard_prefixes])
        if snapshot is None:
            return None
        self.has_new_changes |= is_marked
        if is_marked:
            written = {key: value for key, value in writes.items() if value is not None}
            await self._record_change(position, snapshot.revision, written)
        if writes:
            return snapshot
        await self._check_snapshot(snapshot, position, peer_positions)
        prefixes = tuple(read_prefixes)
        records = {key: record for key, record in snapshot.records.items() if key.startswith(prefixes)}
        return Snapshot(snapshot.revision, records)

    async def _record_change(self, position: _Position, revision: int, records: dict[str, bytes]) -> None:
        self._advance_position(replace(position, marker_revision=revision))
        if self.replicate_change:
            change = CatalogChange(self._marker_key, position.restore_number, revision, records)
            await self.replicate_change(change)

    async def _check_snapshot(
        self, snapshot: Snapshot, expected: _Position, peer_positions: Mapping[str, _Position]
    ) -> None:
        actual = _Position(
            snapshot.get_value(INSTANCE_KEY),
            get_restore_number(snapshot.get_value(RESTORE_NUMBER_KEY)),
            snapshot.get_revision(self._marker_key),
        )
        if actual.instance is None:
            cause = "has lost its records; mount its disk, or"
        elif expected.instance not in (None, actual.instance):
            cause = "has lost its records and was created again; put its data back, or move it away and"
        elif detector_id := snapshot.get_value(ROLLBACK_KEY):
            cause = f"has lost changes that {detector_id.decode()} confirmed; to continue without them,"
        elif _is_before(actual, expected) or any(
            _is_before(replace(actual, marker_revision=snapshot.get_revision(key)), position)
            for key, position in peer_positions.items()
        ):
            await self._coordinator.transact(
                {RESTORE_NUMBER_KEY: snapshot.get_revision(RESTORE_NUMBER_KEY)},
                {ROLLBACK_KEY: self._node_id.encode()},
            )
            cause = f"has lost changes that {self._node_id} confirmed; to continue without them,"
        else:
            self._advance_position(actual)
            return
        path = self._backup_path if self._backup_path.exists() else "BACKUP_FILE"
        self._failure = f"the coordinator {cause} run `recell cluster restore {path}`"
        raise ClusterUnavailableError(self._failure)

    def _advance_position(self, position: _Position) -> None:
        if not self.knows_instance or _is_before(self._position, position):
            self._position = position
            self._storage.engine.set_metadata(_METADATA_NAME, msgspec.msgpack.encode(position))


def _is_before(first: _Position, second: _Position) -> bool:
    return (first.restore_number, first.marker_revision) < (second.restore_number, second.marker_revision)
