"""Gives a task that creates a `distributed.Lock` or `Semaphore` the one that its notebook would get."""

import importlib
from typing import Any


def redirect_locks(distributed: Any) -> None:
    def create_lock(cls: type, /, *arguments: Any, **options: Any) -> object:
        if cls not in (distributed.Lock, distributed.Semaphore):
            return object.__new__(cls)
        # A task that takes a lock is a client of the cluster, as one that submits tasks is.
        return getattr(importlib.import_module("recell.client.dask.locks"), cls.__name__)(
            *arguments, **options
        )

    distributed.Lock.__new__ = distributed.Semaphore.__new__ = staticmethod(create_lock)
