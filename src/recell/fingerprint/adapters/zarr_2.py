"""Reducer for the directory store of Zarr 2, with the guarantees of that for Zarr 3 in zarr.py."""

import os
from typing import Any

import numpy
import zarr.storage

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.files import reduce_path
from recell.fingerprint.input_binding import RecordedDirectory, get_binding
from recell.fingerprint.registry import Reduction, Sharing, reduce_with_state, register_reducer
from recell.formats.errors import InputChangedError

DirectoryStore: Any = vars(zarr.storage)["DirectoryStore"]


class BoundDirectoryStore(DirectoryStore):  # type: ignore[misc]
    """Read-only. Each read is checked against `recorded`, or else against the existence of `path`."""

    recorded: RecordedDirectory | None = None

    def __contains__(self, key: str) -> bool:
        data = self._find_saved_content(key)
        return bool(super().__contains__(key) if data is None else data)

    def __getitem__(self, key: str) -> Any:
        if (data := self._find_saved_content(key)) == b"":
            raise KeyError(key)
        return super().__getitem__(key) if data is None else data

    def _find_saved_content(self, key: str) -> bytes | None:
        if self.recorded and (data := self.recorded.get_replacement(self.path, key)) is not None:
            return data
        if not os.path.isdir(self.path):
            raise InputChangedError(self.path)
        return None

    def _refuse_change(self, *arguments: Any) -> None:
        raise PermissionError(f"Cannot write to {self.path} through a saved value; open the store again")

    __setitem__ = __delitem__ = clear = rename = rmdir = _refuse_change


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
    if recorded is None and (binding := get_binding()):
        recorded = binding.find_directory(path)
    is_bound = recorded or (has_existed and not os.path.isdir(path))
    store: Any = object.__new__(BoundDirectoryStore if is_bound else DirectoryStore)
    vars(store).update(
        path=os.path.abspath(path), normalize_keys=normalize_keys, _dimension_separator=separator
    )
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
