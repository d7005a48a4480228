"""The store client for synchronous code."""

import asyncio
import contextlib
import functools
import threading
from collections.abc import Coroutine, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

import uvloop

from recell.cluster import forwarding
from recell.cluster.config import ClusterConfig
from recell.cluster.content_client import BlobStore, ContentClient
from recell.cluster.exchanges import EXCHANGE_TIMEOUT
from recell.cluster.imports import get_attached_blobs
from recell.cluster.reachability import find_missing_contents
from recell.cluster.store_client import StoreClient
from recell.formats.content import Content, Payload
from recell.formats.digest import Buffer
from recell.formats.entry import Entry, Key
from recell.formats.errors import ClusterError
from recell.formats.memory import retain_freed_buffers
from recell.formats.merkle import ContentTree, build_tree
from recell.tracing.scope import is_recording, mark_volatile, suspend_thread, suspend_tracing

T = TypeVar("T")

THREAD_COUNT = 8


class EventLoopStore:
    """A ContentStore with index access. Any thread except that of `loop` may call it."""

    def __init__(self, client: StoreClient, loop: asyncio.AbstractEventLoop) -> None:
        self.client = client
        self.loop = loop
        self.contents = self.create_content_client(client)

    def create_content_client(self, blobs: BlobStore) -> ContentClient:
        """Return a client that reads from `blobs`, then from the attached bundles."""
        contents = ContentClient(blobs)
        contents.fallbacks.append(functools.partial(get_attached_blobs, self.client))
        return contents

    def run(self, coroutine: Coroutine[Any, Any, T]) -> T:
        """Run `coroutine` on the I/O thread and return its result."""
        with self.run_meanwhile(coroutine) as future:
            return future.result()

    def start(self, coroutine: Coroutine[Any, Any, T]) -> Future[T]:
        """Run `coroutine` on the I/O thread, and return at once."""
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop)

    @contextlib.contextmanager
    def run_meanwhile(self, coroutine: Coroutine[Any, Any, T]) -> Iterator[Future[T]]:
        """Run `coroutine` on the I/O thread during the block, and wait for it at the end."""
        future = self.start(coroutine)
        try:
            yield future
            future.result()
        except ClusterError:
            if is_recording():
                mark_volatile("received a cluster error")
            raise
        finally:
            future.cancel()

    def put(self, payloads: Sequence[Payload]) -> list[Content]:
        trees = [build_tree(payload) for payload in payloads]
        self.put_trees(trees)
        return [tree.content for tree in trees]

    def put_trees(self, trees: Sequence[ContentTree]) -> None:
        if any(tree.nodes for tree in trees):
            self.run(self.contents.put_trees(trees))

    def get(self, contents: Sequence[Content]) -> list[list[Buffer]]:
        frames = self.contents.read_kept(contents)
        return self.run(self.contents.get(contents)) if frames is None else frames

    def put_file(self, path: str) -> Content:
        return self.run(self.contents.put_file(path))

    def get_file(self, content: Content, path: str) -> None:
        self.run(self.contents.get_file(content, path))

    def find_missing(self, contents: Sequence[Content]) -> list[Content]:
        return self.run(find_missing_contents(self.client, contents))

    def lookup(self, keys: Sequence[Key]) -> list[list[Entry]]:
        return self.run(self.client.lookup(keys))

    def publish(self, items: Sequence[tuple[Key, Entry]]) -> list[list[Entry]]:
        return self.run(self.client.publish(items))


class BlockingStore(EventLoopStore):
    """Connects to the cluster on an I/O thread of its own.

    If it `is_deferred`, the caller may `start` requests, and then has to call `wait_until_connected`.
    """

    def __init__(self, config: ClusterConfig, *, is_deferred: bool = False) -> None:
        retain_freed_buffers()
        self._has_started_connections = False
        with suspend_tracing():
            self.loop: uvloop.Loop = uvloop.new_event_loop()
        self.loop.set_default_executor(ThreadPoolExecutor(THREAD_COUNT, "recell-io", suspend_thread))
        self._thread = threading.Thread(target=self._run_loop, name="recell-loop", daemon=True)
        self._thread.start()
        super().__init__(StoreClient(config), self.loop)
        self.client.add_placement_callback(self._update_forwarder)
        self._discovery = self.start(self.client.discover_routes())
        if not is_deferred:
            self.wait_until_connected()

    def wait_until_connected(self) -> None:
        """Raises as `StoreClient.connect` does, after closing the store."""
        try:
            self._discovery.result()
        except BaseException:
            self.close()
            raise

    def start_connections(self) -> None:
        """Connect to every node of a small cluster in the background. Failures are left to later requests."""
        routed_addresses = list(self.client.routes.addresses.values())
        if not self._has_started_connections:
            self._has_started_connections = bool(routed_addresses)
            addresses = routed_addresses or self.client.config.store_addresses
            for address in addresses if len(addresses) <= forwarding.MAX_CONNECTED_NODE_COUNT else ():
                self.start(self.client.connections.get_connection(address))

    def close(self) -> None:
        self.loop.call_soon_threadsafe(self.client.close)
        self._stop_loop()

    def _update_forwarder(self) -> None:
        client = self.client
        if (
            len(client.routes.addresses) > forwarding.MAX_CONNECTED_NODE_COUNT
            and not client.connections.forwarder
        ):
            client.connections.forwarder = forwarding.Forwarder(
                lambda request: client.call_once(forwarding.FORWARD_REQUEST, request, 2 * EXCHANGE_TIMEOUT)
            )

    def _stop_loop(self) -> None:
        self.loop.call_soon_threadsafe(self.loop.stop)
        self._thread.join()

    def _run_loop(self) -> None:
        suspend_thread()
        self.loop.run_forever()
        while tasks := asyncio.all_tasks(self.loop):
            for task in tasks:
                task.cancel()
            self.loop.run_until_complete(asyncio.gather(*tasks, return_exceptions=True))
