"""The files through which a worker and its task processes exchange large contents.

A file holds the uncompressed body of a content's only blob, or the body of chunk `index` at
`index * CHUNK_SIZE`. Chunks can so be written in any order, each can be verified against its digest, and
every large frame is contiguous and aligned to a page, so that a task maps it instead of reading it.

A mapping shows later changes to its file. The worker therefore notes a file's signature when it verifies the
file, and the task process compares it before and after the task.
"""

import ctypes
import mmap
import os
import weakref
from collections.abc import Iterable
from typing import TypeAlias

from recell.formats.blob import Node
from recell.formats.digest import Buffer
from recell.formats.merkle import CHUNK_SIZE, read_single_blob, split_chunked_frames
from recell.formats.system_calls import check_result

# The size, the modification time and the change time.
FileSignature: TypeAlias = tuple[int, int, int]

# Linux allows a process 65,530 mappings by default. Further files are read into memory.
MAX_MAPPING_COUNT = 32_768

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_int64]
_libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
_mapped_paths: dict[int, str] = {}  # By address.


def get_signature(file: str | int) -> FileSignature:
    status = os.stat(file)
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns


def write_nodes(path: str, first_index: int, nodes: Iterable[Node]) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        for index, node in enumerate(nodes, first_index):
            file.seek(index * CHUNK_SIZE)
            file.write(node.body)
        file.flush()
        # Another write then changes the signature, even within the same tick of the file system's clock.
        os.utime(file.fileno(), ns=(0, 0))


def read_frames(path: str, signature: FileSignature, chunked_frame_count: int) -> list[Buffer]:
    """Return frames that a task may modify. Raises OSError if the file is absent or was modified."""
    with open(path, "rb") as file:
        size = signature[0]
        if chunked_frame_count and len(_mapped_paths) < MAX_MAPPING_COUNT:
            data = _map_file(path, file.fileno(), size)
        else:
            file.readinto(data := memoryview(bytearray(size)))
        if get_signature(file.fileno()) != signature:
            raise OSError(f"{path} was modified after its verification")
    return split_chunked_frames(data, chunked_frame_count) if chunked_frame_count else read_single_blob(data)


def list_mapped_paths() -> set[str]:
    return set(_mapped_paths.values())


def _map_file(path: str, descriptor: int, size: int) -> memoryview:
    """Map a file copy-on-write. Before Python 3.13, `mmap.mmap` would keep a descriptor per mapping."""
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = check_result(_libc.mmap(None, size, protection, mmap.MAP_PRIVATE, descriptor, 0))
    _mapped_paths[address] = path
    # Each length is a new type, so lengths are rounded up. The view ends with the mapping.
    owner = (ctypes.c_char * (1 << size.bit_length())).from_address(address)
    weakref.finalize(owner, _unmap_file, address, size).atexit = False
    return memoryview(owner).cast("B")[:size]


def _unmap_file(address: int, size: int) -> None:
    del _mapped_paths[address]
    _libc.munmap(address, size)
