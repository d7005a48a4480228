"""The linearizable key-value store that holds the placement map, notebook refs, pins and sessions."""

from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence

import msgspec

from recell.formats.errors import LimitExceededError

MAX_OPERATIONS = 128
"""Limit on a transaction's conditions, and on its writes plus prefixes. This is etcd's default."""
MAX_TRANSACTION_BYTES = 1 << 20


class Record(msgspec.Struct, frozen=True):
    value: bytes
    revision: int
    """Revision of the transaction that last wrote the key. Always positive."""


class Snapshot(msgspec.Struct, frozen=True):
    """Records as of one revision, in key order."""

    revision: int
    records: dict[str, Record]

    def get_value(self, key: str) -> bytes | None:
        record = self.records.get(key)
        return None if record is None else record.value

    def get_revision(self, key: str) -> int:
        """Return the condition under which `key` is unchanged: its revision, or 0 if it is absent."""
        record = self.records.get(key)
        return 0 if record is None else record.revision

    def select_prefix(self, prefix: str) -> dict[str, Record]:
        """Return the records under `prefix`, by the rest of their keys."""
        return {key[len(prefix) :]: record for key, record in self.records.items() if key.startswith(prefix)}


class Space(msgspec.Struct, frozen=True):
    """Writes fail once `file_bytes`, which include free pages, reach `quota_bytes`."""

    used_bytes: int
    file_bytes: int
    quota_bytes: int


class Coordinator(ABC):
    """Snapshot reads and conditional transactions. There are no leases or watches: poll a small key.

    Both operations raise `ClusterUnavailableError` within a few seconds if there is no quorum. A transaction
    that raises it may have been applied, or may still be applied later. Writes are never applied twice.
    """

    async def read(self, *prefixes: str) -> Snapshot:
        """Return the current records whose keys start with any of `prefixes`. A whole key is a prefix too."""
        snapshot = await self.transact({}, {}, prefixes)
        assert snapshot is not None
        return snapshot

    async def transact(
        self,
        conditions: Mapping[str, int],
        writes: Mapping[str, bytes | None],
        read_prefixes: Sequence[str] = (),
    ) -> Snapshot | None:
        """Apply `writes` atomically (None deletes) if each key in `conditions` has that revision (0: absent).

        Returns None, with nothing written, if a condition fails. Otherwise returns the records under
        `read_prefixes` as of this transaction, whose revision is that of the written keys.
        """
        if max(len(conditions), len(writes) + len(read_prefixes)) > MAX_OPERATIONS:
            raise LimitExceededError(f"coordinator transaction exceeds {MAX_OPERATIONS} operations")
        if sum(len(key) + len(value or b"") for key, value in writes.items()) > MAX_TRANSACTION_BYTES:
            raise LimitExceededError(f"coordinator transaction exceeds {MAX_TRANSACTION_BYTES} bytes")
        return await self._execute_transaction(dict(conditions), dict(writes), tuple(read_prefixes))

    async def measure_space(self) -> Space | None:
        """Return None if the coordinator has no quota."""
        return None

    async def reclaim_space(self, max_file_fraction: float) -> None:
        """Drop old revisions, and rewrite the files that exceed that fraction of the quota, if possible."""
        return None

    @abstractmethod
    async def _execute_transaction(
        self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None], read_prefixes: Sequence[str]
    ) -> Snapshot | None: ...

    @abstractmethod
    def close(self) -> None: ...
