"""An in-memory disk for the real storage engine, with crashes that tear and lose unsynced writes."""

import asyncio
import contextlib
import errno
import itertools
import random
from collections.abc import Callable, Sequence

from recell.storage.engine import StorageEngine
from recell.storage.index import UncachedReadError
from recell.storage.node_storage import AsyncStorage

SECTOR_SIZE = 512

_disk_numbers = itertools.count()


class PowerLoss(Exception):
    """Raised by the disk operation that `operations_until_power_loss` selects, and by later ones."""


class SimulatedDisk:
    """Implements both PackFiles and Index. Disk identities derive from `name`, for seeded runs."""

    run_count = size = 0
    # How often a read of the index has to wait for the disk.
    uncached_probability = 0.0

    def __init__(self, name: str | None = None, seed: int = 0) -> None:
        self.name = name or f"disk-{next(_disk_numbers)}"
        self.packs: dict[int, bytearray] = {}
        self.rows: dict[bytes, bytes] = {}
        self.slots: dict[int, bytes] = {}
        self.free_bytes = 1 << 40
        self.operations_until_power_loss: int | None = None
        self._random = random.Random(seed)
        self._identity_numbers = itertools.count()
        self._engine: StorageEngine | None = None

    def open_engine(self, pack_size: int = 64 * 1024, get_time: Callable[[], float] = lambda: 0.0):
        self.operations_until_power_loss = None
        self._engine = StorageEngine(
            self,
            self,
            pack_size=pack_size,
            get_time=get_time,
            create_disk_id=lambda: f"{self.name}-{next(self._identity_numbers)}",
        )
        return self._engine

    def crash(self, rng: random.Random) -> None:
        """Lose power. The open engine's next group is absent, torn or complete. Discard that engine."""
        engine, self._engine, self._random = self._engine, None, rng
        if engine and engine.durable_position < engine.write_position and rng.random() < 0.5:
            self.operations_until_power_loss = 0
            with contextlib.suppress(PowerLoss, OSError):
                engine.begin_commit()()

    def list_packs(self):
        return {pack: len(data) for pack, data in self.packs.items()}

    def write(self, pack, offset, buffers):
        data = bytearray(b"".join(buffers))
        is_full = len(data) > self.free_bytes
        if is_full or (self.operations_until_power_loss == 0 and self._random.random() < 0.7):
            sector = self._random.randrange(0, len(data), SECTOR_SIZE)
            data[sector : sector + SECTOR_SIZE] = bytes(SECTOR_SIZE)
            del data[self._random.choice([len(data), self._random.randrange(len(data))]) :]
        self.packs.setdefault(pack, bytearray())[offset : offset + len(data)] = data
        if is_full:
            raise OSError(errno.ENOSPC, "No space left on device")
        self._count_operation()

    def read(self, pack, extents):
        return [bytes(self.packs.get(pack, b"")[offset : offset + size]) for offset, size in extents]

    def read_cached(self, pack, extents):
        return [b""] * len(extents)

    def truncate(self, pack, size):
        self._count_operation()
        del self.packs[pack][size:]

    def remove(self, pack):
        self._count_operation()
        del self.packs[pack]

    def read_slot(self, index):
        return self.slots.get(index, b"")

    def write_slot(self, index, data):
        if index not in self.slots and len(data) > self.free_bytes:
            raise OSError(errno.ENOSPC, "No space left on device")
        self.slots[index] = data

    def get_free_bytes(self):
        return self.free_bytes

    def get_used_bytes(self):
        return sum(map(len, self.packs.values()))

    def open(self):
        """A dictionary has no files to load."""

    def get(self, keys: Sequence[bytes], *, is_cached_only=False):
        self._check_page_cache(is_cached_only)
        return list(map(self.rows.get, keys))

    def scan(self, start, stop, limit, *, is_cached_only=False):
        self._check_page_cache(is_cached_only)
        return sorted(row for row in self.rows.items() if start <= row[0] < stop)[:limit]

    def add_rows(self, batches, row_count):
        changes = {}
        for keys, values in batches:
            changes.update(zip(keys, values, strict=True))
            yield None

        def commit_changes():
            self._count_operation()
            self.rows = {key: value for key, value in (self.rows | changes).items() if value is not None}

        yield commit_changes

    def plan_merge(self, free_bytes):
        return None

    def shrink(self, free_bytes, pack_bytes):
        yield None

    def verify_remaining_runs(self):
        yield from ()

    def mark_suspect(self):
        """A dictionary has no read errors."""

    def clear(self):
        self.rows = {}

    def _check_page_cache(self, is_cached_only: bool) -> None:
        if is_cached_only and self.uncached_probability and self._random.random() < self.uncached_probability:
            raise UncachedReadError(lambda: None)

    def _count_operation(self) -> None:
        if self.operations_until_power_loss == 0:
            raise PowerLoss
        if self.operations_until_power_loss is not None:
            self.operations_until_power_loss -= 1


class SimulatedStorage(AsyncStorage):
    """AsyncStorage without threads: each disk operation runs between two sleeps of `get_delay()`."""

    def __init__(self, engine: StorageEngine, get_delay: Callable[[], float] = lambda: 0.0) -> None:
        super().__init__(engine)
        self._get_delay = get_delay

    async def run_blocking(self, function):
        await asyncio.sleep(self._get_delay())
        result = function()
        await asyncio.sleep(self._get_delay())
        return result


def simulate_cold_index(monkeypatch) -> None:
    """Make half of all reads of stored rows wait for the disk."""
    monkeypatch.setattr(SimulatedDisk, "uncached_probability", 0.5)
    monkeypatch.setattr("recell.storage.table.MAX_CACHED_ROWS", 0)
    monkeypatch.setattr("recell.storage.index_updates.MAX_UNFLUSHED_PACKS", 0)
