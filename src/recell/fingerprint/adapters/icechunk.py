"""Reducer for the store of a read-only Icechunk session on a local directory.

Such a store is only a path, settings and the id of an immutable snapshot, so its native state is all in its
own bytes. Any other store is checked like an unknown object: it may have uncommitted changes or credentials.
"""

import os
from typing import Any

import msgspec
from icechunk import IcechunkStore

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.files import reduce_path
from recell.fingerprint.registry import Reduction, Reference, Sharing, reduce_unchecked, register_reducer
from recell.formats.errors import InputChangedError, SerializationError

_PROVIDER_KEY = "object_store_provider_type"


@register_reducer(IcechunkStore)
def _reduce_store(store: Any, encoder: Encoder) -> Reduction | Reference:
    session = store._store.session
    data = bytes(store._store.as_bytes()) if session.read_only else b""
    match _decode_session(data):
        case [_, _, {"backend": {**backend}}, *_] if "in_memory" in str(backend.get(_PROVIDER_KEY)):
            raise SerializationError("An Icechunk repository in memory exists only in its process")
        # The fifth field has the containers of virtual chunks, and their credentials.
        case [_, _, {"backend": {"path": str(path), **backend}}, _, [[], credentials, *_], *_] if (
            backend == {_PROVIDER_KEY: "local_file_system_object_store_provider"}
            and not credentials
            and _has_snapshot(path, session.snapshot_id)
        ):
            fields = tuple(item for item in sorted(vars(store).items()) if item[0] != "_store")
            arguments = (reduce_path(os.path.abspath(path)), _replace_path(data, path, ""), fields)
            return Reduction(restore_store, arguments, sharing=Sharing.PRESERVED)
    return reduce_unchecked(store, encoder)


def restore_store(root: str, data: bytes, fields: tuple[tuple[str, Any], ...]) -> Any:
    """`data` has an empty path. Icechunk would create a `root` that is absent."""
    if not os.path.isdir(root):
        raise InputChangedError(root)
    store = object.__new__(IcechunkStore)
    store.__setstate__(dict(fields, _store=_replace_path(data, "", os.path.abspath(root))))
    return store


def _decode_session(data: bytes) -> object:
    try:
        return msgspec.msgpack.decode(data)
    except (msgspec.DecodeError, TypeError):
        return None


def _has_snapshot(path: str, snapshot_id: str) -> bool:
    """A relative `path` leads elsewhere after `os.chdir`."""
    return os.path.isabs(path) or os.path.isfile(os.path.join(path, "snapshots", snapshot_id))


def _replace_path(data: bytes, old_path: str, new_path: str) -> bytes:
    old_item, new_item = (msgspec.msgpack.encode({"path": path})[1:] for path in (old_path, new_path))
    return data.replace(old_item, new_item)
