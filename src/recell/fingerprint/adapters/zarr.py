"""Reducer for Zarr's directory store. It keeps no file open, so each chunk read is observed."""

from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.files import reduce_path
from recell.fingerprint.registry import Reduction, Sharing, make_call, reduce_with_state, register_reducer


@register_reducer("zarr.storage._local.LocalStore")
def _reduce_local_store(store: Any, encoder: Encoder) -> Reduction:
    root = make_call(type(store.root), reduce_path(str(store.root)))
    return reduce_with_state(store, {**vars(store), "root": root}, Sharing.PRESERVED)
