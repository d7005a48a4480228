"""Detects changes to many dictionaries by their memory, where Python has no version tags (3.14 and later)."""

import ctypes
import itertools
import operator
import struct
import sys
from typing import Any

from recell.fingerprint.addresses import iterate_ids

# Its index is an address minus 1, because a buffer cannot start at address 0.
_MEMORY = memoryview((ctypes.c_char * (sys.maxsize - 1)).from_address(1)).cast("B")
# `ma_keys` and `ma_values` of PyDictObject, which are its last fields.
_POINTERS = struct.Struct("PP")
_POINTERS_OFFSET = dict.__basicsize__ - _POINTERS.size
# Of PyDictKeysObject: `dk_log2_index_bytes`, `dk_kind` and `dk_nentries`. Its indices and entries follow.
_TABLE_HEADER = struct.Struct("9xBB13xn")
_ENTRY_SIZES = {0: 24, 1: 16}  # By `dk_kind`: with and without a hash.


def has_own_table(dictionary: dict[Any, Any]) -> bool:
    """Return whether the keys and values are in one table. An instance's `__dict__` may share its keys."""
    return not _POINTERS.unpack(_get_view(id(dictionary) + _POINTERS_OFFSET, _POINTERS.size))[1]


class DictionaryImage:
    """The addresses of the keys and values of `dictionaries`, which have their own tables.

    The caller keeps those keys and values alive, so that no address is reused. A table may have been freed
    unless its dictionary still points to it. Each read of one therefore follows that check within a chain of
    native iterators, during which no other thread runs.
    """

    def __init__(self, dictionaries: list[dict[Any, Any]]) -> None:
        self._dictionaries = dictionaries  # Keeps their memory allocated.
        pointers = [_get_view(item + _POINTERS_OFFSET, _POINTERS.size) for item in iterate_ids(dictionaries)]
        self._groups = [pointers]
        self._copies = [b"".join(pointers)]
        tables = [table for table, _ in _POINTERS.iter_unpack(self._copies[0])]
        self._is_complete = self._add_group([_get_view(table, _TABLE_HEADER.size) for table in tables])
        if self._is_complete:
            entries = [
                _get_view(table + _TABLE_HEADER.size + (1 << index_bits), count * _ENTRY_SIZES[kind])
                for table, (index_bits, kind, count) in zip(
                    tables, _TABLE_HEADER.iter_unpack(self._copies[1]), strict=True
                )
            ]
            self._is_complete = self._add_group(entries)

    def is_unchanged(self) -> bool:
        """It is also False after some events that leave the items equal, such as a specialized lookup."""
        return self._is_complete and all(self._compare_groups())

    def _compare_groups(self) -> "map[bool]":
        return map(operator.eq, map(b"".join, self._groups), self._copies)

    def _add_group(self, views: list[memoryview]) -> bool:
        """Copy `views`, unless another thread has changed an earlier group."""
        for copy in map(b"".join, itertools.compress([views], map(all, [self._compare_groups()]))):
            self._groups.append(views)
            self._copies.append(copy)
            return True
        return False


def _get_view(address: int, size: int) -> memoryview:
    return _MEMORY[address - 1 : address - 1 + size]
