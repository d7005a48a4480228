"""A task process's access to the store, through its worker's connections."""

import contextlib
import os
import socket
import threading
from collections.abc import Sequence
from types import NoneType
from typing import TypeVar

import msgspec

from recell.execution.child import channel
from recell.execution.child.content_files import (
    FileSignature,
    get_signature,
    list_mapped_paths,
    read_frames,
    write_nodes,
)
from recell.formats.batches import split_by_size
from recell.formats.blob import Node, encode_blob
from recell.formats.content import Content, Payload, get_size
from recell.formats.digest import Buffer
from recell.formats.entry import Entry, Key
from recell.formats.errors import ClusterError, ContentMissingError
from recell.formats.merkle import ChunkedLayout, ContentTree, build_tree, read_root
from recell.formats.task_tree import TaskTable
from recell.tracing.scope import make_absolute, mark_volatile, suspend_tracing

UPLOAD_MESSAGE_SIZE = 4 * 1024 * 1024

T = TypeVar("T")


class WorkerStore:
    """Implements ContentStore and DigestIndex. Any thread of the task process may call it."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._lock = threading.RLock()
        self._mapped_files: dict[str, FileSignature] = {}
        self._process_id = os.getpid()
        # The I/O thread may be in `report_nested_tasks` when a task forks.
        os.register_at_fork(after_in_child=lambda: setattr(self, "_lock", threading.RLock()))

    def put(self, payloads: Sequence[Payload]) -> list[Content]:
        trees = [build_tree(payload) for payload in payloads]
        self.upload_nodes([node for tree in trees for node in tree.nodes], wait_until_durable=True)
        return [tree.content for tree in trees]

    def put_result_parts(self, payloads: Sequence[Payload]) -> list[Content]:
        """As `put`, for contents that only the task's result names. They are durable before its entry."""
        trees = [build_tree(payload) for payload in payloads]
        for tree in trees:
            if len(tree.nodes) > 1:
                self.upload_result(tree)
        nodes = [tree.nodes[0] for tree in trees if len(tree.nodes) == 1]
        self.upload_nodes(nodes, wait_until_durable=False)
        return [tree.content for tree in trees]

    def get(self, contents: Sequence[Content]) -> list[list[Buffer]]:
        with self._lock:  # The worker keeps the files of a response until the next request.
            local_contents = self._send_request(
                channel.GetContents(list(contents)), list[channel.LocalContent]
            )
            return list(map(self.load_frames, contents, local_contents))

    def load_frames(self, content: Content, local: channel.LocalContent) -> list[Buffer]:
        """Return frames that a task may modify."""
        if local.frames:
            return [local.frames[0], *map(bytearray, local.frames[1:])]
        if local.signature:
            with contextlib.suppress(OSError), suspend_tracing():
                frames = read_frames(local.path, local.signature, local.chunked_frame_count)
                if local.chunked_frame_count:
                    self._mapped_files.setdefault(local.path, local.signature)
                return frames
        with self._lock:
            local = self._send_request(channel.GetInMemory(content), channel.LocalContent)
            assert local.signature
            with suspend_tracing():
                return read_frames(local.path, local.signature, local.chunked_frame_count)

    def detect_modified_input(self) -> bool:
        """Return whether a file that was mapped at any time since the last call has been modified."""
        for path, signature in list(self._mapped_files.items()):
            with contextlib.suppress(FileNotFoundError):
                if get_signature(path) != signature:
                    return True
        if self._mapped_files:
            mapped_paths = list_mapped_paths()
            self._mapped_files = {
                path: item for path, item in self._mapped_files.items() if path in mapped_paths
            }
        return False

    def put_file(self, path: str) -> Content:
        return self._send_request(channel.PutFile(make_absolute(path)), bytes)

    def get_file(self, content: Content, path: str) -> None:
        self._send_request(channel.GetFile(content, make_absolute(path)), NoneType)

    def create_block_file(self, digest: bytes, size: int) -> str:
        return self._send_request(channel.CreateBlockFile(digest, size), str)

    def take_block_file(self, digest: bytes) -> str:
        return self._send_request(channel.TakeBlockFile(digest), str)

    def create_transient_file(self, size: int) -> str:
        return self._send_request(channel.CreateTransientFile(size), str)

    def add_transients(self, values: list[channel.TransientValue]) -> bool:
        return self._send_request(channel.AddTransients(values), bool)

    def get_transients(self, digests: list[bytes]) -> list[channel.TransientCopy | None]:
        """The worker keeps the files of the copies until the next call, or the end of the lease."""
        return self._send_request(channel.GetTransients(digests), list[channel.TransientCopy | None])

    def release_transients(self, uses: list[tuple[str, bytes]]) -> None:
        self._send_request(channel.ReleaseTransients(uses), NoneType)

    def find_missing(self, contents: Sequence[Content]) -> list[Content]:
        return self._send_request(channel.FindMissing(list(contents)), list[Content])

    def lookup(self, keys: list[Key]) -> list[list[Entry]]:
        return self._send_request(channel.LookupEntries(keys), list[list[Entry]])

    def publish(self, pairs: list[tuple[Key, Entry]]) -> list[list[Entry]]:
        return self._send_request(channel.PublishEntries(pairs), list[list[Entry]])

    def acquire_lock(self) -> None:
        """Wait for the AttemptLock of the running task. A forked process has no connection to ask on."""
        if os.getpid() == self._process_id:
            self._send_request(channel.AcquireLock(), NoneType)

    def report_nested_tasks(self, attempt_id: bytes, tables: list[TaskTable]) -> None:
        if os.getpid() == self._process_id:
            with contextlib.suppress(ConnectionError):  # A nested task may finish after a failed parent.
                self.send_message(channel.NestedTasks(attempt_id, tables))

    def upload_result(self, tree: ContentTree) -> None:
        """Pass a chunked result to the worker, which caches it and uploads it while the next task runs."""
        layout = read_root(tree.nodes[-1])
        assert isinstance(layout, ChunkedLayout)
        chunks = tree.nodes[: layout.chunk_count]
        request = channel.UploadResultFile(
            tree.content,
            layout.frame_count,
            [chunk.digest for chunk in chunks],
            [len(chunk.body) for chunk in chunks],
            list(map(encode_blob, tree.nodes[layout.chunk_count :])),
        )
        if path := self._send_request(channel.CreateResultFile(get_size(tree.content)), str):
            with contextlib.suppress(OSError), suspend_tracing():
                write_nodes(path, 0, chunks)
                if self._send_request(request, bool):
                    return
        self.upload_nodes(tree.nodes, wait_until_durable=False)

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
