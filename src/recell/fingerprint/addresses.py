"""The ids of many objects at once. Each call of `id` raises an audit event, which is slow in a kernel."""

import ctypes
from collections.abc import Collection, Iterable
from typing import Any

_POINTER_SIZE = ctypes.sizeof(ctypes.c_void_p)
_LIST_ITEMS_OFFSET = list.__basicsize__ - 2 * _POINTER_SIZE
_MIN_BULK_COUNT = 32


def pack_ids(items: list[Any]) -> bytes:
    """Return the id of each of `items` as a native integer. No other thread may hold the list."""
    start = ctypes.c_void_p.from_address(id(items) + _LIST_ITEMS_OFFSET)
    return ctypes.string_at(start, len(items) * _POINTER_SIZE)


def iterate_ids(items: Collection[Any]) -> Iterable[int]:
    return map(id, items) if len(items) < _MIN_BULK_COUNT else memoryview(pack_ids(list(items))).cast("P")
