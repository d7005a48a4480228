"""The canonical encoder. It writes a pickle, which the C unpickler loads.

Unlike pickle's, its output depends only on the value and on sharing among mutable objects.
"""

import collections
import copy
import functools
import pickle
import sys
from collections.abc import Callable, Collection, Iterable
from typing import Any, ClassVar

from recell.fingerprint.atoms import (
    ATOM_ENCODERS,
    CONSTANT_OPCODES,
    CONTAINER_TYPES,
    HEADER,
    MAX_REPEATED_SIZE,
    encode_bytearray,
    encode_flat_container,
    encode_string,
    find_plain_containers,
    is_flat,
)
from recell.fingerprint.context import EncodingContext, Findings
from recell.fingerprint.registry import (
    NEW_OBJECT,
    Reducer,
    Reduction,
    Reference,
    Sharing,
    Unaliased,
    make_call,
)
from recell.fingerprint.set_order import OrderedFrozenSet, OrderedSet, reduce_ordered_set
from recell.formats.content import Links, Payload
from recell.formats.digest import Digest, hash_parts, split_digests
from recell.formats.errors import SerializationError

# Buffers of at least this many bytes become frames of their own, without a copy.
MIN_FRAME_SIZE = 4096
_MIN_FLAT_LENGTH = 12
_MAX_CACHED_KEY_LENGTH = 64

_encode_key = functools.lru_cache(4096)(encode_string)


class Encoder:
    """Encodes one payload. `reduce` handles every type other than atoms and built-in containers."""

    def __init__(self, reduce: Reducer, context: EncodingContext) -> None:
        self.context = context
        self.findings = Findings()
        self._reduce = reduce
        self._output = bytearray(HEADER)
        self._buffers: list[memoryview] = []
        # id of a mutable object, or encoding of an immutable one -> (GET opcode, object kept alive)
        self._memo: dict[int | bytes | Reference, tuple[bytes, object]] = {}
        # id of an importable object -> (its reference, the object kept alive)
        self._references: dict[int, tuple[Reference, object]] = {}
        self._statements: collections.deque[tuple[Reduction, str]] = collections.deque()
        self._retained: dict[int, object] = {}
        self._statement_keys: set[object] = set()
        self._class_depth = 0
        self._is_flushing = False
        self._is_sort_key = False

    @property
    def is_building_class(self) -> bool:
        return self._class_depth > 0

    def encode(self, value: Any) -> None:
        """Append opcodes that push `value`."""
        value_type = type(value)
        if encode_atom := ATOM_ENCODERS.get(value_type):
            encoded = encode_atom(value)
            self._output += encoded
            if len(encoded) > MAX_REPEATED_SIZE:
                self._deduplicate(encoded)
        elif value_type is tuple:
            self._encode_tuple(value)
        elif entry := self._memo.get(key := id(value)):
            self._output += entry[0]
        elif encode_structure := self._STRUCTURE_ENCODERS.get(value_type):
            encode_structure(self, value)
        elif known := self._references.get(key):
            self._encode_reference(known[0])
        else:
            reduction = self._reduce(value, self)
            if isinstance(reduction, Reference):
                self._references[key] = reduction, value
                self._encode_reference(reduction)
                return
            is_class = issubclass(value_type, type)
            self._class_depth += is_class
            self._encode_reduction(reduction, value)
            self._class_depth -= is_class
            if self._statements and not self._class_depth and not self._is_flushing:
                self._flush_statements()

    def encode_root(self, value: Any) -> None:
        """As `encode`, for the last value of a payload. Nothing can refer back into it."""
        if type(value) in CONTAINER_TYPES and (containers := find_plain_containers([value])) is not None:
            self.findings.objects |= containers
            self._output += encode_flat_container(value)
        else:
            self.encode(value)

    def encode_statement(self, value: Any) -> None:
        """Append opcodes that build `value` and discard it."""
        self.encode(value)
        self._output += pickle.POP

    def defer_statement(self, key: object, statement: Reduction, subject: str = "") -> None:
        """Run `statement` once per `key`, as soon as no class is partly built.

        Globals are bound this way, since they may hash instances of the class that reads them.
        `subject` names the statement in an error message.
        """
        if key not in self._statement_keys:
            self._statement_keys.add(key)
            self._statements.append((statement, subject))

    def is_attribute_dict_shared(self, attributes: dict[Any, Any]) -> bool:
        """Record that an object owns `attributes`, and return whether its identity must be preserved.

        That is known only at the end, so `find_shared_dict_ids` decides whether a second pass is needed.
        """
        findings, key = self.findings, id(attributes)
        if key in findings.attribute_dict_ids:
            findings.repeated_dict_ids.add(key)
        findings.attribute_dict_ids.add(key)
        findings.objects[key] = self._retained[key] = attributes
        return key in self.context.shared_dict_ids

    def has_encoded(self, value: object) -> bool:
        return id(value) in self._memo

    def find_shared_dict_ids(self) -> set[int]:
        findings = self.findings
        return findings.repeated_dict_ids | {key for key in findings.attribute_dict_ids if key in self._memo}

    def build_payload(self) -> Payload:
        return Payload([b"".join((self._output, pickle.STOP)), *self._buffers], b"".join(self.findings.links))

    def compute_digest(self) -> Digest:
        return hash_parts(self._output, *self._buffers)  # type: ignore[arg-type]

    def create_sibling(self, context: EncodingContext) -> "Encoder":
        """Return an empty encoder with the same reducer."""
        return Encoder(self._reduce, context)

    def clone(self) -> "Encoder":
        """Return an independent encoder that continues from this one's output."""
        clone = copy.copy(self)
        for name in (
            "context",
            "findings",
            "_retained",
            "_output",
            "_buffers",
            "_memo",
            "_references",
            "_statements",
            "_statement_keys",
        ):
            setattr(clone, name, getattr(self, name).copy())
        return clone

    def _memoize(self, key: int | bytes | Reference, value: object = None) -> None:
        index = len(self._memo)
        opcode = b"h%c" % index if index < 256 else pickle.LONG_BINGET + index.to_bytes(4, "little")
        self._memo[key] = (opcode, value)
        self._output += pickle.MEMOIZE

    def _memoize_mutable(self, value: object) -> None:
        key = id(value)
        self._memoize(key, value)
        self.findings.objects[key] = value

    def _deduplicate(self, encoded: bytes) -> None:
        """Replace `encoded`, which ends the output, with a reference to an earlier equal encoding."""
        if entry := self._memo.get(encoded):
            self._output[-len(encoded) :] = entry[0]
        else:
            self._memoize(encoded)

    def _flush_statements(self) -> None:
        self._is_flushing = True
        while self._statements:
            statement, subject = self._statements.popleft()
            try:
                self.encode_statement(statement)
            except SerializationError as error:
                raise SerializationError(f"{error}{subject and f' (reached through {subject})'}") from error
        self._is_flushing = False

    def _encode_items(self, items: Iterable[Any], opcode: bytes) -> None:
        self._output += pickle.MARK
        encode = self.encode
        for item in items:
            encode(item)
        self._output += opcode

    def _encode_pairs(self, pairs: Iterable[tuple[Any, Any]]) -> None:
        # Attribute names and constants are most of an object graph, so they do not go through `encode`.
        output, encode = self._output, self.encode
        output += pickle.MARK
        for key, item in pairs:
            if type(key) is str and len(key) <= _MAX_CACHED_KEY_LENGTH:
                output += _encode_key(key)
            else:
                encode(key)
            if item is None or type(item) is bool:
                output += CONSTANT_OPCODES[item]
            else:
                encode(item)
        output += pickle.SETITEMS

    def _encode_tuple(self, value: tuple[Any, ...]) -> None:
        start, memo_size = len(self._output), len(self._memo)
        if len(value) >= _MIN_FLAT_LENGTH and is_flat(value):
            self._output += encode_flat_container(value)
        else:
            self._encode_items(value, pickle.TUPLE)
        # A tuple that defined no memo entry has the same encoding wherever it occurs from here on.
        if len(self._output) - start > MAX_REPEATED_SIZE and len(self._memo) == memo_size:
            self._deduplicate(bytes(self._output[start:]))

    def _encode_list(self, value: list[Any]) -> None:
        if value is sys.path:
            self._encode_reference(Reference("sys", "path"))
        elif len(value) >= _MIN_FLAT_LENGTH and is_flat(value):
            self._output += encode_flat_container(value)
            self._memoize_mutable(value)
        else:
            self._output += pickle.EMPTY_LIST
            self._memoize_mutable(value)
            self._encode_items(value, pickle.APPENDS)

    def _encode_dict(self, value: dict[Any, Any]) -> None:
        if len(value) >= _MIN_FLAT_LENGTH and is_flat(value.values()) and is_flat(value):
            self._output += encode_flat_container(value)
            self._memoize_mutable(value)
        else:
            self._output += pickle.EMPTY_DICT
            self._memoize_mutable(value)
            self._encode_pairs(value.items())

    def _encode_set(self, value: set[Any]) -> None:
        if reduction := reduce_ordered_set(value, self):
            self._encode_reduction(reduction, value)
            return
        self._output += pickle.EMPTY_SET
        self._memoize_mutable(value)
        self._encode_items(self.sort_items(value), pickle.ADDITEMS)

    def _encode_frozenset(self, value: frozenset[Any]) -> None:
        if reduction := reduce_ordered_set(value, self):
            self._encode_reduction(reduction, value)
        else:
            self._encode_items(self.sort_items(value), pickle.FROZENSET)

    def sort_items(self, items: Collection[Any]) -> list[Any]:
        """Return the items of a set in an order that is independent of hash seeds and addresses."""
        item_types = set(map(type, items))
        if len(items) < 2 or item_types in ({str}, {int}, {bytes}):
            return sorted(items)
        if item_types <= ATOM_ENCODERS.keys():
            return sorted(items, key=lambda item: ATOM_ENCODERS[type(item)](item))
        if self._is_sort_key and not _is_acyclic(items):
            # Sorting the sets inside a sort key takes exponential time in a graph of objects.
            return [len(items)]
        return sorted(items, key=self._compute_sort_key)

    def _compute_sort_key(self, item: object) -> Digest:
        encoder = self.create_sibling(self.context)
        encoder._is_sort_key = True
        encoder._memo = self._memo
        memo_size = len(self._memo)
        encoder.encode(item)
        while len(self._memo) > memo_size:
            self._memo.popitem()
        return encoder.compute_digest()

    def _encode_buffer(self, value: pickle.PickleBuffer) -> None:
        """Push a writable copy of the bytes."""
        data = value.raw()
        if len(data) < MIN_FRAME_SIZE:
            self._output += encode_bytearray(data)
        else:
            self._buffers.append(data)
            self._output += pickle.NEXT_BUFFER
        # The entry keeps enclosing tuples from being deduplicated.
        self._memoize(id(value), value)

    def _encode_links(self, value: Links) -> None:
        self.findings.links.update(dict.fromkeys(split_digests(value.digests)))
        self.encode(make_call(Links))

    def _encode_unaliased(self, wrapper: Unaliased) -> None:
        findings = self.findings
        reported = findings.objects, findings.borrowed, findings.arrays
        findings.objects, findings.borrowed, findings.arrays = {}, {}, []
        self.encode(wrapper.value)
        if wrapper.is_borrowed:
            reported[1].update(findings.objects)
        findings.objects, findings.borrowed, findings.arrays = reported

    def _encode_reference(self, reference: Reference) -> None:
        if entry := self._memo.get(reference):
            self._output += entry[0]
            return
        self.findings.modules.add(reference.module_name)
        self._output += encode_string(reference[0]) + encode_string(reference[1]) + pickle.STACK_GLOBAL
        self._memoize(reference)

    def _encode_reduction(self, reduction: Reduction, value: object = None) -> None:
        function, arguments, state, list_items, dict_items, state_setter, sharing = reduction
        if state is not None and state_setter is not None:
            self.encode(apply_state)
        if function is NEW_OBJECT:
            self.encode(arguments[0])
            self._encode_items(arguments[1:], pickle.TUPLE + pickle.NEWOBJ)
        else:
            self.encode(function)
            self._encode_items(arguments, pickle.TUPLE + pickle.REDUCE)
        if sharing:
            if entry := self._memo.get(id(value)):
                # The arguments led back to `value`, which is therefore already built.
                pop_count = 1 + (state is not None and state_setter is not None)
                self._output += pickle.POP * pop_count + entry[0]
                return
            if sharing is Sharing.ALIASED:
                self._memoize_mutable(value)
            else:
                self._memoize(id(value), value)
        if list_items is not None:
            self._encode_items(list_items, pickle.APPENDS)
        if dict_items is not None:
            self._encode_pairs(dict_items)
        if state is not None:
            if type(state) is dict:
                # The object copies its state, so the identity of this dict is not part of the value.
                self._output += pickle.EMPTY_DICT
                self._encode_pairs(list(state.items()))
            else:
                self.encode(state)
            if state_setter is None:
                self._output += pickle.BUILD
            else:
                self.encode(state_setter)
                self._output += pickle.TUPLE3 + pickle.REDUCE

    _STRUCTURE_ENCODERS: ClassVar[dict[type, Callable[["Encoder", Any], None]]] = {
        list: _encode_list,
        dict: _encode_dict,
        set: _encode_set,
        OrderedSet: _encode_set,
        frozenset: _encode_frozenset,
        OrderedFrozenSet: _encode_frozenset,
        pickle.PickleBuffer: _encode_buffer,
        Links: _encode_links,
        Unaliased: _encode_unaliased,
        Reference: _encode_reference,
        Reduction: _encode_reduction,
    }


def apply_state(value: Any, state: Any, state_setter: Callable[[Any, Any], Any]) -> Any:
    state_setter(value, state)
    return value


def _is_acyclic(items: Iterable[Any]) -> bool:
    return all(
        type(item) in ATOM_ENCODERS or (type(item) in (tuple, frozenset) and _is_acyclic(item))
        for item in items
    )
