"""Backups of the records that cannot be recomputed: notebook refs, imports, revocations and audit events.

Store nodes rebuild the placement map from their own disks, and clients renew their sessions and pins.
"""

import asyncio
import contextlib
import hashlib
import logging
import os
import random
import time
from pathlib import Path

import msgspec

from recell.cluster.catalog_tables import AUDIT_EVENTS, IMPORTS, NOTEBOOKS, RUNS
from recell.cluster.coordinator import Coordinator
from recell.cluster.private_files import write_private_file
from recell.formats.errors import ClusterError, ClusterUnavailableError, FormatVersionError, InvalidInputError

BACKUP_VERSION = 1
BACKUP_FILE_NAME = "coordinator-backup.json"
BACKUP_INTERVAL = 600.0
_CHECK_INTERVAL = 2.0
# A random value, written once, that distinguishes a coordinator from a recreated one.
_INSTANCE_KEY = "cluster/instance"
REVOCATION_PREFIX = "revoked/"
_PREFIXES = [REVOCATION_PREFIX, *(table.prefix for table in (AUDIT_EVENTS, IMPORTS, NOTEBOOKS, RUNS))]

_logger = logging.getLogger(__name__)


class Backup(msgspec.Struct):
    version: int
    cluster_id: str
    records: dict[str, bytes]
    """In the order in which they were written, which is the order of a notebook's history."""
    checksum: str


async def save_backup(coordinator: Coordinator, cluster_id: str, path: Path) -> int:
    """Write one snapshot to `path` and return its number of notebooks. Refuses an empty coordinator."""
    snapshot = await coordinator.read(_INSTANCE_KEY, *_PREFIXES)
    if _INSTANCE_KEY not in snapshot.records:
        raise ClusterError("the coordinator is empty, so there is nothing to back up")
    # A ref follows the run of the same transaction, so that an interrupted restore can be repeated.
    keys = sorted(
        snapshot.records, key=lambda key: (snapshot.get_revision(key), key.startswith(NOTEBOOKS.prefix))
    )
    records = {key: snapshot.records[key].value for key in keys}
    backup = Backup(BACKUP_VERSION, cluster_id, records, _compute_checksum(records))
    await asyncio.to_thread(write_private_file, path, msgspec.json.encode(backup).decode())
    return len(snapshot.select_prefix(NOTEBOOKS.prefix))


def load_backup(path: Path, cluster_id: str) -> dict[str, bytes]:
    """Return the verified records of a backup of the cluster `cluster_id`."""
    try:
        backup = msgspec.json.decode(path.read_bytes(), type=Backup)
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read backup {path}: {error}") from None
    if backup.version != BACKUP_VERSION:
        raise FormatVersionError(
            f"backup {path} has version {backup.version}; this release reads {BACKUP_VERSION}"
        )
    if backup.cluster_id != cluster_id:
        raise InvalidInputError(f"{path} is a backup of cluster {backup.cluster_id}, not of {cluster_id}")
    if backup.checksum != _compute_checksum(backup.records):
        raise InvalidInputError(f"backup {path} is corrupt: its checksum does not match")
    return backup.records


async def restore_records(coordinator: Coordinator, records: dict[str, bytes]) -> int:
    """Add the `records` that are missing. Returns the number of notebooks added."""
    snapshot = await coordinator.read(*_PREFIXES)
    current_histories = tuple(
        RUNS.make_key(ref.head.name) for ref in NOTEBOOKS.get_records(snapshot).values()
    )
    notebook_count = 0
    for key, value in records.items():
        is_missing = (
            key != _INSTANCE_KEY and key not in snapshot.records and not key.startswith(current_histories)
        )
        if is_missing and await coordinator.transact({key: 0}, {key: value}):
            notebook_count += key.startswith(NOTEBOOKS.prefix)
    await coordinator.transact({}, {_INSTANCE_KEY: records[_INSTANCE_KEY]})
    return notebook_count


class BackupService:
    """Keeps a recent backup on each store node, and stops the node if the coordinator has lost its records.

    With no notebook refs, garbage collection would delete the contents of every checkpoint.
    """

    def __init__(self, coordinator: Coordinator, cluster_id: str, data_directory: str) -> None:
        self._coordinator = coordinator
        self._cluster_id = cluster_id
        self._path = Path(data_directory) / BACKUP_FILE_NAME
        self._instance: bytes | None = None
        with contextlib.suppress(InvalidInputError):  # A missing or corrupt backup is replaced.
            self._instance = load_backup(self._path, cluster_id)[_INSTANCE_KEY]

    async def verify_coordinator(self) -> None:
        if self._instance is None:
            await self._coordinator.transact({_INSTANCE_KEY: 0}, {_INSTANCE_KEY: os.urandom(16)})
        instance = (await self._coordinator.read(_INSTANCE_KEY)).get_value(_INSTANCE_KEY)
        if self._instance is None:
            self._instance = instance
            await self._save_backup()
        elif instance != self._instance:
            raise ClusterError(
                f"the coordinator has lost its records; run `recell cluster restore {self._path}`"
            )

    async def run(self) -> None:
        backup_time = time.monotonic() - random.uniform(0, BACKUP_INTERVAL)  # Spreads the nodes' reads.
        while True:
            await asyncio.sleep(_CHECK_INTERVAL)
            with contextlib.suppress(ClusterUnavailableError):
                await self.verify_coordinator()
            if time.monotonic() - backup_time > BACKUP_INTERVAL:
                backup_time = time.monotonic()
                await self._save_backup()

    async def drain(self) -> None:
        await self._save_backup()

    async def _save_backup(self) -> None:
        try:
            await self.verify_coordinator()
            await save_backup(self._coordinator, self._cluster_id, self._path)
        except (ClusterError, OSError) as error:
            _logger.warning("cannot write %s: %s", self._path, error)


def _compute_checksum(records: dict[str, bytes]) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(records)).hexdigest()
