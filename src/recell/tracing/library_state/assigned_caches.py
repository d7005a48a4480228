"""Finds what user code assigns in libraries under names that are not watched (journal/task-settings.md)."""

import functools
import inspect
import sys
import tempfile
from collections.abc import Iterator, Set
from types import ModuleType
from typing import Any

from recell.fingerprint.modules import is_user_module
from recell.fingerprint.task_patches import Absent, Setting, required_settings, unwatched_settings
from recell.formats.module_names import get_package
from recell.libraries.packages import is_audited
from recell.tracing.library_state.exemptions import is_cache, list_caching_packages
from recell.tracing.library_state.named_changes import user_names
from recell.tracing.library_state.owners import get_class_module


def list_assigned_caches(packages: Set[str]) -> list[Setting]:
    """Return the present values of the unwatched attributes of `packages` that a statement assigns."""
    settings: dict[tuple[str, tuple[str, ...]], Any] = {}
    for root_name, *owner_names, name in user_names.stored_paths:
        is_candidate = "astropy" in packages or not packages.isdisjoint(list_caching_packages(name))
        for owner in _iterate_roots(root_name) if is_candidate else ():
            for owner_name in owner_names:
                owner = inspect.getattr_static(owner, owner_name, None)
            is_option = _is_astropy_option(owner, name)
            if not (is_option or is_cache(owner, name)) or not (address := _find_address(owner)):
                continue
            module_name, keys = address
            if get_package(module_name) in packages and is_audited(get_package(module_name)):
                value = (
                    getattr(owner, name) if is_option else getattr(owner, "__dict__", {}).get(name, Absent)
                )
                if value is not Absent and not _is_default_temporary_directory(owner, name, value):
                    settings[module_name, (*keys, name)] = value
    required_settings.update({key: key[1][-1] for key in settings})
    unwatched_settings.update(settings)
    return [(*key, value, None) for key, value in sorted(settings.items())]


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


def _is_astropy_option(owner: object, name: str) -> bool:
    """The descriptors of a `conf` keep their values in a cache of configuration files."""
    item_class = getattr(sys.modules.get("astropy.config.configuration"), "ConfigItem", ())
    return issubclass(type(inspect.getattr_static(type(owner), name, None)), item_class)


def _is_default_temporary_directory(owner: object, name: str, value: object) -> bool:
    """`gettempdir` assigns this machine's directory, in place of which a worker uses its own."""
    if owner is not tempfile or name != "tempdir":
        return False
    return value is None or value == vars(tempfile)["_candidate_tempdir_list"]()[0].rstrip("/")
