"""Whether the user's code has created a `Client`, and so expects the semantics of `dask.distributed`.

Without one it expects Dask's in-process schedulers: `persist` blocks, and tasks share the caller's objects
and libraries.
"""

import dask.config

_CLIENT_SETTING = "recell.has-client"


def set_has_client(value: bool) -> None:
    dask.config.set({_CLIENT_SETTING: value})


def has_client() -> bool:
    return bool(dask.config.get(_CLIENT_SETTING, False))
