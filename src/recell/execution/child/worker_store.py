"""A task process's access to the store, through its worker's connections."""

import mmap
import os
import socket
import threading
from collections.abc import Sequence
from types import NoneType
from typing import TypeVar

import msgspec

from recell.execution.child import channel
from recell.formats.batches import split_by_size
from recell.formats.blob import Node, encode_blob
from recell.formats.content import Content, Payload
from recell.formats.digest import Buffer
from recell.formats.entry import Entry, Key
from recell.formats.errors import ClusterError, ContentMissingError
from recell.formats.merkle import build_tree
from recell.tracing.scope import make_absolute, mark_volatile, suspend_tracing

UPLOAD_MESSAGE_SIZE = 4 * 1024 * 1024

T = TypeVar("T")


def load_frames(content: channel.LocalContent) -> list[Buffer]:
    """Return frames that a task may modify. Those in a file are mapped copy-on-write."""
    if not content.path:
        return [content.frames[0], *map(bytearray, content.frames[1:])]
    with suspend_tracing(), open(content.path, "rb", buffering=0) as file:
        mapping = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY))
    return [mapping[offset : offset + size] for offset, size in content.extents]


class WorkerStore:
    """Implements ContentStore and DigestIndex. Any thread of the task process may call it."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._lock = threading.Lock()
        self._process_id = os.getpid()

    def put(self, payloads: Sequence[Payload]) -> list[Content]:
        trees = [build_tree(payload) for payload in payloads]
        self.upload_nodes([node for tree in trees for node in tree.nodes], wait_until_durable=True)
        return [tree.content for tree in trees]

    def get(self, contents: Sequence[Content]) -> list[list[Buffer]]:
        local_contents = self._send_request(channel.GetContents(list(contents)), list[channel.LocalContent])
        return [load_frames(content) for content in local_contents]

    def put_file(self, path: str) -> Content:
        return self._send_request(channel.PutFile(make_absolute(path)), bytes)

    def get_file(self, content: Content, path: str) -> None:
        self._send_request(channel.GetFile(content, make_absolute(path)), NoneType)

    def find_missing(self, contents: Sequence[Content]) -> list[Content]:
        return self._send_request(channel.FindMissing(list(contents)), list[Content])

    def lookup(self, keys: list[Key]) -> list[list[Entry]]:
        return self._send_request(channel.LookupEntries(keys), list[list[Entry]])

    def publish(self, pairs: list[tuple[Key, Entry]]) -> list[list[Entry]]:
        return self._send_request(channel.PublishEntries(pairs), list[list[Entry]])

    def upload_nodes(self, nodes: Sequence[Node], *, wait_until_durable: bool) -> None:
        """Stream `nodes` to the worker, which in any case makes them durable before the task's entry."""
        batches = list(split_by_size(nodes, lambda node: len(node.body), UPLOAD_MESSAGE_SIZE))
        for batch in batches:
            should_wait = wait_until_durable and batch is batches[-1]
            self._send_request(channel.UploadBlobs(list(map(encode_blob, batch)), should_wait), NoneType)

    def send_message(self, message: channel.ProcessMessage) -> None:
        with self._lock:
            self._connection.sendall(channel.encode_message(message))

    def _send_request(self, request: channel.StoreRequest, response_type: type[T]) -> T:
        if os.getpid() != self._process_id:
            raise ClusterError("A process forked by a task cannot use the store; pass it values, not Refs")
        with self._lock:
            self._connection.sendall(channel.encode_message(request))
            body = channel.receive_message(self._connection)
        response = msgspec.msgpack.decode(body, type=channel.StoreResponse)
        if not response.error:
            return msgspec.msgpack.decode(response.value, type=response_type)
        mark_volatile("received a cluster error")
        if response.missing_digests:
            raise ContentMissingError(response.error, response.missing_digests)
        raise ClusterError(response.error)
