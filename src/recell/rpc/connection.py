"""One authenticated connection, over which both sides can call and notify each other."""

import asyncio
import contextlib
import logging
import threading
from collections.abc import Callable
from typing import Any, cast

import msgspec

from recell.formats.digest import Buffer
from recell.formats.errors import AuthenticationError, RecellError
from recell.rpc import frames
from recell.rpc.account import MemoryAccount
from recell.rpc.address import join_address
from recell.rpc.budget import MAX_UNCOUNTED_BYTES, MemoryBudget
from recell.rpc.channel import MAX_HANDSHAKE_BYTES, STORE_PEER_NAME, SecureChannel, compute_binding
from recell.rpc.credential import Credential, Identity
from recell.rpc.errors import ConnectionLostError, ProtocolError, RpcTimeoutError, decode_error, encode_error
from recell.rpc.handlers import HandlerTable
from recell.rpc.handshake_queue import HandshakeQueue, Priority
from recell.rpc.input_queue import InputQueue
from recell.rpc.method import Method, Request, Response
from recell.rpc.responder import start_request
from recell.rpc.tcp import configure_keepalive, measure_stall

DEFAULT_TIMEOUT = 60.0

MAX_ACTIVE_REQUEST_BYTES = 256 << 20
"""A server stops reading from a peer whose unanswered requests exceed this size."""

_RECEIVE_BUFFER_BYTES = 128 << 10
_MAX_DEFERRED_BYTES = 32 << 10
_WRITE_BUFFER_BYTES = 4 << 20
_COALESCE_BYTES = 16 << 10
_CONNECTION_ERROR_ID = 0

_logger = logging.getLogger(__name__)
_encode = msgspec.msgpack.encode


class _ReceiveBuffer(threading.local):
    """The connections of one thread share this buffer: each read is consumed before the next begins."""

    def __init__(self) -> None:
        self.view = memoryview(bytearray(_RECEIVE_BUFFER_BYTES))


_receive_buffer = _ReceiveBuffer()


class Connection(asyncio.BufferedProtocol):
    """A connection from `ConnectionPool.get`, or the `peer` that a handler receives.

    Messages arrive in the order in which they were sent. Use it only on its event loop's thread.
    """

    identity: Identity
    """The peer's verified identity."""
    address = "unconnected peer"
    """The peer's `host:port`."""

    def __init__(
        self,
        credential: Credential,
        handlers: HandlerTable,
        on_authenticated: Callable[["Connection"], None],
        handshakes: HandshakeQueue | None = None,
    ) -> None:
        """`on_authenticated` runs before any message is handled, and refuses the peer by raising.

        The server side passes its `handshakes`.
        """
        self._credential = credential
        self._handlers = handlers
        self._on_authenticated = on_authenticated
        self._server_side = handshakes is not None
        self._handshakes = handshakes
        self._handshake_priority = Priority.NEW
        self._handshake_input = bytearray()
        self._input_queue: InputQueue | None = None
        self._deferred_input = bytearray()
        self._loop = asyncio.get_running_loop()
        self._parser = frames.FrameParser()
        self._is_receiving_in_place = False
        self._last_request_id = 0
        self._pending_calls: dict[int, asyncio.Future[memoryview]] = {}
        self._close_callbacks: list[Callable[[], object]] = []
        self._close_error: RecellError | None = None
        self._active_request_bytes = 0
        self._account: MemoryAccount | None = None
        self._is_reading = True
        self._is_waiting = self._may_be_stalled = False
        self._writable = asyncio.Event()
        self._writable.set()
        self.successor: Connection | None = None
        """The connection that took over the socket in `reset`."""
        self._reset_finished: asyncio.Event | None = None

    @property
    def is_closed(self) -> bool:
        return self._close_error is not None

    @property
    def is_encrypted(self) -> bool:
        return self._channel.is_encrypted

    @property
    def is_awaiting_budget(self) -> bool:
        """Whether this side has stopped reading, because the peer's next message has to wait for memory."""
        return self._account is not None and self._account.is_blocked

    def measure_stall(self) -> float:
        """Return the seconds since the peer's machine last answered if an answer is overdue, otherwise 0."""
        return 0.0 if self._is_detached else measure_stall(self.transport.get_extra_info("socket"))

    def poll_link(self, is_expecting_push: bool) -> bool:
        """Return whether the link is stalled. While a message is expected, it is probed every few seconds."""
        is_waiting = is_expecting_push or bool(self._pending_calls)
        if is_waiting != self._is_waiting and not self._is_detached:
            self._is_waiting = is_waiting
            configure_keepalive(self.transport.get_extra_info("socket"), is_waiting=is_waiting)
        self._may_be_stalled = (is_waiting or self._may_be_stalled) and self.measure_stall() > 0
        return self._may_be_stalled

    async def call(
        self, method: Method[Request, Response], request: Request, timeout: float | None = DEFAULT_TIMEOUT
    ) -> Response:
        """Send `request` and return the response, or raise the handler's `RecellError`.

        The request is queued before the first suspension, so the caller bounds its calls in flight. Raises
        `ConnectionLostError` or `RpcTimeoutError` (both `ClusterUnavailableError`) if the outcome is unknown.
        """
        self.raise_if_closed()
        request_id = self._last_request_id = self._last_request_id + 1
        self.send_frame(frames.REQUEST, request_id, method.encoded_name, _encode(request))
        future = self._pending_calls[request_id] = self._loop.create_future()
        timer = None
        if timeout is not None:
            timer = self._loop.call_later(timeout, self._expire_call, future, method.name, timeout)
        try:
            return method.decode_response(await future)
        finally:
            # A failed `future` would form a cycle with this frame, and retain the request.
            del self._pending_calls[request_id], future
            if timer is not None:
                timer.cancel()

    def notify(self, method: Method[Request, Any], request: Request) -> None:
        """Send `request` and expect no response. Never blocks, and does nothing on a closed connection."""
        self.send_frame(frames.NOTIFICATION, 0, method.encoded_name, _encode(request))

    def reserve_response(self, size: int) -> contextlib.AbstractAsyncContextManager[None]:
        """In a handler, wait for room for a response of about `size` bytes, which the block returns."""
        if self._account is None or size <= MAX_UNCOUNTED_BYTES:
            return contextlib.nullcontext()
        return self._account.reserve_response(size)

    def limit_memory(self, budget: MemoryBudget) -> None:
        """Count this peer's large messages against `budget`."""
        self._account = MemoryAccount(budget, self.transport, self._update_reading)

    def defer_input(self, queue: InputQueue) -> None:
        """Handle this peer's further messages in steps of `queue`, or at once if many bytes have arrived."""
        self._input_queue = queue

    async def drain(self) -> None:
        """Wait until the send buffer has room or the connection is closed."""
        await self._writable.wait()

    def add_close_callback(self, callback: Callable[[], object]) -> None:
        """Schedule `callback()` once when the connection closes, or now if it is closed."""
        if self.is_closed:
            self._loop.call_soon(callback)
        else:
            self._close_callbacks.append(callback)

    def raise_if_closed(self) -> None:
        """Raise a copy of the error that closed the connection, if any."""
        if self._close_error is not None:
            raise _copy_error(self._close_error)

    def close(self) -> None:
        """Fail the pending calls, and close the socket once the queued messages are sent."""
        self._close_with_error(ConnectionLostError("connection closed"))

    def reset(self) -> None:
        """Like `close` for both sides, but keep the socket and its TLS session for the pool's next one."""
        if self._server_side or self._is_detached:
            self.close()
        else:
            successor = self._create_successor()
            successor._reset_finished = finished = asyncio.Event()
            successor.add_close_callback(finished.set)

    async def wait_for_reset(self) -> None:
        """On a `successor`, wait until the server has acknowledged the reset or the connection is closed."""
        if self._reset_finished is not None:
            await self._reset_finished.wait()

    def refuse_peer(self, error: RecellError) -> None:
        """Close the connection, so that the peer's calls raise `error`."""
        self.send_frame(frames.ERROR, _CONNECTION_ERROR_ID, b"", encode_error(error))
        self._close_with_error(error)

    # For `responder`

    def send_frame(self, kind: int, request_id: int, method_name: bytes, body: bytes) -> None:
        header = frames.encode_header(kind, request_id, method_name, len(body))
        if self._is_detached:
            return
        self._may_be_stalled = True
        encrypt_data = self._channel.encrypt_data
        if len(body) < _COALESCE_BYTES:
            self.transport.writelines(encrypt_data(header + body))
        else:
            self.transport.writelines(encrypt_data(header) + encrypt_data(body))

    def add_active_bytes(self, size: int) -> None:
        """Count `size` more bytes of unanswered requests, or fewer if it is negative."""
        self._active_request_bytes += size
        self._update_reading()

    # asyncio.BufferedProtocol

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        local, remote = transport.get_extra_info("sockname"), transport.get_extra_info("peername")
        if self.is_closed or not local or not remote:
            transport.close()
            return
        self.address = join_address(*remote[:2])
        self.transport.set_write_buffer_limits(_WRITE_BUFFER_BYTES)
        configure_keepalive(transport.get_extra_info("socket"), is_waiting=False)
        binding = compute_binding(remote, local) if self._server_side else compute_binding(local, remote)
        self._channel = SecureChannel(self._credential, self._server_side, binding)
        if not self._server_side:
            self.buffer_updated(0)

    def get_buffer(self, sizehint: int) -> memoryview:
        free_space = self._parser.get_free_space()
        self._is_receiving_in_place = bool(free_space) and not self._channel.is_encrypted
        return free_space if self._is_receiving_in_place else _receive_buffer.view

    def buffer_updated(self, nbytes: int) -> None:
        data = _receive_buffer.view[:nbytes]
        # Deferred bytes do not change the parser, so no read is in place while there are any.
        if self._input_queue is not None and not self._is_receiving_in_place:
            if not self._deferred_input:
                self._input_queue.add_step(self._receive_deferred_input)
            self._deferred_input += data
            if len(self._deferred_input) > _MAX_DEFERRED_BYTES:
                self._receive_deferred_input()
            return
        if self._handshakes is None or self._channel.identity:
            self._receive_data(data, nbytes)
            return
        # Reading continues meanwhile, so a handshake that the client abandons in the queue is skipped.
        if not self._handshake_input:
            if STORE_PEER_NAME in bytes(data):
                self._handshake_priority = Priority.STORE_NODE
            self._handshakes.add_step(self._handshake_priority, self._run_queued_handshake)
            self._handshake_priority = min(self._handshake_priority, Priority.STARTED)
        self._handshake_input += data
        if len(self._handshake_input) > MAX_HANDSHAKE_BYTES:
            self._run_queued_handshake()

    def connection_lost(self, exc: Exception | None) -> None:
        self._receive_deferred_input()
        self._close_with_error(ConnectionLostError(f"connection lost ({exc or 'closed by the peer'})"))

    def pause_writing(self) -> None:
        if not self.is_closed:
            self._writable.clear()
            self._update_reading()

    def resume_writing(self) -> None:
        self._writable.set()
        self._update_reading()

    # Internals

    @property
    def _is_detached(self) -> bool:
        return self.successor is not None or self.transport.is_closing()

    def _create_successor(self) -> "Connection":
        """Close this connection, pass its socket on, and tell the peer."""
        successor = Connection(self._credential, self._handlers, self._on_authenticated, self._handshakes)
        successor.transport, successor._channel = self.transport, self._channel
        successor.identity, successor.address = self.identity, self.address
        successor._parser = self._parser
        successor._is_reading, successor._is_waiting = self._is_reading, self._is_waiting
        if not self._writable.is_set():
            successor._writable.clear()
        self.transport.set_protocol(successor)
        self.successor = successor
        self.close()
        successor._update_reading()
        successor.send_frame(frames.RESET, 0, b"", b"")
        return successor

    def _receive_reset(self) -> None:
        if self._server_side:
            self._on_authenticated(self._create_successor())
        elif self._reset_finished is None:
            raise ProtocolError("unexpected reset")
        else:
            self._reset_finished.set()
            self._reset_finished = None

    def _run_queued_handshake(self) -> None:
        data, self._handshake_input = self._handshake_input, bytearray()
        if data and not self.transport.is_closing():
            self._receive_data(data, len(data))

    def _receive_deferred_input(self) -> None:
        if data := self._deferred_input:
            self._deferred_input = bytearray()
            self._receive_data(data, len(data))

    def _receive_data(self, data: Buffer, size: int) -> None:
        try:
            for frame in self._parse_received_bytes(data, size):
                if self._close_error is None:
                    self._dispatch_frame(frame)
            if self._account and not self.is_closed and (size := self._parser.incomplete_size):
                self._account.record_arrival(size)
                self._update_reading()
        except RecellError as error:
            _logger.info("closing the connection with %s: %s", self.address, error)
            if isinstance(error, AuthenticationError | ProtocolError) and self._channel.identity:
                self.refuse_peer(error)
            else:
                self._close_with_error(error)

    def _parse_received_bytes(self, data: Buffer, size: int) -> list[frames.Frame]:
        if self._is_receiving_in_place:
            return self._parser.add_received_size(size)
        decrypt_data = self._channel.decrypt_data if self._channel.identity else self._run_handshake
        return self._parser.parse_frames(decrypt_data(data))

    def _run_handshake(self, data: Buffer) -> Buffer:
        try:
            data = self._channel.decrypt_data(data)
        finally:
            self.transport.write(self._channel.take_output())
        if self._channel.identity is not None:
            self.identity = self._channel.identity
            self._on_authenticated(self)
        return data

    def _dispatch_frame(self, frame: frames.Frame) -> None:
        account = self._account
        reservation = account.take_frame() if account else None
        task = None
        if frame.kind == frames.RESET:
            self._receive_reset()
        elif self._reset_finished is not None:
            pass  # The server sent this frame to the connection that was reset.
        elif frame.kind in (frames.REQUEST, frames.NOTIFICATION):
            task = start_request(self, self._handlers, frame)
        else:
            self._finish_call(frame)
        if account and reservation:
            if task is None or frame.method_name in self._handlers.forwarded_method_names:
                account.release_frame(reservation)
            else:
                task.add_done_callback(lambda _: account.release_frame(reservation))

    def _finish_call(self, frame: frames.Frame) -> None:
        error = decode_error(frame.body) if frame.kind == frames.ERROR else None
        future = self._pending_calls.get(frame.request_id)
        if error is not None and frame.request_id == _CONNECTION_ERROR_ID:
            self._close_with_error(error)
        elif future is None or future.done():
            return
        elif error is not None:
            future.set_exception(error)
        else:
            future.set_result(frame.body)

    def _update_reading(self) -> None:
        # Only servers pause: two peers that both wait for the other to read would deadlock.
        should_read = self._writable.is_set() and self._active_request_bytes <= MAX_ACTIVE_REQUEST_BYTES
        should_read &= not self.is_awaiting_budget
        if should_read == self._is_reading or not self._server_side or self._is_detached:
            return
        self._is_reading = should_read
        if should_read:
            self.transport.resume_reading()
        else:
            self.transport.pause_reading()

    def _expire_call(self, future: asyncio.Future[memoryview], method_name: str, timeout: float) -> None:
        if not future.done():
            message = f"{self.address}: no response to {method_name} within {timeout:g} s"
            future.set_exception(RpcTimeoutError(message))

    def _close_with_error(self, error: RecellError) -> None:
        if self._close_error is not None:
            return
        error.args = (f"{self.address}: {error}",)
        self._close_error = error
        if hasattr(self, "transport") and self.successor is None:
            self.transport.close()
        if self._account:
            self._account.release_frame(self._account.take_frame())
        self._writable.set()
        for future in self._pending_calls.values():
            if not future.done():
                future.set_exception(_copy_error(error))
        for callback in self._close_callbacks:
            self._loop.call_soon(callback)
        self._close_callbacks.clear()


def _copy_error(error: RecellError) -> RecellError:
    # Raising one instance repeatedly would accumulate tracebacks, and the requests in their frames.
    return decode_error(encode_error(error))
