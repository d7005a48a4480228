"""Pickle opcodes for atoms: None, bool, int, float, str and bytes."""

import io
import itertools
import operator
import pickle
import struct
from collections.abc import Callable, Collection
from typing import Any

HEADER = pickle.PROTO + b"\x05"
# Equal immutable values whose encoding is longer than this are written once per payload.
MAX_REPEATED_SIZE = 512

_MAX_FLAT_DEPTH = 3
_pack_int32 = struct.Struct("<ci").pack
_pack_float = struct.Struct(">cd").pack
_pack_length = struct.Struct("<cQ").pack
_SHORT_STRING_PREFIXES = [pickle.SHORT_BINUNICODE + bytes([size]) for size in range(256)]


def encode_int(value: int) -> bytes:
    if -0x80000000 <= value <= 0x7FFFFFFF:
        return _pack_int32(b"J", value)
    data = value.to_bytes(value.bit_length() // 8 + 1, "little", signed=True)
    return _pack_int32(pickle.LONG4, len(data)) + data


def encode_float(value: float) -> bytes:
    return _pack_float(b"G", value)


def encode_string(value: str) -> bytes:
    data = value.encode("utf-8", "surrogatepass")
    if len(data) < 256:
        return _SHORT_STRING_PREFIXES[len(data)] + data
    return _pack_length(pickle.BINUNICODE8, len(data)) + data


def encode_bytes(value: bytes) -> bytes:
    if len(value) < 256:
        return pickle.SHORT_BINBYTES + bytes([len(value)]) + value
    return _pack_length(pickle.BINBYTES8, len(value)) + value


def encode_bytearray(value: bytearray | memoryview) -> bytes:
    return _pack_length(pickle.BYTEARRAY8, len(value)) + value


ATOM_ENCODERS: dict[type, Callable[[Any], bytes]] = {
    type(None): lambda value: pickle.NONE,
    bool: lambda value: pickle.NEWTRUE if value else pickle.NEWFALSE,
    int: encode_int,
    float: encode_float,
    str: encode_string,
    bytes: encode_bytes,
}
_UNSIZED_TYPES = frozenset({type(None), bool, int, float})
_FLAT_TYPES = frozenset({*ATOM_ENCODERS, tuple})


def is_flat(items: Collection[Any]) -> bool:
    """Return whether `items` holds only short atoms and shallow tuples of them. Loops run in C."""
    for _ in range(_MAX_FLAT_DEPTH):
        item_types = set(map(type, items))
        if item_types <= _UNSIZED_TYPES:
            return True
        if not item_types <= _FLAT_TYPES or max(map(operator.length_hint, items)) > MAX_REPEATED_SIZE:
            return False
        if tuple not in item_types:
            return True
        tuples = items if len(item_types) == 1 else [item for item in items if type(item) is tuple]
        items = list(itertools.chain.from_iterable(tuples))
    return False


def encode_flat_container(container: object) -> bytes:
    """Encode a list, tuple or dict whose items satisfy `is_flat`.

    The C pickler is canonical here: `fast` disables its identity memo, and protocol 3 has no framing.
    """
    stream = io.BytesIO()
    pickler = pickle.Pickler(stream, 3)
    pickler.fast = True
    pickler.dump(container)
    return stream.getvalue()[2:-1]
