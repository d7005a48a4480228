"""Reducer for Zarr's directory store. It keeps no file open, so each chunk read is observed.

Zarr reads an absent chunk as fill values, so a loaded store must not read from a directory that is gone, or
that is not the one that its checkpoint recorded (input_binding.py).
"""

import asyncio
import functools
import os
from pathlib import Path
from typing import Any, Self

from zarr.abc.codec import BaseCodec
from zarr.abc.store import Store
from zarr.core.buffer import default_buffer_prototype
from zarr.storage import FsspecStore, LocalStore
from zarr.storage._utils import _normalize_byte_range_index

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.files import reduce_path
from recell.fingerprint.input_binding import RecordedDirectory, get_binding
from recell.fingerprint.open_handles import require_same_file
from recell.fingerprint.registry import (
    Reduction,
    Reference,
    Sharing,
    reduce_by_protocol,
    reduce_unchecked,
    register_reducer,
)
from recell.formats.errors import InputChangedError
from recell.formats.module_names import get_package


class _CheckedStore(Store):
    """A read-only store that checks each read. Without `recorded`, it checks only that its root exists."""

    root: Path
    recorded: RecordedDirectory | None = None

    def with_read_only(self, read_only: bool = False) -> Self:
        return self

    async def get(self, key: str, prototype: Any = None, byte_range: Any = None) -> Any:
        with require_same_file(os.path.join(self.root, key)):
            if (data := await asyncio.to_thread(self._get_replacement, key)) is None:
                return await super().get(key, prototype, byte_range)  # type: ignore[safe-super]
        return _select_range(data, prototype, byte_range)

    async def exists(self, key: str) -> bool:
        data = await asyncio.to_thread(self._get_replacement, key)
        return await super().exists(key) if data is None else bool(data)  # type: ignore[safe-super]

    def list_dir(self, prefix: str) -> Any:
        self._check_root()
        return super().list_dir(prefix)  # type: ignore[safe-super]

    async def get_partial_values(self, prototype: Any, key_ranges: Any) -> Any:
        return [await self.get(key, prototype, byte_range) for key, byte_range in key_ranges]

    def _get_replacement(self, key: str) -> bytes | None:
        data = self.recorded.get_replacement(str(self.root), key) if self.recorded else None
        if data is None:
            self._check_root()
        return data

    def _check_root(self) -> None:
        if not self.root.is_dir():
            raise InputChangedError(str(self.root))

    def _check_writable(self) -> None:
        raise PermissionError(f"Cannot write to {self.root} through a saved value; open the store again")


class BoundStore(_CheckedStore, LocalStore):
    def get_sync(self, key: str, *, prototype: Any = None, byte_range: Any = None) -> Any:
        with require_same_file(os.path.join(self.root, key)):
            if (data := self._get_replacement(key)) is None:
                return super().get_sync(key, prototype=prototype, byte_range=byte_range)
        return _select_range(data, prototype, byte_range)


class BoundFsspecStore(_CheckedStore, FsspecStore):
    """`da.from_zarr` and `file://` URLs open a local directory through fsspec."""


def _select_range(data: bytes, prototype: Any, byte_range: Any) -> Any:
    """Empty `data` stands for an absent file."""
    if not data:
        return None
    buffer = (prototype or default_buffer_prototype()).buffer.from_bytes(data)
    return buffer[slice(*_normalize_byte_range_index(buffer, byte_range))]


@register_reducer(BaseCodec, subclasses=True)
def _reduce_codec(codec: Any, encoder: Encoder) -> Reduction | Reference:
    """The first read caches a numcodecs object in the codec, which must not count as a mutation."""
    if get_package(type(codec).__module__) != "zarr":
        return reduce_unchecked(codec, encoder)
    reduction = reduce_by_protocol(codec, Sharing.IGNORED)
    if isinstance(reduction, Reduction) and type(reduction.state) is dict:
        state = {
            name: item
            for name, item in reduction.state.items()
            if not isinstance(getattr(type(codec), name, None), functools.cached_property)  # noqa: TID251
        }
        return reduction._replace(state=state)
    return reduction


def _list_fields(store: Any, encoder: Encoder) -> tuple[tuple[str, Any], ...]:
    omitted = ("root", "recorded") if encoder.context.is_digest_only else ("root",)
    return tuple(item for item in sorted(vars(store).items()) if item[0] not in omitted)


@register_reducer(LocalStore, BoundStore)
def _reduce_local_store(store: Any, encoder: Encoder) -> Reduction:
    fields = _list_fields(store, encoder)
    return Reduction(restore_local_store, (reduce_path(str(store.root)), fields), sharing=Sharing.PRESERVED)


def restore_local_store(root: str, fields: tuple[tuple[str, Any], ...]) -> Any:
    state = dict(fields)
    return _create_store(LocalStore, BoundStore, root, state, state["_is_open"])


@register_reducer(FsspecStore, BoundFsspecStore)
def _reduce_fsspec_store(store: Any, encoder: Encoder) -> Reduction | Reference:
    if not _is_local_store(store):
        return reduce_by_protocol(store)
    fields = _list_fields(store, encoder)
    has_existed = type(store) is BoundFsspecStore or os.path.isdir(store.path)
    return Reduction(restore_fsspec_store, (fields, has_existed), sharing=Sharing.PRESERVED)


def restore_fsspec_store(fields: tuple[tuple[str, Any], ...], has_existed: bool) -> Any:
    state = dict(fields)
    return _create_store(FsspecStore, BoundFsspecStore, state["path"], state, has_existed)


def bind_fsspec_store(store: Any) -> None:
    """Bind in place a `store` that was saved by its own pickle, as in release 0.2.0."""
    if _is_local_store(store):
        bound = restore_fsspec_store(tuple(vars(store).items()), store._is_open)
        vars(store).update(vars(bound))
        store.__class__ = type(bound)


def _is_local_store(store: Any) -> bool:
    return type(getattr(store.fs, "sync_fs", store.fs)).__name__ == "LocalFileSystem"


def _create_store(cls: type, bound_cls: type, root: str, state: dict[str, Any], has_existed: bool) -> Any:
    binding = None if "recorded" in state else get_binding()
    if binding and (recorded := binding.find_directory(root)):
        state["recorded"] = recorded
    is_bound = "recorded" in state or (has_existed and not os.path.isdir(root))
    store: Any = object.__new__(bound_cls if is_bound else cls)
    vars(store).update(state, root=Path(root))
    return store
