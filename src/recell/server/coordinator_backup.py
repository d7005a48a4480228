"""Backups of the records that cannot be recomputed: notebook refs, imports, revocations and audit events.

A backup also has the placement map, which store nodes replace with any newer one on their disks, and
the pins of idle kernels. Clients renew their sessions, and exports start again.
A store node keeps each later change in a file of the same format until its next backup.
"""

import asyncio
import contextlib
import hashlib
import logging
import random
import time
from pathlib import Path

import msgspec

from recell.cluster.catalog_messages import NotebookRef
from recell.cluster.catalog_tables import NOTEBOOKS
from recell.cluster.config import ClusterConfig
from recell.cluster.coordinator import Coordinator, Snapshot
from recell.cluster.gc.guard import GC_STATE_KEY, GcState, decode_gc_state
from recell.cluster.placement import create_placement, decode_placement, encode_placement
from recell.cluster.private_files import write_private_file
from recell.cluster.replication.tracker import PLACEMENT_KEY
from recell.formats.errors import (
    ClusterError,
    ClusterUnavailableError,
    FormatVersionError,
    InvalidInputError,
    StorageFullError,
)
from recell.rpc.handlers import HandlerTable
from recell.server.administration import SAVE_BACKUP
from recell.server.catalog_merge import CATALOG_PREFIXES, merge_records, repeat_prunes
from recell.server.coordinator_guard import (
    INSTANCE_KEY,
    MARKER_PREFIX,
    RESTORE_NUMBER_KEY,
    REVOCATION_PREFIX,
    ROLLBACK_KEY,
    CatalogChange,
    GuardedCoordinator,
    get_restore_number,
    is_export_pin,
)
from recell.storage.durability import create_directory, is_disk_full, list_files

BACKUP_VERSION = 1
BACKUP_FILE_NAME = "coordinator-backup.json"
SUPERSEDED_BACKUP_FILE_NAME = "coordinator-backup.before-restore.json"
CHANGE_DIRECTORY_NAME = "coordinator-changes"
BACKUP_INTERVAL = 600.0
_CHECK_INTERVAL = 2.0
# Backups that follow a node's own commits take at most this fraction of its time.
_MAX_BACKUP_TIME_FRACTION = 0.01
# The key of a backup's _VersionVector. The coordinator has no such record.
_VECTOR_KEY = "backup/version_vector"
# In a backup of an unfinished recovery, the key of the _VersionVector up to which it has every change.
_COMPLETE_VECTOR_KEY = "backup/complete_vector"
# Advances the version vector when a restore adds records to an intact coordinator. No node has an empty id.
_RESTORE_MARKER_KEY = f"{MARKER_PREFIX}/"
# The coordinator's _Recovery record.
_RECOVERY_KEY = "cluster/recovery"

_logger = logging.getLogger(__name__)


class Backup(msgspec.Struct):
    version: int
    cluster_id: str
    records: dict[str, bytes]
    """In the order in which they were written, which is the order of a notebook's history."""
    checksum: str


class _VersionVector(msgspec.Struct, frozen=True):
    """The last change of each store node that a backup includes, as the revision of the node's marker."""

    restore_number: int = 0
    revisions: dict[str, int] = {}

    def includes_vector(self, other: "_VersionVector") -> bool:
        if self.restore_number != other.restore_number:
            return self.restore_number > other.restore_number
        return all(revision <= self.revisions.get(key, 0) for key, revision in other.revisions.items())


class _Recovery(msgspec.Struct, frozen=True):
    """The last restore into a coordinator that had lost records, and the complete vector of its backup."""

    restore_number: int
    vector: _VersionVector


async def save_backup(coordinator: Coordinator, cluster_id: str, path: Path) -> int:
    """Write one snapshot to `path` and return its number of notebooks. Refuses an empty coordinator."""
    snapshot = await coordinator.read(
        INSTANCE_KEY, PLACEMENT_KEY, _RECOVERY_KEY, MARKER_PREFIX, *CATALOG_PREFIXES
    )
    if INSTANCE_KEY not in snapshot.records:
        raise ClusterError("the coordinator is empty, so there is nothing to back up")
    # A ref follows the run of the same transaction, so that an interrupted restore can be repeated.
    keys = sorted(
        snapshot.records, key=lambda key: (snapshot.get_revision(key), key.startswith(NOTEBOOKS.prefix))
    )
    records = {key: snapshot.records[key].value for key in keys if not key.startswith(MARKER_PREFIX)}
    recovery, placement = records.pop(_RECOVERY_KEY, None), records.get(PLACEMENT_KEY)
    if recovery and placement and decode_placement(placement).is_restored:
        vector = msgspec.msgpack.decode(recovery, type=_Recovery).vector
        records[_COMPLETE_VECTOR_KEY] = msgspec.msgpack.encode(vector)
    await _write_backup(path, cluster_id, records, _compute_vector(snapshot))
    return len(snapshot.select_prefix(NOTEBOOKS.prefix))


async def _write_backup(
    path: Path, cluster_id: str, records: dict[str, bytes], vector: _VersionVector
) -> None:
    records = {key: value for key, value in records.items() if not is_export_pin(key, value)}
    records[_VECTOR_KEY] = msgspec.msgpack.encode(vector)
    backup = Backup(BACKUP_VERSION, cluster_id, records, _compute_checksum(records))
    await asyncio.to_thread(write_private_file, path, msgspec.json.encode(backup).decode())


def _compute_vector(snapshot: Snapshot) -> _VersionVector:
    revisions = {key: snapshot.get_revision(key) for key in snapshot.records if key.startswith(MARKER_PREFIX)}
    return _VersionVector(get_restore_number(snapshot.get_value(RESTORE_NUMBER_KEY)), revisions)


def _get_complete_vector(records: dict[str, bytes]) -> _VersionVector:
    """Return the vector up to which `records` have every change. A file before 0.3.0 includes no vector."""
    encoded = records.get(_COMPLETE_VECTOR_KEY) or records.get(_VECTOR_KEY)
    return msgspec.msgpack.decode(encoded, type=_VersionVector) if encoded else _VersionVector(-1)


def _get_vector(records: dict[str, bytes]) -> _VersionVector:
    encoded = records.get(_VECTOR_KEY)
    return msgspec.msgpack.decode(encoded, type=_VersionVector) if encoded else _VersionVector()


def load_backup(path: Path, cluster_id: str) -> dict[str, bytes]:
    """Return the verified records of a backup of the cluster `cluster_id`."""
    try:
        backup = _read_backup(path)
    except OSError as error:
        raise InvalidInputError(f"cannot read backup {path}: {error}") from None
    if backup.cluster_id != cluster_id:
        raise InvalidInputError(f"{path} is a backup of cluster {backup.cluster_id}, not of {cluster_id}")
    return backup.records


async def load_node_backup(coordinator: Coordinator, path: Path, cluster_id: str) -> dict[str, bytes]:
    """Return the records of a starting node's backup, or raise InvalidInputError for a foreign one."""
    backup = _read_node_backup(path, cluster_id)
    if backup.cluster_id != cluster_id:
        # The checksum does not cover the cluster id, but it covers the coordinator's instance.
        instance = (await coordinator.read(INSTANCE_KEY)).get_value(INSTANCE_KEY)
        if instance is None or backup.records.get(INSTANCE_KEY) != instance:
            raise InvalidInputError(
                f"{path.parent} belongs to another cluster ({path} is a backup of cluster "
                f"{backup.cluster_id}, not of {cluster_id}); correct data_dir"
            )
    return backup.records


def _read_node_backup(path: Path, cluster_id: str) -> Backup:
    """A missing or corrupt file has no records. An unreadable one may have the only copy of a commit."""
    try:
        return _read_backup(path)
    except FileNotFoundError:
        pass
    except OSError as error:
        raise ClusterError(f"cannot read {path}: {error.strerror}; to give it up, move it away") from None
    except InvalidInputError as error:
        _logger.warning("ignoring a file: %s", error)
    return Backup(BACKUP_VERSION, cluster_id, {}, "")


def _read_backup(path: Path) -> Backup:
    try:
        backup = msgspec.json.decode(path.read_bytes(), type=Backup)
    except (UnicodeError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read backup {path}: {error}") from None
    if backup.version != BACKUP_VERSION:
        raise FormatVersionError(
            f"backup {path} has version {backup.version}; this release reads {BACKUP_VERSION}"
        )
    if backup.checksum != _compute_checksum(backup.records):
        raise InvalidInputError(f"backup {path} is corrupt: its checksum does not match")
    return backup


async def restore_records(coordinator: Coordinator, config: ClusterConfig, records: dict[str, bytes]) -> int:
    """Add the missing `records`, and have store nodes accept the result. Returns the notebooks added."""
    snapshot = await coordinator.read(INSTANCE_KEY, PLACEMENT_KEY, GC_STATE_KEY, MARKER_PREFIX)
    instance = snapshot.get_value(INSTANCE_KEY)
    if instance not in (None, records[INSTANCE_KEY]):
        raise InvalidInputError(
            "the backup is of another coordinator than the present one; to replace that, stop the cluster "
            "and move the coordinator's data away"
        )
    has_lost_records = (
        instance is None
        or ROLLBACK_KEY in snapshot.records
        or not _compute_vector(snapshot).includes_vector(_get_vector(records))
    )
    notebook_count = await merge_records(coordinator, records, extends_histories=has_lost_records)
    if not has_lost_records:
        # A higher restore number would keep store nodes from detecting a rollback to after the backup.
        await coordinator.transact({}, {_RESTORE_MARKER_KEY: b""})
        return notebook_count
    await repeat_prunes(coordinator)
    previous_number = max(
        map(get_restore_number, (snapshot.get_value(RESTORE_NUMBER_KEY), records.get(RESTORE_NUMBER_KEY)))
    )
    # The clock orders two restores of one backup into empty coordinators.
    restore_number = max(previous_number + 1, time.time_ns())
    copies = [snapshot.get_value(PLACEMENT_KEY), records.get(PLACEMENT_KEY)]
    state = decode_gc_state(snapshot.get_value(GC_STATE_KEY))
    writes = {
        INSTANCE_KEY: records[INSTANCE_KEY],
        RESTORE_NUMBER_KEY: b"%d" % restore_number,
        ROLLBACK_KEY: None,
        _RECOVERY_KEY: msgspec.msgpack.encode(_Recovery(restore_number, _get_complete_vector(records))),
        PLACEMENT_KEY: _encode_restored_placement(config, copies),
        # Workers that kept running know the lost GC epoch. Epochs count cycles, so the clock exceeds it.
        GC_STATE_KEY: msgspec.msgpack.encode(GcState(max(state.epoch, int(time.time())), state.horizon)),
    }
    if not await coordinator.transact({INSTANCE_KEY: snapshot.get_revision(INSTANCE_KEY)}, writes):
        raise ClusterError("the coordinator was initialized during the restore; repeat the command")
    return notebook_count


def _encode_restored_placement(config: ClusterConfig, copies: list[bytes | None]) -> bytes:
    newest = max(
        (decode_placement(copy) for copy in copies if copy),
        key=lambda placement: placement.version,
        default=create_placement(config.partition_count, config.replicas),
    )
    is_node_awaited = {node.id: True for node in config.store_nodes}
    return encode_placement(
        msgspec.structs.replace(newest, is_restored=True, is_node_awaited=is_node_awaited)
    )


class BackupService:
    """Keeps a recent backup on each store node, and stops the node if the coordinator has lost records."""

    def __init__(self, coordinator: GuardedCoordinator, cluster_id: str, node_id: str, path: Path) -> None:
        self._coordinator = coordinator
        self._node_id = node_id
        self._cluster_id = cluster_id
        self._path = path
        self._change_directory = path.with_name(CHANGE_DIRECTORY_NAME)
        self._restore_number = 0
        self._lock = asyncio.Lock()

    def register(self, server: HandlerTable) -> None:
        server.register(SAVE_BACKUP, lambda request, peer: self._replace_backup(), ["admin"])

    async def save_change(self, change: CatalogChange) -> None:
        """Keep `change` until a backup includes it. The guarded coordinator must already expect it."""
        path = self._change_directory / f"{change.restore_number:020}-{change.revision:020}.json"
        records = {key: value for key, value in change.records.items() if key.startswith(CATALOG_PREFIXES)}
        vector = _VersionVector(change.restore_number, {change.marker_key: change.revision})
        try:
            await asyncio.to_thread(create_directory, self._change_directory)
            await _write_backup(path, self._cluster_id, records, vector)
        except OSError as error:
            _logger.warning("cannot write %s: %s", path, error)
            if is_disk_full(error) and await asyncio.to_thread(self._has_saved_head, records):
                return
            error_type = StorageFullError if is_disk_full(error) else ClusterUnavailableError
            raise error_type(f"{self._node_id} cannot write {path}: {error.strerror}") from error

    async def reconcile_backup(self, records: dict[str, bytes]) -> None:
        """Preserve what the `records` of this node's backup have in addition to a restored older backup."""
        snapshot = await self._coordinator.read(RESTORE_NUMBER_KEY, REVOCATION_PREFIX, _RESTORE_MARKER_KEY)
        for key, value in records.items():
            if key.startswith(REVOCATION_PREFIX) and key not in snapshot.records:
                await self._coordinator.transact({}, {key: value})
        await self._restore_later_changes(records)
        if records and records.get(RESTORE_NUMBER_KEY) == snapshot.get_value(RESTORE_NUMBER_KEY):
            # A restore may have brought back a notebook that `records` list as deleted.
            if not _get_vector(records).includes_vector(_compute_vector(snapshot)):
                await self.update_backup()
            return
        if records:
            superseded_path = self._path.with_name(SUPERSEDED_BACKUP_FILE_NAME)
            if superseded_path.exists():  # It may be the only record of what preceded an earlier restore.
                superseded_path.replace(
                    superseded_path.with_suffix(f".{superseded_path.stat().st_mtime_ns}.json")
                )
            self._path.replace(superseded_path)
        await self.update_backup()

    async def run(self) -> None:
        backup_time = time.monotonic() - random.uniform(0, BACKUP_INTERVAL)  # Spreads the nodes' reads.
        min_interval = 0.0
        while True:
            await asyncio.sleep(_CHECK_INTERVAL)
            with contextlib.suppress(ClusterUnavailableError):
                await self._coordinator.verify_coordinator()
            self._coordinator.has_new_changes |= self._restore_number != self._coordinator.restore_number
            elapsed_time, has_new_changes = time.monotonic() - backup_time, self._coordinator.has_new_changes
            if elapsed_time > BACKUP_INTERVAL or (has_new_changes and elapsed_time > min_interval):
                self._coordinator.has_new_changes = False
                backup_time = time.monotonic()
                await self.update_backup()
                min_interval = (time.monotonic() - backup_time) / _MAX_BACKUP_TIME_FRACTION

    async def drain(self) -> None:
        await self.update_backup()

    async def update_backup(self) -> None:
        with contextlib.suppress(ClusterError):
            await self._replace_backup()

    async def _replace_backup(self) -> None:
        try:
            async with self._lock:
                change_paths = list_files(self._change_directory, ".json")
                await self._coordinator.verify_coordinator()
                if self._restore_number != self._coordinator.restore_number:
                    await self._restore_later_changes(self._read_records(self._path))
                await save_backup(self._coordinator, self._cluster_id, self._path)
                for path in change_paths:
                    path.unlink()
        except (ClusterError, OSError) as error:
            _logger.warning("cannot write %s: %s", self._path, error)
            raise ClusterError(f"{self._node_id} cannot write {self._path}: {error}") from error

    def _has_saved_head(self, records: dict[str, bytes]) -> bool:
        """Return whether `records` only commit the checkpoint that this node's files have as that head."""
        ref_keys = [key for key in records if key.startswith(NOTEBOOKS.prefix)]
        if len(ref_keys) != 1:
            return False
        saved = None
        for path in [self._path, *list_files(self._change_directory, ".json")]:
            saved = self._read_records(path).get(ref_keys[0], saved)
        if saved is None:
            return False
        old, new = (
            msgspec.msgpack.decode(item, type=NotebookRef).head for item in (saved, records[ref_keys[0]])
        )
        return (old.checkpoint, old.namespace) == (new.checkpoint, new.namespace)

    def _read_records(self, path: Path) -> dict[str, bytes]:
        return _read_node_backup(path, self._cluster_id).records

    async def _restore_later_changes(self, backup_records: dict[str, bytes]) -> None:
        """After a recovery, add this node's backup and changes, unless the restored file included them.

        A node that the recovery ended without adds nothing, as users may have deleted its runs since.
        """
        snapshot = await self._coordinator.read(RESTORE_NUMBER_KEY, _RECOVERY_KEY, PLACEMENT_KEY)
        encoded = snapshot.get_value(_RECOVERY_KEY)
        if encoded and not _is_node_removed(snapshot.get_value(PLACEMENT_KEY), self._node_id):
            recovery = msgspec.msgpack.decode(encoded, type=_Recovery)
            paths, has_merged = list_files(self._change_directory, ".json"), False
            for records in [backup_records, *map(self._read_records, paths)]:
                vector = _get_vector(records)
                precedes_recovery = vector.restore_number < recovery.restore_number
                if precedes_recovery and not recovery.vector.includes_vector(vector):
                    await merge_records(self._coordinator, records, extends_histories=True)
                    has_merged = True
            if has_merged:
                await repeat_prunes(self._coordinator)
        self._restore_number = get_restore_number(snapshot.get_value(RESTORE_NUMBER_KEY))


def _is_node_removed(encoded_placement: bytes | None, node_id: str) -> bool:
    if not encoded_placement:
        return False
    placement = decode_placement(encoded_placement)
    return not placement.is_restored and node_id not in placement.members


def _compute_checksum(records: dict[str, bytes]) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(records)).hexdigest()
