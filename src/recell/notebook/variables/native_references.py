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
from collections.abc import Callable, Iterator
from typing import Any

import msgspec

# These lead to the whole heap, whose search takes seconds.
_DEFINITION_TYPES = (type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType)

# The ids that a search of the whole heap could not account for. It is not repeated for them.
_confirmed_ids: set[int] = set()


def find_natively_held(objects: dict[int, object], roots: list[object]) -> dict[int, object]:
    """Return those of `objects`, by id, with a reference that neither `roots` nor a module leads to.

    `roots` must lead to every local variable of the callers that references one of `objects`.
    """
    counts = collections.Counter[int]()
    held_ids = list(objects)
    for referent_ids in _iterate_referent_ids(
        [objects, roots], lambda: not _confirmed_ids.issuperset(held_ids)
    ):
        counts.update(filter(objects.__contains__, referent_ids))
        # The argument of `getrefcount` is one more reference.
        if not (held_ids := [key for key in held_ids if sys.getrefcount(objects[key]) > counts[key] + 1]):
            return {}
    _confirmed_ids.update(held_ids)
    return {key: objects[key] for key in held_ids}


def _iterate_referent_ids(roots: list[object], needs_whole_heap: Callable[[], bool]) -> Iterator[list[int]]:
    """Yield, level by level, the id of the target of each reference, including those of this search."""
    visited: dict[int, Any] = {id(roots): roots, id(sys): sys}
    level_ids, definition_ids = [id(roots)], [id(sys)]
    while level_ids:
        referent_ids, level_ids = _visit_referents(level_ids, visited)
        yield referent_ids + level_ids
        if definition_ids:
            deferred_ids = {key for key in level_ids if issubclass(type(visited[key]), _DEFINITION_TYPES)}
            definition_ids += deferred_ids
            if not (level_ids := [key for key in level_ids if key not in deferred_ids]):
                gc.collect()  # Garbage holds references that no search finds.
                yield []
                level_ids, definition_ids = definition_ids if needs_whole_heap() else [], []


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
