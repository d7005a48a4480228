"""Small sets of values that are embedded in a cell record as one byte string."""

from collections.abc import Mapping
from typing import Any

import msgspec

from recell.fingerprint.variables import deserialize_variables, serialize_variables
from recell.formats.cell_links import attach_links, split_links


def pack_values(values: Mapping[str, object], namespace: dict[str, Any]) -> bytes:
    """Return the canonical encoding of `values`, or b"" if there are none. Raises SerializationError."""
    if not values:
        return b""
    payload = serialize_variables(values, namespace).payload
    return attach_links(msgspec.msgpack.encode(payload.frames), payload.links)


def unpack_values(packed: bytes, namespace: dict[str, Any]) -> dict[str, Any]:
    if not packed:
        return {}
    data, _ = split_links(packed)
    return deserialize_variables(msgspec.msgpack.decode(data, type=list[bytearray]), namespace)
