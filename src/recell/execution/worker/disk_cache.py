"""A bounded cache of uncompressed contents on a worker's disk.

The disk is not the worker's own: tasks, other workers and other programs write to it too. The cache therefore
has two bounds, its capacity and half of the space that it has seen available, and it shrinks when others
take that space. A file that a lease uses outlives its eviction, because it is deleted only with the last
reference to its CacheFile. The cache is never a replica, and ends with the worker.
"""

import asyncio
import contextlib
import itertools
import os
import shutil
import time
import weakref
from collections import OrderedDict
from typing import NamedTuple

import psutil

from recell.execution.child.content_files import FileSignature, get_signature
from recell.execution.protocol import CacheUpdate
from recell.execution.worker.scratch import create_scratch_directory
from recell.formats.blob import Node, hash_node
from recell.formats.content import Content, get_size
from recell.formats.digest import Digest
from recell.formats.merkle import CHUNK_SIZE
from recell.formats.system_calls import create_anonymous_file

LOCAL_DISK_CAPACITY_PER_SLOT = 16 * 2**30
# A tmpfs takes the tasks' memory, and a network file system is no nearer than the store.
OTHER_CAPACITY_PER_SLOT = 256 * 2**20
# A file that lease after lease uses is hashed again at no more than these bytes per second: 2% of a core.
MAX_REVERIFICATION_RATE = 100e6

_LOCAL_DISK_TYPES = frozenset({"apfs", "btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "xfs", "zfs"})


class Extent(NamedTuple):
    """Describes a blob whose body, of `size` bytes, is in a CacheFile."""

    digest: Digest
    children: bytes
    size: int


class CacheFile:
    """A file in the layout of `content_files`. The body of `extents[index]` is at `index * CHUNK_SIZE`.

    `signature` is the file's when its bytes were last known to be right. That knowledge holds
    until `verification_deadline`.
    """

    def __init__(self, path: str) -> None:
        self.path = path
        self.chunked_frame_count = 0
        self.extents: dict[int, Extent] = {}
        self.signature: FileSignature | None = None
        self.verification_deadline = 0.0
        self._confirmation_lock = asyncio.Lock()
        self._confirmation_time = 0.0

    @classmethod
    def create_in_memory(cls) -> "CacheFile":
        descriptor = create_anonymous_file("recell-content")
        file = cls(f"/proc/{os.getpid()}/fd/{descriptor}")
        weakref.finalize(file, os.close, descriptor)
        return file

    def read_node(self, descriptor: int, index: int) -> Node:
        """Return a node that is not verified."""
        digest, children, size = self.extents[index]
        return Node(digest, children, os.pread(descriptor, size, index * CHUNK_SIZE))

    def is_verified(self) -> bool:
        try:
            return (
                time.monotonic() < self.verification_deadline and get_signature(self.path) == self.signature
            )
        except OSError:
            return False

    async def confirm_digests(self) -> bool:
        """As `verify_digests`, by a pass that starts after this call. Concurrent calls share a pass."""
        request_time = time.monotonic()
        async with self._confirmation_lock:
            if self._confirmation_time <= request_time:
                start_time = time.monotonic()
                if not await asyncio.to_thread(self.verify_digests):
                    self.verification_deadline = 0.0
                    return False
                self._confirmation_time = start_time
        return True

    def verify_digests(self) -> bool:
        """Return whether the file is intact. This also brings it into the page cache."""
        try:
            with open(self.path, "rb", buffering=0) as file:
                signature = get_signature(file.fileno())
                nodes = (self.read_node(file.fileno(), index) for index in range(len(self.extents)))
                if any(hash_node(node.children, node.body) != node.digest for node in nodes):
                    return False
        except OSError:
            return False
        self.signature = signature
        self.verification_deadline = time.monotonic() + signature[0] / MAX_REVERIFICATION_RATE
        return True


class DiskCache:
    """Evicts the least recently used files. `capacity` is in bytes."""

    def __init__(self, directory: str, capacity: int) -> None:
        self.size = 0
        self._directory = directory
        self.capacity = capacity
        self._files: OrderedDict[Content, CacheFile] = OrderedDict()
        self._referenced: weakref.WeakValueDictionary[Content, CacheFile] = weakref.WeakValueDictionary()
        self._unwritten_sizes: dict[str, int] = {}
        self._reserved_size = 0
        self._file_numbers = itertools.count()
        self._changes: dict[Content, bool] = {}

    def list_contents(self) -> list[Content]:
        return list(self._files)

    def get_unlisted_size(self) -> int:
        """Return the size of the live files from `create_file` that were not passed to `add_file`."""
        return sum(list(self._unwritten_sizes.values()))

    def take_update(self) -> CacheUpdate:
        """Return the changes since the last call."""
        update = CacheUpdate([], [])
        for content, is_cached in self._changes.items():
            (update.added if is_cached else update.removed).append(content)
        self._changes.clear()
        return update

    def find_file(self, content: Content) -> CacheFile | None:
        if content in self._files:
            self._files.move_to_end(content)
        return self._referenced.get(content)

    async def create_file(self, size: int) -> CacheFile | None:
        """Return a file for the caller to write, or None if that would leave too little space for tasks."""
        if await self.evict_files(size) < size + self._reserved_size // 2:
            return None
        file = CacheFile(os.path.join(self._directory, f"{next(self._file_numbers)}.recell-content"))
        self._unwritten_sizes[file.path] = size
        weakref.finalize(file, self._delete_file, file.path).atexit = False
        return file

    def add_file(self, content: Content, file: CacheFile) -> None:
        self.remove_file(content)
        del self._unwritten_sizes[file.path]
        self._files[content] = self._referenced[content] = file
        self._changes[content] = True
        self.size += get_size(content)

    def remove_file(self, content: Content) -> None:
        """Forget a file that is lost or corrupt."""
        self._referenced.pop(content, None)
        if content in self._files:
            self._evict_file(content)

    async def evict_files(self, required_size: int = 0) -> int:
        """Restore both bounds with room for `required_size` more bytes. Return the disk's free bytes."""
        while True:
            unwritten_size = self.get_unlisted_size()
            free_size = self._measure_free_size() - unwritten_size
            self._reserved_size = max(self._reserved_size, (free_size + self.size) // 2)
            room = min(free_size - self._reserved_size, self.capacity - self.size - unwritten_size)
            target_size = max(self.size + room - required_size, 0)
            if self.size <= target_size:
                return free_size
            evicted = []
            while self.size > target_size:
                evicted.append(self._evict_file(next(iter(self._files))))
            await asyncio.to_thread(evicted.clear)  # Deleting gigabytes takes seconds.

    def _evict_file(self, content: Content) -> CacheFile:
        self._changes[content] = False
        self.size -= get_size(content)
        return self._files.pop(content)

    def _delete_file(self, path: str) -> None:
        """Any thread may call this."""
        self._unwritten_sizes.pop(path, None)
        with contextlib.suppress(OSError):
            os.unlink(path)

    def _measure_free_size(self) -> int:
        try:
            if not os.path.isdir(self._directory):
                self._directory = create_scratch_directory()
                weakref.finalize(self, shutil.rmtree, self._directory, ignore_errors=True)
            return shutil.disk_usage(self._directory).free
        except OSError:
            return 0


def choose_capacity(directory: str, slot_count: int) -> int:
    """Return the default capacity of a cache in `directory`."""
    path = os.path.join(os.path.realpath(directory), "")
    types = {item.mountpoint: item.fstype for item in psutil.disk_partitions(all=True)}
    mount_point = max(
        (item for item in types if path.startswith(os.path.join(item, ""))), key=len, default=""
    )
    is_local = types.get(mount_point) in _LOCAL_DISK_TYPES
    return slot_count * (LOCAL_DISK_CAPACITY_PER_SLOT if is_local else OTHER_CAPACITY_PER_SLOT)
