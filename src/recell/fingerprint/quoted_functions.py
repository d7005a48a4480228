"""The user's functions that a string calls, as the formula `y ~ scale(x)` does.

Any library may evaluate a string in its caller's frame. A task's scope has only the globals that its code
names. A missing variable then raises an error, but a missing function can be replaced silently by the
library's own of that name. A string argument therefore carries those functions, and binds them in the task's
scope when it loads. They are part of that argument's identity, and of no other task's.
"""

import functools
import gc
import itertools
import re
import sys
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NoReturn

import msgspec

from recell.fingerprint.addresses import take_unvisited
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.modules import ModuleSnapshot
from recell.fingerprint.registry import Reduction, make_call, register_reducer
from recell.formats.arguments import replace_leaves
from recell.formats.errors import SerializationError

_CALL = re.compile(r"(?<![\w.])(\w+)\(")
_CONTAINER_TYPES = frozenset({dict, list, tuple})

# The scope and the name of each function that the arguments of the running task have bound.
_bindings: list[tuple[dict[str, Any], str]] = []


class _QuotingString(msgspec.Struct):
    """Stands for `text`. `functions` has the module name, global name and value of those that it calls."""

    text: str
    functions: tuple[tuple[str, str, object], ...]


def find_called_names(values: Iterable[object], scope: dict[str, Any]) -> set[str]:
    """Return the names of the functions in `scope` that the strings among `values` call."""
    text = " ".join(item for item in values if type(item) is str and "(" in item)
    return {name for name in set(_CALL.findall(text)) if callable(scope.get(name))}


def attach_functions(
    values: Sequence[Any], scopes: Sequence[dict[str, Any]], check_serializable: Callable[[object], object]
) -> Sequence[Any]:
    """Return the arguments `values`, whose strings now carry the functions of `scopes` that they call."""
    strings = _list_strings(values)
    if not (scopes := [scope for scope in scopes if find_called_names(strings, scope)]):
        return values

    @functools.cache
    def replace_unserializable(scope_index: int, name: str) -> object:
        try:
            check_serializable(function := scopes[scope_index][name])
        except SerializationError as error:  # The string may be only a label.
            return functools.partial(raise_unavailable, f"The task needs {name}. {error}")
        return function

    def convert_string(text: str) -> object:
        functions = tuple(
            (scope["__name__"], name, replace_unserializable(index, name))
            for index, scope in enumerate(scopes)
            for name in sorted(find_called_names([text], scope))
        )
        return _QuotingString(text, functions) if functions else text

    return [replace_leaves(value, (str,), convert_string) for value in values]


def bind_functions(text: str, functions: Iterable[tuple[str, str, object]]) -> str:
    for module_name, name, function in functions:
        if type(module := sys.modules.get(module_name)) is ModuleSnapshot and name not in vars(module):
            vars(module)[name] = function
            _bindings.append((vars(module), name))
    return text


def count_bindings() -> int:
    return len(_bindings)


def unbind_functions(retained_count: int = 0) -> None:
    """Undo all but the first `retained_count` bindings, as before the arguments of another task load."""
    while len(_bindings) > retained_count:
        scope, name = _bindings.pop()
        scope.pop(name, None)


def raise_unavailable(message: str, /, *arguments: object, **keywords: object) -> NoReturn:
    raise SerializationError(message)


def _list_strings(values: Sequence[Any]) -> list[str]:
    """Return the strings with a parenthesis among `values`, and in their containers."""
    strings: list[str] = []
    visited_ids: set[int] = set()
    while values:
        classes = set(map(type, values))
        if str in classes:
            strings += [value for value in values if type(value) is str and "(" in value]
        if classes.isdisjoint(_CONTAINER_TYPES):
            break
        is_container = map(_CONTAINER_TYPES.__contains__, map(type, values))
        containers = list(itertools.compress(values, is_container))
        values = gc.get_referents(*take_unvisited(containers, visited_ids))
    return strings


@register_reducer(_QuotingString)
def _reduce_quoting_string(string: _QuotingString, encoder: Encoder) -> Reduction:
    return make_call(bind_functions, string.text, string.functions)
