"""The canonical encoder. It writes a pickle, which the C unpickler loads.

Unlike pickle's, its output depends only on the value and on sharing among mutable objects.
"""

import collections
import copy
import itertools
import operator
import pickle
import sys
from collections.abc import Callable, Collection, Iterable
from typing import Any

from recell.fingerprint.addresses import iterate_ids
from recell.fingerprint.atoms import (
    ATOM_ENCODERS,
    CONTAINER_TYPES,
    encode_flat_container,
    find_plain_containers,
)
from recell.fingerprint.context import EncodingContext
from recell.fingerprint.pickle_writer import PickleWriter, encode_memo_lookup
from recell.fingerprint.record_lists import MIN_RECORD_COUNT, encode_atoms, encode_states
from recell.fingerprint.registry import (
    NEW_OBJECT,
    Reducer,
    Reduction,
    Reference,
    Shared,
    Sharing,
    Unaliased,
    make_call,
)
from recell.fingerprint.set_order import OrderedFrozenSet, OrderedSet, reduce_ordered_set
from recell.formats.content import Links
from recell.formats.digest import Digest, split_digests
from recell.formats.errors import SerializationError

_ALIASED = Sharing.ALIASED


class Encoder(PickleWriter):
    """Encodes one payload. `reduce` handles every type other than atoms and built-in containers."""

    def __init__(self, reduce: Reducer, context: EncodingContext) -> None:
        super().__init__()
        self.context = context
        self.enclosing_types: list[type] = []  # Those of the reduced objects around the present value.
        self._reduce = reduce
        # id of an importable object -> (the opcode that pushes it, the object kept alive)
        self._references: dict[int, tuple[bytes, object]] = {}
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
        value_type = type(value)
        if value_type in _VALUE_ENCODERS:
            _VALUE_ENCODERS[value_type](self, value)
        elif (key := id(value)) in self._references:
            self._output += self._references[key][0]
        elif key in self._memo:
            self._output += encode_memo_lookup(self._memo[key][0])
        elif value_type is dict or value_type is list:
            self._encode_container(value, key)
        elif value_type is set or value_type is OrderedSet:
            self._encode_set(value, key)
        elif isinstance(reduction := self._reduce(value, self), Reduction):
            is_class = issubclass(value_type, type)
            self._class_depth += is_class
            self.enclosing_types.append(value_type)
            self._encode_reduction(reduction, value, key)
            self.enclosing_types.pop()
            self._class_depth -= is_class
            if self._statements and not self._class_depth and not self._is_flushing:
                self._flush_statements()
        else:
            self._encode_reference(reduction)
            self._references[key] = encode_memo_lookup(self._memo[reduction][0]), value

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

    @property
    def is_binding_globals(self) -> bool:
        """Whether a deferred statement is being encoded. Those that it defers run only after it."""
        return self._is_flushing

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

    def find_shared_dict_ids(self) -> set[int]:
        findings = self.findings
        return findings.repeated_dict_ids | self._memo.keys() & findings.attribute_dict_ids  # type: ignore[return-value]

    def create_sibling(self, context: EncodingContext) -> "Encoder":
        """Return an empty encoder with the same reducer."""
        return Encoder(self._reduce, context)

    def clone(self) -> "Encoder":
        """Return an independent encoder that continues from this one's output."""
        clone = copy.copy(self)
        for name in (
            "context",
            "enclosing_types",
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

    def _flush_statements(self) -> None:
        self._is_flushing = True
        while self._statements:
            statement, subject = self._statements.popleft()
            try:
                self.encode_statement(statement)
            except SerializationError as error:
                raise SerializationError(f"{error}{subject and f' (reached through {subject})'}") from error
        self._is_flushing = False

    def _fill_container(self, value: Any) -> None:
        is_list = type(value) is list
        if len(value) < MIN_RECORD_COUNT or len(set(map(type, value if is_list else value.values()))) > 1:
            super()._fill_container(value)
            return
        # The first item takes the general path, which encodes its class and reports what that needs.
        keys, (first, *others) = [] if is_list else list(value), value if is_list else value.values()
        self._encode_items([*keys[:1], first], b"")
        if not self._encode_records(keys[1:], others):
            pairs = zip(keys[1:], others, strict=True)
            for item in others if is_list else itertools.chain.from_iterable(pairs):
                self.encode(item)
        self._output += pickle.APPENDS if is_list else pickle.SETITEMS

    def _encode_records(self, keys: list[Any], records: list[Any]) -> bool:
        """Encode `records`, each after its key if there are `keys`, in bulk. Return whether that applies."""
        cls, context, findings = type(records[0]), self.context, self.findings
        if cls not in context.record_types or cls in context.repairs or id(cls) not in self._memo:
            return False
        is_memoized, states = context.record_types[cls], list[Any](map(vars, records))
        prefix = encode_memo_lookup(self._memo[id(cls)][0]) + pickle.MARK + pickle.TUPLE + pickle.NEWOBJ
        encodings = encode_states(states, prefix + pickle.MEMOIZE if is_memoized else prefix)
        if encodings is None or (key_encodings := encode_atoms(keys) if keys else []) is None:
            return False
        if is_memoized:
            objects = dict(zip(iterate_ids(records), records, strict=True))
            # Only its instance and `states` may hold a dict, or it needs a record of its own for aliases.
            # An instance that occurs twice fails this test too.
            is_private = max(map(sys.getrefcount, states)) == max(map(sys.getrefcount, [{}])) + 1
            if not is_private or not objects.keys().isdisjoint(self._memo.keys()):
                return False
            self._memo.update(zip(objects, enumerate(records, len(self._memo)), strict=True))
            findings.objects |= objects
        elif states[0].keys() != cls.__dataclass_fields__.keys():
            return False
        self._output += b"".join(map(operator.add, key_encodings, encodings) if keys else encodings)
        return True

    def _encode_set(self, value: set[Any], key: int) -> None:
        if reduction := reduce_ordered_set(value, self):
            self._encode_reduction(reduction, value, key)
            return
        self._output += pickle.EMPTY_SET
        self._memoize(key, value)
        self.findings.objects[key] = value
        if value:
            self._encode_items(self.sort_items(value), pickle.ADDITEMS)

    def _encode_frozenset(self, value: frozenset[Any]) -> None:
        if reduction := reduce_ordered_set(value, self):
            self._encode_reduction(reduction)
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

    def _encode_shared(self, wrapper: Shared) -> None:
        findings = self.findings
        objects, findings.objects = findings.objects, {}
        array_count, code_count = len(findings.arrays), len(findings.code_objects)
        self.encode(wrapper.value)
        has_arrays = any(use.array.ndim for use in findings.arrays[array_count:])
        is_plain = not has_arrays and code_count == len(findings.code_objects)
        (findings.borrowed if is_plain else objects).update(findings.objects)
        findings.objects = objects

    def _encode_reduction(self, reduction: Reduction, value: object = None, key: int = id(None)) -> None:
        """Encode the `reduction` of `value`, whose id is `key`."""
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
            if entry := self._memo.get(key):
                # The arguments led back to `value`, which is therefore already built.
                pop_count = 1 + (state is not None and state_setter is not None)
                self._output += pickle.POP * pop_count + encode_memo_lookup(entry[0])
                return
            self._memoize(key, value)
            if sharing is _ALIASED:
                self.findings.objects[key] = value
        if list_items is not None:
            self._encode_items(list_items, pickle.APPENDS)
        if dict_items is not None:
            self._encode_pairs(dict_items)
        if state is not None:
            if type(state) is dict:
                # The object copies its state, so the identity of this dict is not part of the value.
                self._output += pickle.EMPTY_DICT
                self._encode_pairs(state.copy().items())
            else:
                self.encode(state)
            if state_setter is None:
                self._output += pickle.BUILD
            else:
                self.encode(state_setter)
                self._output += pickle.TUPLE3 + pickle.REDUCE


# The types whose identity does not select their encoding.
_VALUE_ENCODERS: dict[type, Callable[[Encoder, Any], None]] = {
    **dict.fromkeys(ATOM_ENCODERS, Encoder._encode_atom),
    tuple: Encoder._encode_tuple,
    frozenset: Encoder._encode_frozenset,
    OrderedFrozenSet: Encoder._encode_frozenset,
    pickle.PickleBuffer: Encoder._encode_buffer,
    Links: Encoder._encode_links,
    Shared: Encoder._encode_shared,
    Unaliased: Encoder._encode_unaliased,
    Reference: Encoder._encode_reference,
    Reduction: Encoder._encode_reduction,
}


def apply_state(value: Any, state: Any, state_setter: Callable[[Any, Any], Any]) -> Any:
    state_setter(value, state)
    return value


def _is_acyclic(items: Iterable[Any]) -> bool:
    return all(
        type(item) in ATOM_ENCODERS or (type(item) in (tuple, frozenset) and _is_acyclic(item))
        for item in items
    )
