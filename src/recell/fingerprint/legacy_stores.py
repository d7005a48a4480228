"""Binds the fsspec Zarr stores of releases before 0.3.0, whose pickles name no function of recell."""

import functools
from typing import Any

from recell.fingerprint.input_binding import get_binding
from recell.libraries.import_hooks import call_after_import


@functools.cache
def install_legacy_store_hook() -> None:
    call_after_import(
        "zarr.storage._fsspec", lambda module: setattr(module.FsspecStore, "__setstate__", _set_store_state)
    )


def _set_store_state(store: Any, state: dict[str, Any]) -> None:
    vars(store).update(state)
    if get_binding() and type(store).__name__ == "FsspecStore":
        from recell.fingerprint.adapters.zarr import bind_fsspec_store

        bind_fsspec_store(store)
