"""Runs the handlers of the requests that arrive on one connection, and sends their outcomes."""

import asyncio
import logging
from collections.abc import Awaitable
from typing import TYPE_CHECKING, Any

import msgspec

from recell.formats.errors import RecellError
from recell.rpc import frames
from recell.rpc.background import BackgroundTasks
from recell.rpc.errors import ConnectionLostError, RemoteError, encode_error
from recell.rpc.handlers import HandlerTable

if TYPE_CHECKING:
    from recell.rpc.connection import Connection

_REQUEST_OVERHEAD_BYTES = 16 << 10

_logger = logging.getLogger(__name__)
_encode = msgspec.msgpack.encode
_handler_tasks = BackgroundTasks()


def start_request(
    peer: "Connection", handlers: HandlerTable, frame: frames.Frame
) -> asyncio.Task[None] | None:
    """Return the handler's task, or None if the handler has finished."""
    request_id = frame.request_id if frame.kind == frames.REQUEST else None
    try:
        result = handlers.invoke_handler(frame.method_name, frame.body, peer)
        if not hasattr(result, "__await__"):
            _send_response(peer, request_id, frame.method_name, result)
            return None
    except Exception as error:
        _send_error(peer, request_id, frame.method_name, error)
        return None
    size = len(frame.body) + _REQUEST_OVERHEAD_BYTES
    peer.add_active_bytes(size)
    return _handler_tasks.start_task(_finish_request(peer, request_id, frame.method_name, result, size))


async def _finish_request(
    peer: "Connection", request_id: int | None, method_name: bytes, result: Awaitable[Any], size: int
) -> None:
    try:
        _send_response(peer, request_id, method_name, await result)
    except asyncio.CancelledError:
        _send_error(peer, request_id, method_name, ConnectionLostError("the peer cancelled the request"))
        raise
    except Exception as error:
        _send_error(peer, request_id, method_name, error)
    finally:
        peer.add_active_bytes(-size)


def _send_response(peer: "Connection", request_id: int | None, method_name: bytes, response: Any) -> None:
    if request_id is not None:
        peer.send_frame(frames.RESPONSE, request_id, method_name, _encode(response))


def _send_error(peer: "Connection", request_id: int | None, method_name: bytes, error: Exception) -> None:
    name = method_name.decode(errors="replace")
    if not isinstance(error, RecellError):
        _logger.error("the handler of %s failed", name, exc_info=error)
        error = RemoteError(f"{name} failed on the peer: {type(error).__name__}: {error}")
    if request_id is None:
        _logger.info("notification %s from %s failed: %s", name, peer.address, error)
    else:
        peer.send_frame(frames.ERROR, request_id, b"", encode_error(error))
