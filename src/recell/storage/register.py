"""One small durable value that is overwritten in place. In the log, each version would take a block."""

import asyncio
import contextlib
import functools
import struct
from collections.abc import Awaitable, Callable
from zlib import crc32

from recell.formats.errors import StorageFullError
from recell.storage.durability import is_disk_full, is_resource_exhausted
from recell.storage.files import PackFiles

# Writes alternate between the slots, so that a torn one leaves the previous value.
SLOT_COUNT = 2
RETRY_DELAY = 0.5

# A slot has the CRC of what follows, a sequence number, the value's size, and the value.
_CRC = struct.Struct("<I")
_HEADER = struct.Struct("<QI")


class DurableRegister:
    """Concurrent writes share one fsync, while `run` is running."""

    def __init__(
        self, files: PackFiles, run_blocking: Callable[[Callable[[], None]], Awaitable[None]]
    ) -> None:
        slots = [_decode_slot(files.read_slot(index)) for index in range(SLOT_COUNT)]
        self._sequence, self.durable_value = max(slots)
        self._next_value = self.durable_value
        self._files = files
        self._run_blocking = run_blocking
        self._waiters: list[asyncio.Future[None]] = []
        self._write_requested = asyncio.Event()

    async def write(self, value: bytes) -> None:
        """Return once `value` or that of a later call is durable. Raises StorageFullError."""
        if not value == self._next_value == self.durable_value:
            self._next_value = value
            self._waiters.append(waiter := asyncio.get_running_loop().create_future())
            self._write_requested.set()
            await waiter

    async def run(self) -> None:
        """Run until cancelled. Raises OSError if the disk fails."""
        while True:
            await self._write_requested.wait()
            self._write_requested.clear()
            waiters, self._waiters = self._waiters, []
            failure = None
            try:
                await self._write_slot(self._next_value)
            except OSError as error:
                if not is_resource_exhausted(error):
                    raise
                if not is_disk_full(error):
                    self._waiters += waiters
                    self._write_requested.set()
                    await asyncio.sleep(RETRY_DELAY)
                    continue
                failure = StorageFullError(f"A store node's disk is full: {error}")
            for waiter in [waiter for waiter in waiters if not waiter.done()]:
                if failure is None:
                    waiter.set_result(None)
                else:
                    waiter.set_exception(failure)

    async def _write_slot(self, value: bytes) -> None:
        if value != self.durable_value:
            sequence = self._sequence + 1
            body = _HEADER.pack(sequence, len(value)) + value
            data = _CRC.pack(crc32(body)) + body
            await self._run_blocking(functools.partial(self._files.write_slot, sequence % SLOT_COUNT, data))
            self._sequence, self.durable_value = sequence, value


def _decode_slot(data: bytes) -> tuple[int, bytes]:
    """Return the sequence number and the value. An absent or torn slot gives 0 and an empty value."""
    with contextlib.suppress(struct.error):
        sequence, size = _HEADER.unpack_from(data, _CRC.size)
        body = data[_CRC.size :][: _HEADER.size + size]
        if _CRC.unpack_from(data) == (crc32(body),):
            return sequence, body[_HEADER.size :]
    return 0, b""
