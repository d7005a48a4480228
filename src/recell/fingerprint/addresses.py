"""The ids and version tags of many objects at once. Each call of `id` raises a slow audit event."""

import ctypes
import functools
import itertools
import operator
import struct
import sys
from collections.abc import Callable, Collection, Iterable
from typing import Any

_POINTER_SIZE = ctypes.sizeof(ctypes.c_void_p)
_LIST_ITEMS_OFFSET = list.__basicsize__ - 2 * _POINTER_SIZE
_MIN_BULK_COUNT = 32
MIN_VECTORIZED_COUNT = 128
# `ma_version_tag` of PEP 509 follows the object header and the length of a dict. Python 3.14 removed it.
HAS_VERSION_TAGS = sys.version_info < (3, 14)
_VERSION_OFFSET = object.__basicsize__ + 8
# numpy rejects a buffer at address 0, so this starts at the second word.
_MEMORY_WORDS = memoryview((ctypes.c_char * (sys.maxsize & ~7)).from_address(8)).cast("B").cast("Q")


def pack_ids(items: list[Any]) -> bytes:
    """Return the id of each of `items` as a native integer. No other thread may hold the list."""
    start = ctypes.c_void_p.from_address(id(items) + _LIST_ITEMS_OFFSET)
    return ctypes.string_at(start, len(items) * _POINTER_SIZE)


def iterate_ids(items: Collection[Any]) -> Iterable[int]:
    return map(id, items) if len(items) < _MIN_BULK_COUNT else memoryview(pack_ids(list(items))).cast("P")


def _locate_version(address: int) -> int:
    return (address + _VERSION_OFFSET) // 8 - 1


def create_version_getter(dictionary: dict[Any, Any]) -> Callable[[], int]:
    """Return a native function that gives the version tag of `dictionary`, which must outlive it.

    Without tags, each call gives a new number, as if `dictionary` had changed.
    """
    if not HAS_VERSION_TAGS:
        return itertools.count().__next__
    return functools.partial(_MEMORY_WORDS.__getitem__, _locate_version(id(dictionary)))


def create_version_reader(dictionaries: list[dict[Any, Any]]) -> Callable[[], bytes]:
    """Return a function that gives eight bytes for each of `dictionaries`, which change whenever it does.

    It needs HAS_VERSION_TAGS.
    numpy's loop is three times as fast after a task, because its cache misses overlap.
    """
    if not dictionaries:
        return bytes
    indexes = [_locate_version(address) for address in iterate_ids(dictionaries)]
    numpy: Any = sys.modules.get("numpy")
    # The default argument keeps the memory of the dictionaries allocated.
    if len(indexes) >= MIN_VECTORIZED_COUNT and hasattr(numpy, "frombuffer"):
        take_words, index_array = numpy.frombuffer(_MEMORY_WORDS, "Q").take, numpy.array(indexes)
        return lambda _=dictionaries: take_words(index_array).tobytes()  # type: ignore[misc]
    get_words = operator.itemgetter(*indexes, indexes[0])  # The repeated index makes the result a tuple.
    pack_words = struct.Struct(f"{len(indexes) + 1}Q").pack
    return lambda _=dictionaries: pack_words(*get_words(_MEMORY_WORDS))  # type: ignore[misc]


def take_unvisited(objects: list[Any], visited_ids: set[int]) -> list[Any]:
    """Return the distinct `objects` that are not in `visited_ids`, and add them to it."""
    unvisited = dict(zip(iterate_ids(objects), objects, strict=True))
    for key in visited_ids.intersection(unvisited):
        del unvisited[key]
    visited_ids.update(unvisited)
    return list(unvisited.values())
