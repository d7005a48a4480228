"""Finding the objects that native code holds.

A database connection can keep a notebook's array, and an optimizer its callback. The garbage collector does
not show such references, so the array would be saved alone, and a write to the restored copy would not reach
the replayed connection. Reference counts do show them: an object with more references than the Python heap
accounts for is held by native code. They do not show the holder, so the caller has to assume one.
"""

import collections
import gc
import itertools
import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any

import msgspec

# These lead to the whole heap, whose search takes seconds.
_DEFINITION_TYPES = (type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType)

# By id, the references that the roots did not account for at the last search of the whole heap, and whether
# native code held one. That search is repeated only if the count has changed.
_search_results: dict[int, tuple[int, bool]] = {}


def find_natively_held(objects: dict[int, object], roots: list[object]) -> dict[int, object]:
    """Return those of `objects`, by id, with a reference that neither `roots` nor a module leads to.

    `roots` must lead to every local variable of the callers that references one of `objects`.
    """
    start = [objects, roots, sys]
    visited: dict[int, Any] = {id(start): start}
    counts, definition_ids = collections.Counter[int](), list[int]()

    def count_unexplained(object_ids: Iterable[int]) -> dict[int, int]:
        # The argument of `getrefcount` is one more reference.
        pairs = ((key, sys.getrefcount(objects[key]) - counts[key] - 1) for key in object_ids)
        return {key: count for key, count in pairs if count > 0}

    def search_heap(level_ids: list[int], object_ids: Iterable[int], is_whole: bool) -> dict[int, int]:
        unexplained = count_unexplained(object_ids)
        while level_ids and unexplained:
            referent_ids, level_ids = _visit_referents(level_ids, visited)
            counts.update(filter(objects.__contains__, referent_ids + level_ids))  # `visited` has one too.
            unexplained = count_unexplained(unexplained)
            if not is_whole:
                deferred = {key for key in level_ids if issubclass(type(visited[key]), _DEFINITION_TYPES)}
                definition_ids.extend(deferred)
                level_ids = [key for key in level_ids if key not in deferred]
        return unexplained

    def select_unknown(unexplained: dict[int, int]) -> list[int]:
        return [key for key, count in unexplained.items() if _search_results.get(key, (0,))[0] != count]

    unexplained = search_heap([id(start)], objects, is_whole=False)
    if select_unknown(unexplained):
        gc.collect()  # Garbage holds references that no search finds.
        unknown_ids = select_unknown(unexplained := count_unexplained(unexplained))
        held_ids = search_heap(definition_ids, unknown_ids, is_whole=True)
        _search_results.update({key: (unexplained[key], key in held_ids) for key in unknown_ids})
    return {key: objects[key] for key in unexplained if _search_results[key][1]}


def _visit_referents(level_ids: list[int], visited: dict[int, Any]) -> tuple[list[int], list[int]]:
    """Add the referents of `level_ids` to `visited`. Return the ids of all, and of the new ones."""
    level = list(map(visited.__getitem__, level_ids))
    referents = gc.get_referents(*level)
    # The garbage collector lists no referents for arrays, or for recell's structs with `gc=False`.
    for struct in _select_instances(level, msgspec.Struct):
        referents += () if struct.__struct_config__.gc else msgspec.structs.astuple(struct)
    if array_type := getattr(sys.modules.get("numpy"), "ndarray", None):
        for array in _select_instances(level, array_type):
            if (base := array_type.base.__get__(array)) is not None:
                referents.append(base)
            elif array_type.dtype.__get__(array).kind == "O":
                referents.extend(array_type.flat.__get__(array))
    referent_ids = list(map(id, referents))
    found = dict(zip(referent_ids, referents, strict=True))
    new_ids = list(itertools.filterfalse(visited.__contains__, found))
    visited.update(found)
    return referent_ids, new_ids


def _select_instances(items: list[Any], base: type) -> Iterator[Any]:
    """Unlike `isinstance`, this runs no code of the items or their classes."""
    is_selected = map(type.__subclasscheck__, itertools.repeat(base), map(type, items))
    return itertools.compress(items, is_selected)
