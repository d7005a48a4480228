"""Finds what user code assigns in libraries under names that are not watched (journal/task-settings.md)."""

import functools
import inspect
import sys
import tempfile
from collections import defaultdict, deque
from collections.abc import Iterator, Set
from types import ModuleType
from typing import Any, NamedTuple

from recell.fingerprint.attribute_names import PARAMETER
from recell.fingerprint.modules import is_user_module
from recell.fingerprint.task_patches import (
    ALL_ITEMS,
    Setting,
    Unsendable,
    required_settings,
    unwatched_settings,
)
from recell.formats.module_names import get_package
from recell.libraries.packages import is_audited
from recell.tracing.library_state.exemptions import (
    TRACKED_ELSEWHERE,
    is_cache,
    list_cache_names,
    list_caching_packages,
)
from recell.tracing.library_state.named_changes import user_names
from recell.tracing.library_state.nodes import is_literal
from recell.tracing.library_state.owners import get_class_module


class _Attribute(NamedTuple):
    """A global or an imported module has no `owner` and no `name`."""

    owner: Any
    name: str
    value: Any


_Path = tuple[str, ...]
_Aliases = dict[str, dict[object, _Attribute]]


def list_assigned_caches(packages: Set[str]) -> list[Setting]:
    """Return the present values of the unwatched attributes of `packages` that user code may have changed."""
    settings: dict[tuple[str, tuple[Any, ...]], Any] = {}
    stores_attributes = (
        "astropy" in packages
        or user_names.may_store_computed_names()
        or any(not packages.isdisjoint(list_caching_packages(name)) for name in user_names.stored)
    )
    if not stores_attributes and all(
        map(packages.isdisjoint, map(list_caching_packages, user_names.accessed))
    ):
        return []
    aliases = _resolve_aliases()
    for path in user_names.paths if stores_attributes else ():
        for _, _, owner in _iterate_attributes(path, aliases):
            if address := _find_caching_address(owner, packages):
                module_name, keys = address
                for name, value in _list_stored_attributes(owner, path in user_names.reflected_paths):
                    settings[module_name, (*keys, name)] = value
                    required_settings[module_name, (*keys, name)] = name
    for path in _list_mutated_paths():
        is_candidate = len(path) == 1 or not packages.isdisjoint(list_caching_packages(path[-1]))
        for owner, name, _ in _iterate_attributes(path, aliases) if is_candidate else ():
            if name and is_cache(owner, name) and (address := _find_caching_address(owner, packages)):
                module_name, keys = address
                is_tracked = f"{module_name}:{name}" in TRACKED_ELSEWHERE
                for key, value in () if is_tracked else _list_items(getattr(owner, "__dict__", {}).get(name)):
                    settings[module_name, (*keys, name, key)] = value
                    required_settings[module_name, (*keys, name, key)] = name
    unwatched_settings.update(settings)
    return [(*key, value, None) for key, value in sorted(settings.items(), key=lambda item: repr(item[0]))]


def list_mutated_containers(names: Set[str]) -> list[object]:
    """Return the containers with one of the attribute `names` in which user code stores, at any depth."""
    if not (names := names & user_names.mutated):
        return []
    aliases, paths = _resolve_aliases(), (path for path in user_names.paths if path[-1] in names)
    return [item.value for path in paths for item in _iterate_attributes(path, aliases)]


def _list_mutated_paths() -> set[_Path]:
    """Return the paths of user code whose items it may store."""
    roots = user_names.mutated_roots
    paths = {path for path in user_names.paths if path[-1] in user_names.mutated}
    return paths | (user_names.paths if PARAMETER in roots else {(root,) for root in roots})


def _resolve_aliases() -> _Aliases:
    """Return what the bindings of user code, in chains of any length, may assign to each variable.

    A chain has each binding once, so `node = node.next` does not traverse the user's data.
    """
    bindings_by_root = defaultdict[str, list[tuple[str, _Path]]](list)
    for binding in user_names.bindings:
        bindings_by_root[binding[1][0]].append(binding)
    aliases: _Aliases = defaultdict(dict)
    pending = deque(
        (name, root, frozenset[object]()) for name in bindings_by_root for root in _iterate_roots(name)
    )
    while pending:
        name, source, chain = pending.popleft()
        for variable, path in (item for item in bindings_by_root.get(name, ()) if item not in chain):
            target = _follow_names(source, path[1:])
            key = id(target.owner), target.name, id(target.value)
            if target.value is not None and key not in aliases[variable]:
                aliases[variable][key] = target
                pending.append((variable, target, chain | {(variable, path)}))
    return aliases


def _iterate_attributes(path: _Path, aliases: _Aliases) -> Iterator[_Attribute]:
    """Yield each attribute that `path` may denote."""
    for root in (*_iterate_roots(path[0]), *aliases.get(path[0], {}).values()):
        yield _follow_names(root, path[1:])


def _follow_names(attribute: _Attribute, names: _Path) -> _Attribute:
    for name in names:
        attribute = _Attribute(attribute.value, name, inspect.getattr_static(attribute.value, name, None))
    return attribute


def _find_caching_address(owner: object, packages: Set[str]) -> tuple[str, _Path] | None:
    """Return the address of `owner`, if it is in the audited `packages` and has unwatched attributes."""
    if (list_cache_names(owner) or _list_astropy_options(owner)) and (address := _find_address(owner)):
        package = get_package(address[0])
        return address if package in packages and is_audited(package) else None
    return None


def _list_stored_attributes(owner: Any, is_reflected: bool) -> list[tuple[str, Any]]:
    """Return the unwatched attributes of `owner` that code stores, and any public one if `is_reflected`."""
    attributes = getattr(owner, "__dict__", {})
    values = {name: attributes[name] for name in list_cache_names(owner) if name in attributes}
    values |= {name: getattr(owner, name) for name in _list_astropy_options(owner)}
    is_reflective = user_names.may_store_computed_names()
    return [
        (name, value)
        for name, value in values.items()
        if name in user_names.stored
        or (is_reflective and name in user_names.accessed)
        or (is_reflected and name[0] != "_")
        if not (issubclass(type(value), ModuleType) or _is_default_temporary_directory(owner, name, value))
    ]


def _list_items(container: object) -> list[tuple[Any, Any]]:
    if type(container) in (list, set):
        return [(ALL_ITEMS, container)]
    if not isinstance(container, dict):
        return [(ALL_ITEMS, Unsendable)] if hasattr(type(container), "__setitem__") else []
    items = list(dict.items(container))
    is_addressable = all(is_literal(key) or issubclass(type(key), type) for key, _ in items)
    return items if is_addressable else [(ALL_ITEMS, Unsendable)]


def _iterate_roots(name: str) -> Iterator[_Attribute]:
    """Yield the objects that the global `name` has in user modules, or that an import of it would have."""
    if (module := sys.modules.get(name)) is not None:
        yield _Attribute(None, "", module)
    for module_name in _list_user_modules(len(sys.modules)):
        if (value := dict.get(getattr(sys.modules.get(module_name), "__dict__", {}), name)) is not None:
            yield _Attribute(None, "", value)


@functools.lru_cache(maxsize=1)
def _list_user_modules(module_count: int) -> list[str]:
    """`module_count` only keys the cache."""
    return list(filter(is_user_module, list(sys.modules)))


def _find_address(owner: Any) -> tuple[str, tuple[str, ...]] | None:
    """Return the module and the attributes that lead to `owner`. An instance must be in that of its class."""
    if issubclass(type(owner), ModuleType):
        return owner.__name__, ()
    module_name = get_class_module(owner if issubclass(type(owner), type) else type(owner))
    items = list(getattr(sys.modules.get(module_name), "__dict__", {}).items())
    return next(((module_name, (name,)) for name, value in items if value is owner), None)


def _list_astropy_options(owner: object) -> list[str]:
    """The descriptors of a `conf` keep their values in a cache of configuration files."""
    item_class = getattr(sys.modules.get("astropy.config.configuration"), "ConfigItem", None)
    items = vars(type(owner)).items() if item_class else ()
    return [name for name, value in items if item_class and issubclass(type(value), item_class)]


def _is_default_temporary_directory(owner: object, name: str, value: object) -> bool:
    """`gettempdir` assigns this machine's directory, in place of which a worker uses its own."""
    if owner is not tempfile or name != "tempdir":
        return False
    return value is None or value == vars(tempfile)["_candidate_tempdir_list"]()[0].rstrip("/")
