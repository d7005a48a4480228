"""Small sets of values that are embedded in a cell record as one byte string."""

from collections.abc import Mapping
from typing import Any

import msgspec

from recell.fingerprint.variables import deserialize_variables, serialize_variables


def pack_values(values: Mapping[str, object], namespace: dict[str, Any]) -> bytes:
    """Return the canonical encoding of `values`, or b"" if there are none. Raises SerializationError."""
    return msgspec.msgpack.encode(serialize_variables(values, namespace).payload.frames) if values else b""


def unpack_values(packed: bytes, namespace: dict[str, Any]) -> dict[str, Any]:
    if not packed:
        return {}
    return deserialize_variables(msgspec.msgpack.decode(packed, type=list[bytearray]), namespace)
