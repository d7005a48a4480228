"""Reducer for the directory store of Zarr 2, with the guarantees of that for Zarr 3 in zarr.py."""

import os
from typing import Any

import numpy
import zarr.storage

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.files import reduce_path
from recell.fingerprint.input_binding import RecordedDirectory, get_binding
from recell.fingerprint.open_handles import require_same_file
from recell.fingerprint.registry import (
    Reduction,
    Reference,
    Sharing,
    reduce_by_protocol,
    reduce_with_state,
    register_reducer,
)
from recell.formats.errors import InputChangedError

DirectoryStore: Any = vars(zarr.storage)["DirectoryStore"]
FSStore: Any = vars(zarr.storage)["FSStore"]


class _CheckedStore(zarr.storage.Store):  # type: ignore[name-defined,misc]
    """Read-only. Each read is checked against `recorded`, or else against the existence of `path`."""

    recorded: RecordedDirectory | None = None

    @property
    def root(self) -> str:
        return str(self.path)

    def listdir(self, path: str | None = None) -> Any:
        self._check_root()
        return super().listdir(path)

    def getitems(self, keys: Any, **options: Any) -> dict[str, Any]:
        return {key: self[key] for key in keys if key in self}

    def __contains__(self, key: str) -> bool:
        data = self._find_saved_content(key)
        return bool(super().__contains__(key) if data is None else data)

    def __getitem__(self, key: str) -> Any:
        with require_same_file(os.path.join(self.path, self._normalize_key(key))):
            if (data := self._find_saved_content(key)) == b"":
                raise KeyError(key)
            return super().__getitem__(key) if data is None else data

    def _find_saved_content(self, key: str) -> bytes | None:
        if self.recorded and (data := self.recorded.get_replacement(self.path, key)) is not None:
            return data
        self._check_root()
        return None

    def _check_root(self) -> None:
        if not os.path.isdir(self.path):
            raise InputChangedError(self.path)

    def _refuse_change(self, *arguments: Any) -> None:
        raise PermissionError(f"Cannot write to {self.path} through a saved value; open the store again")

    __setitem__ = __delitem__ = clear = rename = rmdir = setitems = delitems = _refuse_change


class BoundDirectoryStore(_CheckedStore, DirectoryStore):  # type: ignore[misc]
    pass


class BoundFSStore(_CheckedStore, FSStore):  # type: ignore[misc]
    """`da.from_zarr` and `file://` URLs open a local directory through fsspec."""

    def _find_saved_content(self, key: str) -> bytes | None:
        return super()._find_saved_content(self._normalize_key(key))


@register_reducer(DirectoryStore, BoundDirectoryStore)
def _reduce_directory_store(store: Any, encoder: Encoder) -> Reduction:
    recorded = None if encoder.context.is_digest_only else vars(store).get("recorded")
    has_existed = type(store) is BoundDirectoryStore or os.path.isdir(store.path)
    arguments = (
        reduce_path(store.path),
        store.normalize_keys,
        store._dimension_separator,
        has_existed,
        recorded,
    )
    return Reduction(restore_directory_store, arguments, sharing=Sharing.PRESERVED)


def restore_directory_store(
    path: str,
    normalize_keys: bool,
    separator: str | None,
    has_existed: bool,
    recorded: RecordedDirectory | None,
) -> Any:
    state = {
        "path": os.path.abspath(path),
        "normalize_keys": normalize_keys,
        "_dimension_separator": separator,
    }
    return _create_store(DirectoryStore, BoundDirectoryStore, state, has_existed, recorded)


@register_reducer(FSStore, BoundFSStore)
def _reduce_fsspec_store(store: Any, encoder: Encoder) -> Reduction | Reference:
    if type(store.fs).__name__ != "LocalFileSystem":
        return reduce_by_protocol(store)
    fields = tuple(item for item in sorted(vars(store).items()) if item[0] != "recorded")
    recorded = None if encoder.context.is_digest_only else vars(store).get("recorded")
    has_existed = type(store) is BoundFSStore or os.path.isdir(store.path)
    return Reduction(restore_fsspec_store, (fields, has_existed, recorded), sharing=Sharing.PRESERVED)


def restore_fsspec_store(
    fields: tuple[tuple[str, Any], ...], has_existed: bool, recorded: RecordedDirectory | None
) -> Any:
    return _create_store(FSStore, BoundFSStore, dict(fields), has_existed, recorded)


def _create_store(
    cls: type, bound_cls: type, state: dict[str, Any], has_existed: bool, recorded: RecordedDirectory | None
) -> Any:
    if recorded is None and (binding := get_binding()):
        recorded = binding.find_directory(state["path"])
    is_bound = recorded or (has_existed and not os.path.isdir(state["path"]))
    store: Any = object.__new__(bound_cls if is_bound else cls)
    vars(store).update(state)
    if recorded:
        store.recorded = recorded
    return store


@register_reducer("zarr.core.Array", "zarr.hierarchy.Group")
def _reduce_node(node: Any, encoder: Encoder) -> Reduction:
    """Keep the metadata, as Zarr 3 does. Zarr 2's own pickles read it from the store again."""
    # `_meta_array` only selects the type of array, and its content is uninitialized.
    state = vars(node) | {"_meta_array": numpy.zeros_like(node._meta_array)}
    return reduce_with_state(node, state)._replace(state_setter=set_attributes)


def set_attributes(node: Any, attributes: dict[str, Any]) -> None:
    vars(node).update(attributes)
