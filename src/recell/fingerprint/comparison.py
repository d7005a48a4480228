"""Structural comparison of live objects with the copies that were loaded from their payload.

The comparison reads attributes and slots directly, so it depends on neither `__eq__` nor `__getstate__`.
It does not descend into an exact value that was loaded from that very object, so its cost grows with the
number of objects that pickle themselves, and not with the data that they hold.
"""

import _thread
import pickle
import re
import types
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from recell.fingerprint.atoms import ATOM_ENCODERS, CONTAINER_TYPES, encode_flat_container, is_flat
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.instance_state import (
    find_content_reader,
    find_native_base,
    find_pickling_base,
    has_trusted_pickle,
    read_attributes,
)
from recell.fingerprint.objects import reduce_object
from recell.fingerprint.registry import Reduction, Reference, find_reducer, reduce_by_protocol
from recell.fingerprint.set_order import OrderedFrozenSet, OrderedSet
from recell.formats.digest import hash_parts
from recell.formats.errors import SerializationError
from recell.libraries.exact_types import is_exact_type, is_native_leaf_type

# The parts of an object by their labels, such as ".name" and "[0]".
Parts = dict[str, Any]

_SET_TYPES: dict[type, type] = {set: set, OrderedSet: set, frozenset: frozenset, OrderedFrozenSet: frozenset}
_LOCK_TYPES = (_thread.LockType, _thread.RLock)  # type: ignore[attr-defined, unused-ignore]
_MIN_BULK_LENGTH = 8
_MISSING = object()


class Mismatch(NamedTuple):
    """The part of `owner` at `path`, whose value is `part`, differs in the copy or cannot be compared.

    If `is_dropped`, the copy lacks that part altogether.
    """

    owner: object
    path: str
    part: object
    is_certain: bool
    is_dropped: bool = False

    @property
    def attribute_name(self) -> str:
        """The attribute of `owner` that leads to the part, or "" if there is none."""
        match = re.match(r"\.(\w+)", self.path)
        return match[1] if match else ""

    def describe(self) -> str:
        subject = f"{type(self.owner).__qualname__}{self.path}"
        if self.is_certain:
            return f"pickling does not preserve {subject}"
        return f"{subject} has native state that cannot be compared with a copy"


class Comparison:
    """Compares the objects of `encoder` with `copies`, which has the loaded object for each id."""

    def __init__(self, encoder: Encoder, copies: dict[int, Any]) -> None:
        self._findings, self._copies = encoder.findings, copies
        self._scratch = encoder.create_sibling(encoder.context.copy())
        self._scratch.context.array_layouts, self._scratch.context.shared_dict_ids = {}, set()
        self._variable_ids = encoder.context.variable_ids
        # id of a compared object -> (its copy, the object kept alive)
        self._pairs: dict[int, tuple[object, object]] = {}

    def find_mismatches(self, owners: Iterable[object]) -> Iterator[Mismatch]:
        for owner in owners:
            pending: list[tuple[Any, Any, str]] = [(owner, self._copies.get(id(owner), owner), "")]
            while pending:
                live, copy, path = pending.pop()
                outcome = self._compare_objects(live, copy, is_root=not path)
                if outcome is None or outcome is False:
                    yield Mismatch(owner, path, live, outcome is False, copy is _MISSING)
                elif outcome is not True:
                    live_parts, copied_parts = outcome
                    pending += [
                        (live_parts.get(label, _MISSING), copied_parts.get(label, _MISSING), path + label)
                        for label in reversed(live_parts | copied_parts)
                    ]

    def _compare_objects(self, live: Any, copy: Any, is_root: bool) -> tuple[Parts, Parts] | bool | None:
        """Return whether the two are equal, None if that is unknown, or the parts that decide it."""
        cls = type(live)
        if live is copy:
            return True
        if not self._is_same_type(cls, type(copy)) or live is _MISSING or copy is _MISSING:
            return False
        if cls in ATOM_ENCODERS:
            return bool(live.hex() == copy.hex() if cls is float else live == copy)
        if cls is pickle.PickleBuffer:
            return hash_parts(live.raw()) == hash_parts(copy.raw())
        key = id(live)
        if not is_root and self._copies.get(key, live) is copy:
            # It is exact, or is compared as an owner. But `__setstate__` may have taken items out of it.
            return cls not in CONTAINER_TYPES or len(live) == len(copy)
        is_mutable = cls.__hash__ is None
        if key in self._pairs:
            if self._pairs[key][0] is copy:
                return True
            if is_mutable and not is_root:
                return False
        if is_mutable and not is_root and key in self._variable_ids:
            return False  # The copy no longer shares it with that variable.
        self._pairs[key] = (copy, live)
        if cls in CONTAINER_TYPES and len(live) >= _MIN_BULK_LENGTH and _is_flat(live) and _is_flat(copy):
            return encode_flat_container(live) == encode_flat_container(copy)
        live_parts, copied_parts = self._list_parts(live), self._list_parts(copy)
        if live_parts is None or copied_parts is None:
            return None
        if is_root:  # A variable that holds an attribute is an alias, even if the pickle holds a copy of it.
            mutable_parts = (part for label, part in live_parts.items() if label[0] == ".")
            self._findings.objects |= {id(part): part for part in mutable_parts if self._is_hidden(part)}
        return live_parts, copied_parts

    def _is_hidden(self, part: object) -> bool:
        return type(part).__hash__ is None and id(part) not in self._copies

    def _is_same_type(self, cls: type, copied_class: type) -> bool:
        expected_class: Any = self._copies.get(id(cls), cls)
        return copied_class is cls or _SET_TYPES.get(cls, expected_class) is _SET_TYPES.get(
            copied_class, copied_class
        )

    def _list_parts(self, value: Any) -> Parts | None:
        """Return all state of `value`, or None if some of it cannot be read."""
        cls = type(value)
        if cls is dict:
            return {"<keys>": tuple(value), **_label_items(value.values())}
        if cls is list or cls is tuple:
            return _label_items(value)
        if cls is types.FunctionType:
            code = value.__code__
            return _label_items((code.co_code, code.co_names, value.__defaults__, value.__closure__))
        if cls in _LOCK_TYPES:
            return {}
        if issubclass(cls, _thread._local):
            return {"<attributes>": value.__dict__}
        if cls is Reduction or cls is Reference:
            return _list_reduction_parts(value)
        try:
            if cls in _SET_TYPES:
                return {"<items>": self._scratch.sort_items(value)}
            return self._list_instance_parts(value)
        except (SerializationError, TypeError, pickle.PicklingError):
            return None

    def _list_instance_parts(self, value: Any) -> Parts | None:
        cls = type(value)
        if find_reducer(cls) or (has_trusted_pickle(cls) and find_pickling_base(cls) is not object):
            unchecked = self._scratch.findings.unchecked_objects
            reduction = reduce_object(value, self._scratch)
            if not unchecked or unchecked[-1] is not value:
                return _list_reduction_parts(reduction)
        parts = {f".{name}": item for name, item in read_attributes(value).items()}
        base = find_native_base(cls)
        if read_content := find_content_reader(base):
            return parts | {"<content>": read_content(value)}
        if is_exact_type(base) or is_native_leaf_type(base):
            return parts | _list_reduction_parts(reduce_by_protocol(value))
        return None


def _is_flat(container: Any) -> bool:
    return is_flat(container) and (type(container) is not dict or is_flat(container.values()))


def _label_items(items: Iterable[object]) -> Parts:
    return {f"[{index}]": item for index, item in enumerate(items)}


def _list_reduction_parts(reduction: Reduction | Reference) -> Parts:
    if isinstance(reduction, Reference):
        return {"<name>": tuple(reduction)}
    items = (list(reduction.list_items or ()), list(reduction.dict_items or ()))
    state = dict(reduction.state) if type(reduction.state) is dict else reduction.state
    return {"<arguments>": tuple(reduction.arguments), "<state>": state, "<items>": items}
