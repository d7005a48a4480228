"""Pickle opcodes for atoms: None, bool, int, float, str and bytes."""

import itertools
import math
import pickle
import struct
import sys
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any

from recell.fingerprint.addresses import iterate_ids

HEADER = pickle.PROTO + b"\x05"
# Equal immutable values whose encoding is longer than this are written once per payload.
MAX_REPEATED_SIZE = 512

_MAX_PLAIN_DEPTH = 10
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
    if value != value:
        for module_name, constant in _list_nan_constants():
            if value is constant:
                return pickle.GLOBAL + module_name.encode() + b"\nnan\n"
    return _pack_float(b"G", value)


def _list_nan_constants() -> list[tuple[str, object]]:
    """Return the NaN objects that code finds by identity, as in `numpy.nan in values`."""
    return [
        (name, getattr(sys.modules[name], "nan", ...)) for name in ("numpy", "math") if name in sys.modules
    ]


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


CONSTANT_OPCODES = {None: pickle.NONE, True: pickle.NEWTRUE, False: pickle.NEWFALSE}
ATOM_ENCODERS: dict[type, Callable[[Any], bytes]] = {
    type(None): CONSTANT_OPCODES.__getitem__,
    bool: CONSTANT_OPCODES.__getitem__,
    int: encode_int,
    float: encode_float,
    str: encode_string,
    bytes: encode_bytes,
}
CONTAINER_TYPES = frozenset({tuple, list, dict})
UNSIZED_TYPES = frozenset({type(None), bool, int, float})
_UNCHECKED_TYPES = UNSIZED_TYPES - {float}
_FLAT_TYPES = frozenset({*ATOM_ENCODERS, tuple})
_PLAIN_TYPES = _FLAT_TYPES | CONTAINER_TYPES


def find_plain_containers(
    items: Collection[Any], allowed_types: frozenset[type] = _PLAIN_TYPES
) -> dict[int, object] | None:
    """Return the lists and dicts in `items` by id if `items` is plain, and otherwise None.

    Plain data is short atoms in shallow tuples, lists and dicts, where no list or dict occurs twice.
    It is examined level by level, so that there is no call per item.
    """
    containers: dict[int, object] = {}
    levels = [(items, 1)]
    while levels:
        items, depth = levels.pop()
        item_types = set(map(type, items))
        if depth > _MAX_PLAIN_DEPTH or not item_types <= allowed_types:
            return None
        for item_type in item_types - _UNCHECKED_TYPES:
            group: Any = (
                items if len(item_types) == 1 else [item for item in items if type(item) is item_type]
            )
            if item_type is float:
                if math.isnan(sum(group)) and any(constant in group for _, constant in _list_nan_constants()):
                    return None
            elif item_type in (list, dict):
                expected_count = len(containers) + len(group)
                containers.update(zip(iterate_ids(group), group, strict=True))
                if len(containers) != expected_count:
                    return None
            elif max(map(len, group)) > MAX_REPEATED_SIZE:
                return None
            if item_type in CONTAINER_TYPES:
                levels.append((list(itertools.chain.from_iterable(group)), depth + 1))
            if item_type is dict:
                levels.append((list(itertools.chain.from_iterable(map(dict.values, group))), depth + 1))
    return None if containers and id(sys.path) in containers else containers


def is_flat(items: Collection[Any]) -> bool:
    """Return whether `items` is plain and has no list or dict."""
    return find_plain_containers(items, _FLAT_TYPES) is not None


class _Sink(list[bytes]):
    write = list.append


def encode_plain_values(values: Iterable[object]) -> Iterator[bytes]:
    """Yield the opcodes of each of `values`, whose items are plain.

    The C pickler is canonical here: `fast` disables its identity memo, and protocol 3 has no framing.
    """
    sink = _Sink()
    pickler = pickle.Pickler(sink, 3)
    pickler.fast = True
    for value in values:
        pickler.dump(value)
        yield b"".join(sink)[2:-1]
        sink.clear()


def encode_flat_container(container: object) -> bytes:
    return next(encode_plain_values([container]))
