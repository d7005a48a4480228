"""Tells the changes that user code asked for from those that a library makes to its caches.

Both leave the same kind of entry. The code differs: it names what it changes (journal/task-settings.md).
"""

import dis
import functools
import inspect
import itertools
import types
from collections.abc import Iterator

from recell.fingerprint.attribute_names import AttributeNames
from recell.formats.instructions import iterate_instructions
from recell.tracing.library_state.containers import ATTRIBUTES_KEY, FIELDS, NAMESPACE, get_attribute_dict
from recell.tracing.library_state.nodes import Node
from recell.tracing.library_state.owners import get_class_bases

_DICTIONARY_KEYS = ("__dict__", ATTRIBUTES_KEY)
_SUSPENDING_FLAGS = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR

# Those of all cells, scripts and local modules that this process has run.
user_names = AttributeNames()


def has_attributes(node: Node) -> bool:
    """Return whether the keys of `node` are names of attributes, and not the keys of a container."""
    return node.accessor in (NAMESPACE, FIELDS) or (type(node.key) is str and node.key in _DICTIONARY_KEYS)


def list_attribute_names(path: list[Node], key: object) -> list[object]:
    """Return the attributes that lead from the module of `path` to its last node's item `key`."""
    keys = [*(node.key for node in path[1:]), key]
    return [
        name
        for owner, name in zip(path, keys, strict=True)
        if has_attributes(owner) and name not in _DICTIONARY_KEYS
    ]


def is_assigned_by_user(path: list[Node], key: object) -> bool:
    """Return whether user code stores the attribute `key` of the end of `path`, or changes that container."""
    *owners, name = list_attribute_names(path, key)
    changed_names = user_names.stored if has_attributes(path[-1]) else user_names.mutated
    return name in changed_names and user_names.accessed.issuperset(owners)


def is_filled_by_procedure(path: list[Node]) -> bool:
    """Return whether user code names a function that returns nothing, and names the container at `path`.

    A function that fills a cache does so for the value that it returns.
    """
    name = list_attribute_names(path, None)[-1]
    return not has_attributes(path[-1]) and any(
        name in code.co_names and _is_procedure(code) for code in _iterate_called_code(path)
    )


def _iterate_called_code(path: list[Node]) -> Iterator[types.CodeType]:
    """Yield the code of those functions and methods of the objects on `path` that user code names."""
    classes = (base for node in path[1:] for base in get_class_bases(type(node.value)))
    for scope in [
        *(node.items for node in path if node.accessor is NAMESPACE),
        *map(get_attribute_dict, classes),
    ]:
        for name in scope.keys() & user_names.accessed:
            value = scope[name]
            function = value.__func__ if type(value) in (classmethod, staticmethod) else value
            if type(function) is types.FunctionType:
                yield function.__code__


@functools.cache
def _is_procedure(code: types.CodeType) -> bool:
    returned = (
        previous if item.opname == "RETURN_VALUE" else item
        for previous, item in itertools.pairwise(iterate_instructions(code))
        if item.opname in ("RETURN_VALUE", "RETURN_CONST")
    )
    return not code.co_flags & _SUSPENDING_FLAGS and all(
        item.opcode in dis.hasconst and item.argval is None for item in returned
    )
