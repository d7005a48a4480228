"""Finds what user code assigns in libraries under names that are not watched (journal/task-settings.md)."""

import functools
import inspect
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator, Sequence, Set
from types import ModuleType
from typing import Any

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

_Path = tuple[str, ...]
_MAX_ALIAS_DEPTH = 3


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
    paths, reflected_paths, mutated_paths = _expand_paths()
    for path in paths if stores_attributes else ():
        for owner, (module_name, keys) in _iterate_owners(path, packages):
            for name, value in _list_stored_attributes(owner, path in reflected_paths):
                settings[module_name, (*keys, name)] = value
                required_settings[module_name, (*keys, name)] = name
    for *owner_path, name in mutated_paths:
        is_candidate = owner_path and not packages.isdisjoint(list_caching_packages(name))
        for owner, (module_name, keys) in _iterate_owners(owner_path, packages) if is_candidate else ():
            container = getattr(owner, "__dict__", {}).get(name) if is_cache(owner, name) else None
            is_tracked = f"{module_name}:{name}" in TRACKED_ELSEWHERE
            for key, value in () if is_tracked else _list_items(container):
                settings[module_name, (*keys, name, key)] = value
                required_settings[module_name, (*keys, name, key)] = name
    unwatched_settings.update(settings)
    return [(*key, value, None) for key, value in sorted(settings.items(), key=lambda item: repr(item[0]))]


def _expand_paths() -> tuple[set[_Path], ...]:
    """Return all paths of user code, the reflected ones, and those whose items it may store."""
    targets: defaultdict[str, list[_Path]] = defaultdict(list)
    for variable, path in user_names.bindings:
        targets[variable].append(path)

    def resolve_aliases(paths: set[_Path]) -> set[_Path]:
        for _ in range(_MAX_ALIAS_DEPTH):
            paths = paths | {(*target, *path[1:]) for path in paths for target in targets.get(path[0], ())}
        return paths

    roots = user_names.mutated_roots
    mutated_paths = {path for path in user_names.paths if path[-1] in user_names.mutated}
    mutated_paths |= user_names.paths if PARAMETER in roots else {(root,) for root in roots}
    return tuple(map(resolve_aliases, (user_names.paths, user_names.reflected_paths, mutated_paths)))


def _iterate_owners(path: Sequence[str], packages: Set[str]) -> Iterator[tuple[Any, tuple[str, _Path]]]:
    """Yield each object of the audited `packages` that `path` may denote, with its address."""
    for owner in _iterate_roots(path[0]):
        for name in path[1:]:
            owner = inspect.getattr_static(owner, name, None)
        if (list_cache_names(owner) or _list_astropy_options(owner)) and (address := _find_address(owner)):
            package = get_package(address[0])
            yield from [(owner, address)] if package in packages and is_audited(package) else ()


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


def _iterate_roots(name: str) -> Iterator[object]:
    """Yield the objects that the global `name` has in user modules, or that an import of it would have."""
    yield sys.modules.get(name)
    for module_name in _list_user_modules(len(sys.modules)):
        if (value := dict.get(getattr(sys.modules.get(module_name), "__dict__", {}), name)) is not None:
            yield value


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
