"""Saving the iteration order of a set, which depends on its hashes and on the history of its table.

Code pairs two loops over one set, as `zip(stations, means)` does, so a copy must iterate as the original.
"""

import dis
import functools
import itertools
import numbers
import sys
from collections.abc import Collection, Iterable, Iterator
from types import CodeType
from typing import TYPE_CHECKING, Any

from recell.fingerprint.code_analysis import iterate_code
from recell.fingerprint.context import Findings
from recell.fingerprint.modules import is_user_module
from recell.fingerprint.registry import Reduction, Sharing
from recell.fingerprint.set_tables import SetTable, build_with_table, read_table
from recell.formats.instructions import iterate_instructions
from recell.formats.module_names import get_package

if TYPE_CHECKING:
    from recell.fingerprint.encoder import Encoder

_SEEDED_HASH_TYPES = {"str", "bytes", "PurePath", "date", "datetime", "datetime64", "timedelta"}


class OrderedSet(set[Any]):
    """A set that yields its restored items in their saved order, and then those added since."""

    def __init__(self, items: Iterable[Any] = ()) -> None:
        self._order = dict.fromkeys(items)
        super().__init__(self._order)

    def __iter__(self) -> Iterator[Any]:
        added_items = itertools.filterfalse(self._order.__contains__, super().__iter__())
        return itertools.chain(filter(self.__contains__, self._order), added_items)

    def __repr__(self) -> str:
        return f"{{{', '.join(map(repr, self))}}}" if self else "set()"

    def __reduce__(self) -> tuple[Any, ...]:
        return set, (list(self),)

    def pop(self) -> Any:
        for item in self:
            self.remove(item)
            self._order.pop(item, None)
            return item
        raise KeyError("pop from an empty set")


class OrderedFrozenSet(frozenset[Any]):
    """A frozenset that iterates as `items`."""

    def __init__(self, items: Collection[Any] = ()) -> None:
        self._order = dict.fromkeys(itertools.chain(items, super().__iter__()))

    def __iter__(self) -> Iterator[Any]:
        return iter(self._order)

    def __repr__(self) -> str:
        return f"frozenset({{{', '.join(map(repr, self))}}})"

    def __reduce__(self) -> tuple[Any, ...]:
        return frozenset, (list(self),)


def reduce_ordered_set(items: set[Any] | frozenset[Any], encoder: "Encoder") -> Reduction | None:
    """Return a reduction that keeps the order of `items`, or None if they are to be encoded sorted."""
    context = encoder.context
    if context.sorts_sets:
        return None
    is_mutable, is_variable = isinstance(items, set), context.namespace is not None
    sharing = Sharing.ALIASED if is_mutable else Sharing.IGNORED
    can_grow = is_mutable and id(items) not in context.unordered_ids
    if (is_variable or context.keeps_set_tables or (can_grow and _has_value_hashes(items, set()))) and (
        reduction := _reduce_with_table(items, encoder)
    ):
        encoder.findings.has_random_order |= not is_variable
        return reduction._replace(sharing=sharing)
    if len(items) < 2:
        return None
    if _has_reproducible_hashes(items):
        # A script with another hash seed may load it.
        is_portable = _has_value_hashes(items, set()) or _is_in_library_object(encoder)
        if not is_variable and is_portable and list(set(encoder.sort_items(items))) == list(items):
            return None
        return Reduction(restore_set if is_mutable else restore_frozenset, tuple(items), sharing=sharing)
    if context.is_digest_only:
        return None
    if not is_variable:
        if (
            id(items) in context.unordered_ids
            or not _has_value_hashes(items)
            or _is_in_library_object(encoder)
        ):
            return None
        encoder.findings.has_random_order = True
        return Reduction(restore_set if is_mutable else restore_frozenset, tuple(items), sharing=sharing)
    # A library's own sets of objects are sorted, or its values would differ each time that they are built.
    if id(items) not in context.variable_ids and not any(map(_is_user_item, items)):
        return None
    if is_mutable:  # An item may refer back to the set.
        return Reduction(OrderedSet, (), tuple(items), state_setter=OrderedSet.__init__)
    return Reduction(OrderedFrozenSet, (tuple(items),), sharing=sharing)


def _reduce_with_table(items: set[Any] | frozenset[Any], encoder: "Encoder") -> Reduction | None:
    """Return a reduction that keeps the hash table of `items`, if a new set of them has another one.

    The sets inside a library's objects keep only their order, because loading may copy them.
    """
    cls, is_whole_value = type(items), id(items) in encoder.context.variable_ids
    if _is_in_library_object(encoder):
        return None
    if cls not in (set, frozenset) or not (items or is_whole_value) or not _has_reproducible_hashes(items):
        return None
    values, table = tuple(items), read_table(items)
    if tuple(rebuilt := cls(values)) == values and read_table(rebuilt) == table:
        return None
    return Reduction(restore_table, (cls, values, *table))


def _is_in_library_object(encoder: "Encoder") -> bool:
    modules = (str(holder.__module__) for holder in encoder.enclosing_types)
    return not all(get_package(name) in sys.stdlib_module_names or is_user_module(name) for name in modules)


def find_unordered_globals(findings: Findings) -> set[int]:
    """Return the ids of the sets among the globals of a payload whose code only tests membership in them."""
    if findings.complete_scope_ids:
        return set()
    names = {name for code in findings.code_objects for name in _list_used_names(code)}
    sets = {name: value for name, value in findings.global_values.items() if type(value) in (set, frozenset)}
    used_ids = {id(value) for name, value in sets.items() if name.rpartition(".")[2] in names}
    return set(map(id, sets.values())) - used_ids


def uses_order(findings: Findings, names: Collection[object]) -> bool:
    """Return whether the code in `findings` uses one of `names` other than in a membership test."""
    return any(not _list_used_names(code).isdisjoint(names) for code in findings.code_objects)


@functools.lru_cache(maxsize=1024)
def _list_used_names(code: CodeType) -> set[str]:
    """Return the globals and attributes that `code` uses other than as the right operand of `in`."""
    instructions = (item for nested in iterate_code(code) for item in iterate_instructions(nested))
    pairs = itertools.pairwise(instructions)
    return {
        item.argval
        for item, following in pairs
        if item.opcode in dis.hasname and following.opname != "CONTAINS_OP"
    }


def restore_table(cls: type, items: tuple[Any, ...], slots: bytes, finger: int) -> Any:
    if (result := build_with_table(cls, items, SetTable(slots, finger))) is not None:
        return result
    return restore_set(*items) if cls is set else restore_frozenset(*items)


def restore_set(*items: Any) -> Any:
    return _build_set(set, OrderedSet, items)


def restore_frozenset(*items: Any) -> Any:
    return _build_set(frozenset, OrderedFrozenSet, items)


def _build_set(exact_type: type, ordered_type: type, items: tuple[Any, ...]) -> Any:
    """Return an `exact_type` if one of a few constructions iterates as `items`, or if they hash by id."""
    sorted_items = sorted(items) if set(map(type, items)) == {str} else items
    for source in (items, dict.fromkeys(items), items[::-1], sorted_items):
        if tuple(candidate := exact_type(source)) == items:
            return candidate
    return ordered_type(items) if _has_value_hashes(items) else candidate


def _has_reproducible_hashes(items: Collection[Any]) -> bool:
    """Return whether the hashes of `items` are the same in every kernel and task, and in this process."""
    return _has_value_hashes(items, set() if sys.flags.hash_randomization else _SEEDED_HASH_TYPES)


def _has_value_hashes(items: Collection[Any], seeded_types: set[str] = _SEEDED_HASH_TYPES) -> bool:
    """Return whether `items` are numbers, instances of `seeded_types`, or tuples and frozensets of those."""
    for item_type in set(map(type, items)):
        if issubclass(item_type, tuple | frozenset):
            if not all(_has_value_hashes(item, seeded_types) for item in items if type(item) is item_type):
                return False
        elif not issubclass(item_type, numbers.Number) and seeded_types.isdisjoint(
            base.__name__ for base in item_type.__mro__
        ):
            return False
    return all(item == item for item in items)  # The hash of NaN is its address.


def _is_user_item(item: object) -> bool:
    """Return whether `item` is or holds a missing value or an instance of a user's class."""
    if isinstance(item, tuple | frozenset):
        return any(map(_is_user_item, item))
    return item is None or (isinstance(item, float) and item != item) or is_user_module(type(item).__module__)
