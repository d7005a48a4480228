"""Task arguments as they travel to a worker."""

import copy
import operator
from collections.abc import Callable, Iterable
from typing import Any, TypeAlias

import msgspec

from recell.formats.content import STORED_TAG, Content


class InputSlot(msgspec.Struct, frozen=True):
    """Placeholder for the value of `inputs[start]`, or for the list `inputs[start:stop]`."""

    start: int
    stop: int | None = None


class Composite(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """An argument that holds Refs. `template` is a value with InputSlots in its lists, tuples and dicts."""

    template: Content
    inputs: list[Content]


Argument: TypeAlias = Content | Composite


def list_stored_contents(arguments: Iterable[Argument]) -> list[Content]:
    contents: list[Content] = []
    for argument in arguments:
        if isinstance(argument, Composite):
            contents += list_stored_contents([argument.template, *argument.inputs])
        elif argument >= STORED_TAG:
            contents.append(argument)
    return contents


def replace_leaves(value: Any, leaf_types: tuple[type, ...], replace: Callable[[Any], Any]) -> Any:
    """Return `value` with `replace` applied to the `leaf_types` instances in its lists, tuples and dicts.

    A container without such a leaf is returned itself, and shared containers stay shared.
    """
    visited_types = (list, tuple, dict, *leaf_types)
    replacements: dict[int, Any] = {}

    def visit(item: Any) -> Any:
        if isinstance(item, leaf_types):
            return replace(item)
        if id(item) in replacements:
            return replacements[id(item)]
        replacements[id(item)] = item
        children = item.values() if isinstance(item, dict) else item
        if not any(issubclass(child_type, visited_types) for child_type in set(map(type, children))):
            return item
        replaced = [visit(child) if isinstance(child, visited_types) else child for child in children]
        if any(map(operator.is_not, children, replaced)):
            replacements[id(item)] = _rebuild_container(item, replaced)
        return replacements[id(item)]

    return visit(value) if isinstance(value, visited_types) else value


def fill_template(template: Any, inputs: list[Any]) -> Any:
    """Return the argument that a Composite's deserialized `template` and `inputs` describe."""
    return replace_leaves(
        template,
        (InputSlot,),
        lambda slot: inputs[slot.start] if slot.stop is None else inputs[slot.start : slot.stop],
    )


def _rebuild_container(container: Any, children: list[Any]) -> Any:
    if isinstance(container, tuple):
        return tuple.__new__(type(container), children)
    rebuilt = copy.copy(container)
    if isinstance(container, dict):
        for key, child in zip(container, children, strict=True):
            rebuilt[key] = child
    else:
        rebuilt[:] = children
    return rebuilt
