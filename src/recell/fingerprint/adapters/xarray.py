"""Reducers for xarray, without caches, lock tokens, file manager ids or absolute paths."""

import enum
import functools
import os
import types
import weakref
from typing import Any

import numpy
import xarray
from xarray.backends import locks
from xarray.backends.common import AbstractDataStore
from xarray.backends.file_manager import FILE_CACHE, CachingFileManager

from recell.fingerprint.adapters.xarray_cache import load_replaced_data
from recell.fingerprint.atoms import ATOM_ENCODERS, is_flat
from recell.fingerprint.bound_managers import manager_checks, set_checked_state
from recell.fingerprint.classes import is_user_class
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.files import bind_relative_path, reduce_file, reduce_path
from recell.fingerprint.open_handles import (
    closed_managers,
    create_closed_manager,
    holds_replaced_file,
    loaded_closed_paths,
    mark_dataset_file,
    record_closed_files,
    replacement_checks,
    unopened_managers,
)
from recell.fingerprint.registry import (
    Reduction,
    Reference,
    Sharing,
    Unaliased,
    make_call,
    reduce_by_protocol,
    reduce_immutable,
    reduce_with_state,
    register_reducer,
)
from recell.formats.module_names import get_package

_STATELESS_ACCESSOR_PACKAGES = frozenset({"cf_xarray", "hvplot", "metpy", "pint_xarray", "xarray"})
_GLOBAL_LOCK_NAMES = ("HDF5_LOCK", "NETCDFC_LOCK")
# For each file manager of a layer that stays loaded, the closers of the datasets that share it.
manager_closers: "weakref.WeakKeyDictionary[Any, weakref.WeakSet[FileCloser]]" = weakref.WeakKeyDictionary()

register_reducer("xarray.core.indexes.PandasIndex", "xarray.core.utils.ReprObject")(reduce_immutable)
register_reducer("xarray.core.indexing.PandasIndexingAdapter", subclasses=True)(reduce_immutable)


def _get_fields(value: object) -> dict[str, Any]:
    state: Any = object.__getstate__(value)
    parts = state if isinstance(state, tuple) else (state,)
    return dict(sorted(item for part in parts if part for item in part.items()))


@register_reducer(xarray.Dataset, xarray.DataArray, xarray.Variable, xarray.IndexVariable)
def _reduce_container(value: object, encoder: Encoder) -> Reduction:
    """Every derived array shares its index coordinates and attribute values, so they are not aliases."""
    fields, is_index = _get_fields(value), isinstance(value, xarray.IndexVariable)
    if is_index:
        encoder.findings.indexes.append(value)
    if (cache := fields.pop("_cache", None)) and (accessors := _reduce_accessors(value, cache)):
        fields["_cache"] = accessors
    if "_data" in fields and not is_index and encoder.context.namespace is None:
        fields["_data"] = load_replaced_data(fields["_data"])
    if "_coord_names" in fields:  # xarray only tests membership in it.
        fields["_coord_names"] = make_call(set, tuple(encoder.sort_items(fields["_coord_names"])))
    if fields.get("_close"):
        fields["_close"] = _replace_closer(value, fields["_close"])
    for name in sorted(fields.keys() & {"_attrs", "_encoding"}):
        if fields[name] is not None:
            fields[name] = _reduce_metadata(fields[name], name == "_encoding", is_index, encoder)
    return reduce_with_state(value, (None, fields), Sharing.PRESERVED if is_index else Sharing.ALIASED)


def _reduce_accessors(owner: object, cache: dict[str, Any]) -> dict[str, object]:
    """Return the cached accessors of `owner` that have state of their own."""
    accessors: dict[str, object] = {}
    for name, accessor in sorted(cache.items()):
        package = get_package(type(accessor).__module__)
        if package == "rioxarray":
            if fields := _get_raster_fields(owner, accessor):
                accessors[name] = reduce_with_state(accessor, fields, Sharing.IGNORED)
        elif package not in _STATELESS_ACCESSOR_PACKAGES and any(
            item is not None and item is not owner for item in _get_fields(accessor).values()
        ):
            accessors[name] = accessor
    return accessors


def _get_raster_fields(owner: Any, accessor: Any) -> dict[str, Any]:
    """Return the fields of a `rio` accessor, or none if a new one would derive the same values."""
    new_accessor = owner.copy(deep=False).rio  # Deriving a value writes to the owner's accessor.
    defaults = vars(new_accessor) | {"_obj": owner}
    changes = {
        name: item for name in ("_x_dim", "_y_dim") if (item := vars(accessor)[name]) != defaults[name]
    }
    for name in ("crs", "nodata"):
        item = vars(accessor).get(f"_{name}")  # False stands for a derived None.
        if item is not None:
            present, derived = None if item is False else item, getattr(new_accessor, name)
            if present != derived and str(present) != str(derived):  # NaN differs from itself.
                changes[f"_{name}"] = item
    return defaults | changes if changes else {}


def _reduce_metadata(metadata: dict[Any, Any], is_encoding: bool, is_index: bool, encoder: Encoder) -> object:
    findings = encoder.findings
    is_shared = encoder.is_attribute_dict_shared(metadata)
    if is_index and not encoder.has_encoded(metadata):
        findings.borrowed[id(metadata)] = findings.objects.pop(id(metadata))
    if encoder.context.namespace is not None and not is_flat(metadata.values()):
        findings.indexes += _find_mutable_parts(metadata)
    if is_shared:
        return metadata
    copy = dict(metadata)
    if is_encoding and "source" in copy:
        copy["source"] = reduce_path(copy["source"])
    return Unaliased(copy, is_borrowed=True) if copy else None


def list_attribute_parts(value: Any) -> list[Any] | None:
    """Return the objects directly inside an attribute value, or None if nothing can change it."""
    if isinstance(value, dict):
        return [part for item in value.items() for part in item]
    if isinstance(value, tuple):
        return list(value) if any(list_attribute_parts(item) is not None for item in value) else None
    if isinstance(value, list | set | bytearray):
        return list(value)
    if isinstance(value, numpy.ndarray):
        return []
    is_record = type(value) is types.SimpleNamespace or is_user_class(type(value))
    return (
        list_attribute_parts(getattr(value, "__dict__", None))
        if is_record and not isinstance(value, enum.Enum)
        else None
    )


def _find_mutable_parts(metadata: dict[Any, Any]) -> list[Any]:
    found: dict[int, Any] = {}
    for value in (pending := list(metadata.values())):
        if (
            type(value) not in ATOM_ENCODERS
            and id(value) not in found
            and (parts := list_attribute_parts(value)) is not None
        ):
            found[id(value)] = value
            pending += parts
    return list(found.values())


def _replace_closer(value: Any, closer: object) -> object:
    """`closer` leads to every file of `value`, which a loaded or chunked dataset does not hold itself."""
    is_dataset = isinstance(value, xarray.Dataset)
    variables = value.variables.values() if is_dataset else [value.variable, *value._coords.values()]
    arrays = [variable._data for variable in variables if not isinstance(variable, xarray.IndexVariable)]
    packages = {
        get_package(type(array).__module__) for array in arrays if not isinstance(array, numpy.ndarray)
    }
    if packages != {"dask"}:
        return closer if packages else None
    files = _list_closer_files(closer)
    if files is None:
        return close_read_only_files
    return FileCloser([path for path, _ in files], all(is_closed for _, is_closed in files))


def _list_closer_files(closer: Any) -> list[tuple[str, bool]] | None:
    """Return the path of each file of `closer` and whether it is closed, or None for an unknown `closer`."""
    if isinstance(closer, FileCloser):
        return [(path, closer.is_closed) for path in closer.paths]
    if isinstance(closer, functools.partial) and closer.func is xarray.backends.api._multi_file_closer:
        parts = [_list_closer_files(item) for item in closer.args[0]]
        return None if None in parts else [item for part in parts for item in part or ()]
    manager = owner = getattr(closer, "__self__", None)
    if isinstance(owner, AbstractDataStore) and get_package(type(owner).__module__) == "xarray":
        manager = getattr(owner, "_manager", None)
        if manager is None:
            return []
    if isinstance(manager, CachingFileManager) and manager._args and isinstance(manager._args[0], str):
        return [(manager._args[0], manager in closed_managers)]
    return None


class FileCloser:
    """The `_close` of a chunked dataset that does not hold the file managers of `paths` itself."""

    def __init__(self, paths: list[str], is_closed: bool = False) -> None:
        self.paths, self.is_closed = paths, is_closed
        if is_closed:
            loaded_closed_paths.get(set()).update(paths)

    def __call__(self) -> None:
        self.is_closed, paths = True, set(self.paths)
        record_closed_files(paths)
        closed_managers.update(item for item in list(unopened_managers) if item._args[0] in paths)
        for manager, closers in list(manager_closers.items()):
            if self in closers and all(item.is_closed for item in closers):
                manager.close()
        close_read_only_files(paths)


@register_reducer(FileCloser)
def _reduce_file_closer(closer: FileCloser, encoder: Encoder) -> Reduction:
    for path in () if closer.is_closed else filter(os.path.isabs, closer.paths):
        mark_dataset_file(path, encoder)
    is_closed = closer.is_closed and encoder.context.namespace is not None
    return make_call(FileCloser, list(map(reduce_path, closer.paths)), is_closed)


def close_read_only_files(paths: set[str] | None = None) -> None:
    """Close `paths`, by default all files that xarray has open for reading, unless it cannot reopen them."""
    kept_keys = {manager._key for manager in list(replacement_checks) if holds_replaced_file(manager)}
    for key in list(FILE_CACHE):
        if key in kept_keys or (paths is not None and paths.isdisjoint(key[1][:1])):
            continue
        if _is_read_only(key[2]) and (file := FILE_CACHE.pop(key, None)) is not None:
            with locks.NETCDFC_LOCK, locks.HDF5_LOCK:
                file.close()


def _is_read_only(mode: object) -> bool:
    return not isinstance(mode, str) or mode in ("r", "rb")


@register_reducer("xarray.core.groupby.GroupBy", subclasses=True)
def _reduce_grouping(grouping: object, encoder: Encoder) -> Reduction:
    """Three fields are derived from the labels and the dimensions on first use."""
    fields = _get_fields(grouping)
    caches = dict.fromkeys(fields.keys() & {"_dims", "_groups", "_sizes"})
    return reduce_with_state(grouping, (None, fields | caches))


@register_reducer(AbstractDataStore, subclasses=True)
def _reduce_data_store(store: object, encoder: Encoder) -> Reduction | Reference:
    if get_package(type(store).__module__) != "xarray":
        return reduce_by_protocol(store)
    fields = {
        name: reduce_path(item) if name == "_filename" else item for name, item in _get_fields(store).items()
    }
    return reduce_with_state(store, Unaliased((None, fields)), Sharing.PRESERVED)


@register_reducer(CachingFileManager)
def _reduce_file_manager(manager: Any, encoder: Encoder) -> Reduction:
    opener, arguments, mode, keyword_arguments, lock, _, *other_state = manager.__getstate__()
    if arguments and isinstance(arguments[0], str | os.PathLike) and os.path.isabs(arguments[0]):
        path = os.fspath(arguments[0])
        is_read_only = _is_read_only(mode)
        if not is_read_only and encoder.context.namespace is not None:
            raise TypeError(f"restoring it would open {path} with mode {mode!r}")
        if holds_replaced_file(manager):
            raise TypeError(f"it has {path} open, which has since been replaced or removed")
        if manager not in closed_managers:
            mark_dataset_file(path, encoder)
        arguments = (reduce_file(path, encoder) if is_read_only else reduce_path(path), *arguments[1:])
    elif arguments and type(arguments[0]) is str and _is_read_only(mode):
        arguments = (make_call(bind_relative_path, arguments[0]), *arguments[1:])
    # A manager id of None makes the restored manager draw a new one, so it never gets a cached handle.
    state = (opener, arguments, mode, dict(keyword_arguments), lock, None, *other_state)
    reduction = reduce_with_state(manager, state, Sharing.PRESERVED)
    if encoder.context.namespace is not None and manager in closed_managers:
        reduction = reduction._replace(function=create_closed_manager)
    if (check := manager_checks.get(manager)) and not encoder.context.is_digest_only:
        reduction = reduction._replace(state=(state, check), state_setter=set_checked_state)
    return reduction


def _find_global_lock_name(lock: object) -> str:
    token = getattr(lock, "token", None)
    return next((name for name in _GLOBAL_LOCK_NAMES if getattr(locks, name).token == token), "")


@register_reducer(locks.SerializableLock)
def _reduce_lock(lock: object, encoder: Encoder) -> Reduction | Reference:
    if name := _find_global_lock_name(lock):
        return Reference(locks.__name__, name)
    return Reduction(locks.SerializableLock, (), sharing=Sharing.PRESERVED)


@register_reducer(locks.CombinedLock)
def _reduce_combined_lock(lock: Any, encoder: Encoder) -> Reduction:
    return make_call(locks.CombinedLock, tuple(sorted(lock.locks, key=_find_global_lock_name)))
