"""Store clients of a node that acts for other processes' GC sessions."""

import asyncio
import collections
import contextlib
from collections.abc import AsyncIterator

from recell.cluster.config import ClusterConfig
from recell.cluster.gc.guard import NO_SESSION_EPOCH
from recell.cluster.store_client import StoreClient


class StoreClients:
    """A client has one `gc_epoch`, so there is one per epoch in use. They connect on first use."""

    def __init__(self, config: ClusterConfig) -> None:
        self._config = config
        self._clients: dict[int, StoreClient] = {}
        self._borrow_counts: collections.Counter[int] = collections.Counter()
        self._lock = asyncio.Lock()

    @contextlib.asynccontextmanager
    async def borrow_client(self, gc_epoch: int = NO_SESSION_EPOCH) -> AsyncIterator[StoreClient]:
        async with self._lock:
            if gc_epoch not in self._clients:
                for epoch in [
                    item
                    for item in self._clients
                    if item != NO_SESSION_EPOCH and not self._borrow_counts[item]
                ]:
                    self._clients.pop(epoch).close()
                    del self._borrow_counts[epoch]
                self._clients[gc_epoch] = await StoreClient.connect(self._config)
                self._clients[gc_epoch].gc_epoch = gc_epoch
            self._borrow_counts[gc_epoch] += 1
        try:
            yield self._clients[gc_epoch]
        finally:
            self._borrow_counts[gc_epoch] -= 1

    def close(self) -> None:
        for client in self._clients.values():
            client.close()
