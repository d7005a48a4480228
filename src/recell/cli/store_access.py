"""A connection to the store for subcommands that need no session."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import TypeVar

from recell.cluster.embedded import resolve_cluster
from recell.cluster.store_client import StoreClient

T = TypeVar("T")


def run_with_store(operation: Callable[[StoreClient], Awaitable[T]]) -> T:
    async def run_operation() -> T:
        with contextlib.closing(await StoreClient.connect(config)) as client:
            return await operation(client)

    config = resolve_cluster(None)
    return asyncio.run(run_operation())
