"""The hash table of a set, which decides where later items appear in its order."""

import array
import ctypes
import itertools
import operator
from collections.abc import Sequence
from typing import Any, NamedTuple

_SMALL_SLOT_COUNT = 8
_SLOT_SIZE = 2 * ctypes.sizeof(ctypes.c_ssize_t)
_UNUSED, _ACTIVE, _DELETED = range(3)
# The interpreter's variable that has the address of the key in a deleted slot.
_deleted_key = ctypes.c_ssize_t.in_dll(ctypes.pythonapi, "_PySet_Dummy")

_read_memory = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_void_p, ctypes.c_ssize_t)(
    ("PyBytes_FromStringAndSize", ctypes.pythonapi)
)
_allocate_memory = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_size_t)(("PyMem_Malloc", ctypes.pythonapi))
_free_memory = ctypes.PYFUNCTYPE(None, ctypes.c_void_p)(("PyMem_Free", ctypes.pythonapi))


class _SetFields(ctypes.Structure):
    """The fields of `PySetObject` after its header. Each slot has the address of a key, and its hash."""

    _fields_ = (
        *((name, ctypes.c_ssize_t) for name in ("fill", "used", "mask", "table", "hash", "finger")),
        ("small_table", ctypes.c_ssize_t * (2 * _SMALL_SLOT_COUNT)),
    )


class SetTable(NamedTuple):
    """`slots` has the kind of each slot, and `finger` the one from which `pop` searches."""

    slots: bytes
    finger: int


def read_table(items: set[Any] | frozenset[Any]) -> SetTable:
    fields = _SetFields.from_address(id(items) + object.__basicsize__)
    # No bytecode runs between these calls, so no other thread can replace the table.
    addresses, masks = (map(operator.attrgetter(name), [fields]) for name in ("table", "mask"))
    sizes = map(_SLOT_SIZE.__mul__, map((1).__add__, masks))
    keys = memoryview(next(map(_read_memory, addresses, sizes))).cast("l")[::2]
    kinds = {0: _UNUSED, _deleted_key.value: _DELETED}
    return SetTable(bytes(map(kinds.get, keys, itertools.repeat(_ACTIVE))), fields.finger)


def build_with_table(exact_type: type, items: Sequence[Any], table: SetTable) -> Any:
    """Return an `exact_type` that has `items` in the slots of `table`, or None if their hashes do not fit."""
    return _install_table(exact_type(items), items, table)


def copy_set_into(target: set[Any], source: set[Any]) -> None:
    """Give `target` the items and the order of `source`."""
    set.__init__(target, source)
    _install_table(target, tuple(source), read_table(source))


def _install_table(result: Any, items: Sequence[Any], table: SetTable) -> Any:
    if not len(result) == len(items) == table.slots.count(_ACTIVE) or _UNUSED not in table.slots:
        return None
    entries = zip(map(id, items), map(hash, items), strict=True)
    deleted_entry = _deleted_key.value, -1
    pairs = (next(entries) if kind == _ACTIVE else deleted_entry if kind else (0, 0) for kind in table.slots)
    data = array.array("l", itertools.chain.from_iterable(pairs)).tobytes()
    # The set owns one reference to each item, so its table can be exchanged for another with the same keys.
    fields = _SetFields.from_address(id(result) + object.__basicsize__)
    small_address, old_address = ctypes.addressof(fields.small_table), fields.table
    if not (
        address := small_address if len(table.slots) == _SMALL_SLOT_COUNT else _allocate_memory(len(data))
    ):
        raise MemoryError
    ctypes.memmove(address, data, len(data))
    values = (address, len(table.slots) - 1, len(table.slots) - table.slots.count(_UNUSED), table.finger)
    # No bytecode runs between these assignments, so the garbage collector sees no mixture.
    list(map(setattr, itertools.repeat(fields), ("table", "mask", "fill", "finger"), values))
    if old_address != small_address:
        _free_memory(old_address)
    return result if all(map(result.__contains__, items)) else None
