"""Transport errors, and the encoding that carries a handler's exception to its caller."""

from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from recell.formats.errors import AuthenticationError, ClusterError, ClusterUnavailableError, RecellError

DECODE_ERRORS = (msgspec.DecodeError, RecursionError, TypeError, ValueError)
"""What msgspec raises on malformed input."""


class ConnectionLostError(ClusterUnavailableError):
    """The connection failed or closed. A request that was already sent may have taken effect."""


class ForeignPeerError(AuthenticationError, ConnectionLostError):
    """The peer belongs to another cluster.

    Another cluster may take the address of a node that is down, so this alone means only that the node is
    unavailable. If every store address gives it, the cluster file is wrong.
    """


class ExpiredPeerError(AuthenticationError):
    """The peer's certificate has expired."""


class RpcTimeoutError(ClusterUnavailableError):
    """No response arrived before the timeout. The request may still take effect."""


class ProtocolError(ClusterError):
    """The peer sent a malformed frame or message, or called an unknown method."""


class RemoteError(ClusterError):
    """A handler raised an exception that is not a `RecellError`. The peer's log has the traceback."""


class _ErrorRecord(msgspec.Struct, array_like=True):
    type_names: list[str]
    message: str
    attributes: dict[str, Any]


def raise_if_all_foreign(errors: Sequence[BaseException | None]) -> None:
    """Raise an error that is not retried if `errors`, one per store address, are all ForeignPeerError."""
    if all(isinstance(error, ForeignPeerError) for error in errors):
        raise AuthenticationError(str(errors[0]))


def encode_error(error: RecellError) -> bytes:
    """Encode the class hierarchy, message and msgpack-compatible attributes of `error`."""
    type_names = [_get_type_name(base) for base in type(error).__mro__ if issubclass(base, RecellError)]
    message = str(error).encode(errors="backslashreplace").decode()
    try:
        return msgspec.msgpack.encode(_ErrorRecord(type_names, message, vars(error)))
    except TypeError:
        return msgspec.msgpack.encode(_ErrorRecord(type_names, message, {}))


def decode_error(body: bytes | memoryview) -> RecellError:
    """Rebuild an error as its most specific class that this process has imported.

    Nothing is imported on a peer's request. List attributes arrive as tuples.
    """
    try:
        record = msgspec.msgpack.decode(body, type=_ErrorRecord)
    except DECODE_ERRORS as decode_failure:
        return ProtocolError(f"malformed error message: {decode_failure}")
    known_types = {_get_type_name(error_type): error_type for error_type in _walk_subclasses(RecellError)}
    error_type = next((known_types[name] for name in record.type_names if name in known_types), RemoteError)
    error = error_type.__new__(error_type)
    error.args = (record.message,)
    for name, value in record.attributes.items():
        vars(error)[name] = tuple(value) if isinstance(value, list) else value
    return error


def _get_type_name(error_type: type) -> str:
    return f"{error_type.__module__}.{error_type.__qualname__}"


def _walk_subclasses(base: type[RecellError]) -> Iterator[type[RecellError]]:
    yield base
    for subclass in base.__subclasses__():
        yield from _walk_subclasses(subclass)
