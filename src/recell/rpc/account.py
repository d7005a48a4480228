"""One client connection's share of a server's MemoryBudget."""

import asyncio
import collections
import contextlib
import logging
from collections.abc import AsyncIterator, Callable

from recell.rpc.budget import MAX_UNCOUNTED_BYTES, MemoryBudget, Reservation

# One connection's responses hold at most this much, and only one reservation while others wait.
MAX_RESPONSE_BYTES = 24 << 20
# A larger request counts with this size, so that one slow sender cannot hold the whole budget.
MAX_COUNTED_BYTES = 16 << 20
# A connection that holds bytes for which others wait is reset after this long without any transfer.
STALL_TIMEOUT = 10.0

# A transport does not report when its buffer has been sent.
_SEND_POLL_INTERVAL = 0.002
_MAX_SEND_POLL_INTERVAL = 0.25

_logger = logging.getLogger(__name__)


class MemoryAccount:
    """`on_unblocked()` is called when `is_blocked` becomes false."""

    def __init__(
        self, budget: MemoryBudget, transport: asyncio.Transport, on_unblocked: Callable[[], object]
    ) -> None:
        self.budget = budget
        self._transport = transport
        self._on_unblocked = on_unblocked
        self._loop = asyncio.get_running_loop()
        self._frame: Reservation | None = None
        self._receive_time = 0.0
        self._frame_timer: asyncio.TimerHandle | None = None
        self._response_lock = asyncio.Lock()
        self._response_bytes = 0
        self._response_released = asyncio.Event()
        self._unsent_responses: collections.deque[Reservation] = collections.deque()
        self._send_progress = (0, 0.0)

    @property
    def is_blocked(self) -> bool:
        """Whether the frame that is arriving waits for the budget."""
        return self._frame is not None and not self._frame.is_granted

    def record_arrival(self, frame_size: int) -> None:
        """Call after each read that leaves a frame of `frame_size` bytes incomplete."""
        self._receive_time = self._loop.time()
        if self._frame is None and frame_size > MAX_UNCOUNTED_BYTES:
            self._frame = self.budget.requests.reserve_bytes(
                min(frame_size, MAX_COUNTED_BYTES), self._resume_frame
            )
            self._frame_timer = self._loop.call_later(STALL_TIMEOUT, self._check_frame)

    def take_frame(self) -> Reservation | None:
        """Return the reservation of the frame that has just arrived, which the caller releases."""
        if self._frame_timer is not None:
            self._frame_timer.cancel()
        reservation, self._frame, self._frame_timer = self._frame, None, None
        return reservation

    def release_frame(self, reservation: Reservation | None) -> None:
        if reservation is not None:
            self.budget.requests.release_bytes(reservation)

    @contextlib.asynccontextmanager
    async def reserve_response(self, size: int) -> AsyncIterator[None]:
        """Hold `size` bytes until the response that directly follows the block has been sent."""
        responses, is_granted = self.budget.responses, asyncio.Event()
        reservation = None
        try:
            async with self._response_lock:
                while self._response_bytes and (
                    responses.waiting_count or self._response_bytes + size > MAX_RESPONSE_BYTES
                ):
                    self._response_released.clear()
                    await self._response_released.wait()
                reservation = responses.reserve_bytes(size, is_granted.set)
                self._response_bytes += size
                if not reservation.is_granted:
                    await is_granted.wait()
            yield
        finally:
            if reservation is not None:
                if not self._unsent_responses:
                    self._send_progress = (0, self._loop.time())
                    self._loop.call_soon(self._check_responses)
                self._unsent_responses.append(reservation)

    def _resume_frame(self) -> None:
        self._receive_time = self._loop.time()
        self._on_unblocked()

    def _check_frame(self) -> None:
        self._frame_timer = self._loop.call_later(STALL_TIMEOUT / 4, self._check_frame)
        if not self.is_blocked and self.budget.requests.waiting_count:
            self._reset_if_stalled(self._receive_time)

    def _check_responses(self) -> None:
        unsent, now = self._unsent_responses, self._loop.time()
        buffered_bytes = self._transport.get_write_buffer_size()
        later_bytes = sum(reservation.size for reservation in unsent)
        while unsent and (later_bytes := later_bytes - unsent[0].size) >= buffered_bytes:
            self._response_bytes -= unsent[0].size
            self.budget.responses.release_bytes(unsent.popleft())
            self._response_released.set()
        if not unsent:
            return
        if buffered_bytes != self._send_progress[0]:
            self._send_progress = (buffered_bytes, now)
        idle_duration = now - self._send_progress[1]
        delay = min(_SEND_POLL_INTERVAL + idle_duration / 2, _MAX_SEND_POLL_INTERVAL)
        self._loop.call_later(delay, self._check_responses)
        if self.budget.responses.waiting_count:
            self._reset_if_stalled(self._send_progress[1])

    def _reset_if_stalled(self, transfer_time: float) -> None:
        if self._loop.time() - transfer_time >= STALL_TIMEOUT:
            address = self._transport.get_extra_info("peername")
            _logger.warning(
                "resetting the connection of %s, which stalls a message that others wait for", address
            )
            self._transport.abort()
