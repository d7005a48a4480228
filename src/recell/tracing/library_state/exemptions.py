"""The data of libraries that is not watched, because it is a cache or because other code tracks it."""

# ruff: noqa: SIM905

import functools
import types

from recell.formats.module_names import get_package
from recell.libraries.known_caches import KNOWN_CACHES
from recell.tracing.library_state.owners import (
    find_defining_package,
    get_class_bases,
    get_class_module,
    get_class_name,
    get_class_package,
)

# The interpreter and common libraries add these to modules and classes as they are used.
BOOKKEEPING_NAMES = frozenset(
    """
    __all__ __annotations__ __builtins__ __dataclass_fields__ __loader__ __orig_bases__ __parameters__
    __path__ __pyx_capi__ __slotnames__ __slots__ __spec__ __test__ __warningregistry__
    open_dataset_parameters
    """.split()
)
# These objects are not watched in any package that references them.
TRACKED_ELSEWHERE = frozenset(
    """
    copyreg:dispatch_table dask.config:config linecache:cache matplotlib:rcParams numpy.random.mtrand:_rand
    os:environ os:environb pandas._config.config:_global_config posix:environ random:_inst sys:argv
    sys:meta_path sys:modules sys:path sys:path_hooks sys:path_importer_cache warnings:filters
    xarray.core.options:OPTIONS fsspec.config:conf
    """.split()
)


def is_exempt_module(module_name: str) -> bool:
    return f"{module_name}.".startswith(_list_exempt_prefixes(get_package(module_name)))


def is_exempt_class(cls: type) -> bool:
    """Return whether no attribute of the instances of `cls` is state."""
    return "*" in _list_class_entries(cls) or is_exempt_module(get_class_module(cls))


def is_cache(owner: object, name: str) -> bool:
    """Return whether the attribute `name` of an audited module, class or instance `owner` is no state."""
    return name in list_cache_names(owner)


def list_cache_names(owner: object) -> frozenset[str]:
    """Return the attributes that are no state if the audited module, class or instance `owner` has them."""
    if issubclass(cls := type(owner), types.ModuleType):
        return _list_package_entries(find_defining_package(owner))
    return _list_class_entries(owner if issubclass(cls, type) else cls)


def list_caching_packages(name: str) -> list[str]:
    """Return the packages in which an attribute `name` may be a cache."""
    return _index_cache_names().get(name, [])


@functools.cache
def _index_cache_names() -> dict[str, list[str]]:
    packages_by_name: dict[str, list[str]] = {}
    for package in KNOWN_CACHES:
        for name in {entry.rpartition(".")[2] for entry in _list_package_entries(package) if entry[0] != "."}:
            packages_by_name.setdefault(name, []).append(package)
    return packages_by_name


def is_lazy_registry(owner: object, name: object) -> bool:
    """Return whether audited packages add to the attribute `name` of `owner` as they are used."""
    return type(name) is str and f"{name}+" in list_cache_names(owner)


@functools.cache
def _list_package_entries(package: str) -> frozenset[str]:
    return frozenset(KNOWN_CACHES.get(package, "").split())


@functools.cache
def _list_exempt_prefixes(package: str) -> tuple[str, ...]:
    entries = (entry for entry in _list_package_entries(package) if entry.startswith("."))
    return tuple(f"{package}{entry.rstrip('.')}." for entry in entries)


@functools.cache
def _list_class_entries(cls: type) -> frozenset[str]:
    """Return the attribute names that are listed for `cls` or one of its bases."""
    own_names = _index_class_entries(get_class_package(cls)).get(get_class_name(cls), ())
    return frozenset(own_names).union(*map(_list_class_entries, get_class_bases(cls)[1:]))


@functools.cache
def _index_class_entries(package: str) -> dict[str, list[str]]:
    names_by_class: dict[str, list[str]] = {}
    for class_name, _, name in (entry.rpartition(".") for entry in _list_package_entries(package)):
        names_by_class.setdefault(class_name, []).append(name)
    return names_by_class
