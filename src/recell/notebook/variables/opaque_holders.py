"""Grouping a value with the variables that it may reach through references that no search can follow.

Weak references and native objects do not report their targets. Where the holder of a target is unknown,
each value that could be it counts as one. See journal/bugs/unsaved-holder-misses-edit.md.
"""

import sys
import weakref
from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import Any

from recell.fingerprint.classes import IMMUTABLE_TYPE_FLAG
from recell.fingerprint.instance_state import find_native_base, read_attributes
from recell.fingerprint.registry import find_reducer
from recell.formats.module_names import get_package
from recell.notebook.libraries.names import is_trusted
from recell.notebook.variables.native_references import find_natively_held
from recell.notebook.variables.value_description import ValueDescription
from recell.tracing.library_state.owners import get_class_bases, get_class_module, get_class_package

# The native objects of these share only what `search_references` finds.
_TRANSPARENT_PACKAGES = sys.stdlib_module_names | {"numpy", "pandas"}
_WEAK_TYPES: tuple[Any, ...] = (weakref.ref, *weakref.ProxyTypes)


def link_opaque_holders(descriptions: dict[str, ValueDescription], roots: list[object]) -> set[str]:
    """Add to the `objects` of each of `descriptions` those of the others that it may hold.

    Return the names of the serializable values that may use the memory of an array, which their pickle
    copies. `roots` are as in `find_natively_held`.
    """
    roots = [descriptions, roots]
    _link_native_holders(descriptions.values(), roots)
    if unsaved := [item for item in descriptions.values() if item.variable.error]:
        _link_weak_holders(unsaved, descriptions.values())
        _link_native_peers(unsaved)
    return _link_array_holders(descriptions, roots)


def _link_native_holders(descriptions: Collection[ValueDescription], roots: list[object]) -> None:
    """Let the unserializable values of untrusted libraries share the objects that native code holds."""
    holders = [item for item in descriptions if item.variable.error and _uses_untrusted_library(item)]
    objects = {
        key: value
        for item in (descriptions if holders else ())
        if not (item.variable.error or item.variable.is_definition)
        for key, value in item.objects.items()
    }
    held_objects = find_natively_held(objects, roots) if objects else {}
    for holder in holders:
        holder.objects |= held_objects


def _link_array_holders(descriptions: dict[str, ValueDescription], roots: list[object]) -> set[str]:
    """As `_link_native_holders`, for serializable containers of array data, as `polars.Series(array)` is."""
    names = [
        name
        for name, item in descriptions.items()
        if not item.variable.error and _uses_untrusted_library(item) and _has_native_array(item)
    ]
    array_type = getattr(sys.modules.get("numpy"), "ndarray", ())
    arrays = {
        key: value
        for name, item in (descriptions.items() if names else ())
        if name not in names
        for objects in (item.objects, item.borrowed)
        for key, value in objects.items()
        if issubclass(type(value), array_type)
    }
    if not (held_arrays := find_natively_held(arrays, roots) if arrays else {}):
        return set()
    for name in names:
        descriptions[name].objects |= held_arrays
    return set(names)


def _link_weak_holders(holders: list[ValueDescription], descriptions: Iterable[ValueDescription]) -> None:
    """Let `holders` share the objects to which they have weak references."""
    holders = [
        item
        for item in holders
        if any(issubclass(cls, _WEAK_TYPES) for cls in set(map(type, item.objects.values())))
    ]
    targets = {
        id(reference): target
        for item in (descriptions if holders else ())
        for target in filter(weakref.getweakrefcount, item.objects.values())
        for reference in weakref.getweakrefs(target)
    }
    for holder in holders:
        holder.objects |= {id(targets[key]): targets[key] for key in targets.keys() & holder.objects.keys()}


def _link_native_peers(holders: list[ValueDescription]) -> None:
    """Native objects of one library may share state that is no Python object, as an HDF5 file's do."""
    markers = defaultdict[str, object](object)
    for holder in holders if len(holders) > 1 else ():
        packages = _list_native_packages(holder.objects.values())
        holder.objects |= {id(markers[package]): markers[package] for package in packages}


def _uses_untrusted_library(description: ValueDescription) -> bool:
    return not all(is_trusted(get_package(name)) for name in description.variable.modules)


def _has_native_array(description: ValueDescription) -> bool:
    """Return whether the value has an untrusted library's array that is a native object or wraps one."""
    classes = set(filter(_is_untrusted_array_type, set(map(type, description.objects.values()))))
    arrays = [item for item in description.objects.values() if type(item) in classes] if classes else []
    parts = (part for array in arrays for part in (array, *read_attributes(array).values()))
    return bool(_list_native_packages(parts))


def _is_untrusted_array_type(cls: type) -> bool:
    has_array_interface = any("__array__" in vars(base) for base in get_class_bases(cls))
    return has_array_interface and not is_trusted(get_class_package(cls))


def _list_native_packages(objects: Iterable[object]) -> set[str]:
    return set(filter(None, map(_find_native_package, set(map(type, objects)))))


def _find_native_package(cls: type) -> str:
    """Return the package that defines the opaque native fields of the instances of `cls`, or ""."""
    base = find_native_base(cls)
    package = get_package(get_class_module(base))
    if package == "builtins" and not base.__flags__ & IMMUTABLE_TYPE_FLAG:
        return "an unnamed extension"  # That is the module of a PyO3 class that declares none.
    return "" if package in _TRANSPARENT_PACKAGES or find_reducer(cls) else package
