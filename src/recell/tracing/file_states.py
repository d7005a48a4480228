"""The states of files and directories. Recording and validation both compute them here."""

import contextlib
import errno
import fnmatch
import functools
import os
import stat
import struct
import time
from collections.abc import Collection, Mapping

from recell.formats.digest import hash_parts

ABSENT = b""
DIRECTORY = b"d"
TEMPORARY_PREFIX = ".recell-partial-"
# File timestamps advance once per kernel tick, or once per 1 to 2 seconds on Lustre and FAT.
TICK_NS = 11_000_000
_COARSE_TICK_NS = 3_000_000_000

pack_signature = struct.Struct("<qqqQ").pack

# FUSE file systems and automounters may add an entry without changing the times of its directory,
# and NFS answers `stat` from a cache that a listing would revalidate.
_POSIX_FILE_SYSTEMS = frozenset({"btrfs", "ext4", "gpfs", "lustre", "overlay", "tmpfs", "xfs", "zfs"})
_UNLISTED_NAMES = frozenset({"__pycache__", ".ipynb_checkpoints", ".DS_Store"})


def get_signature(status: os.stat_result) -> bytes:
    """Return the stat fields that change whenever a file's content does."""
    return pack_signature(status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_ino)


def is_settled(status: os.stat_result) -> bool:
    """Return whether any write from now on changes the signature.

    This is git's guard against racily clean files. A file system without a block device may be on a
    server with another clock, so it gets the coarse margin.
    """
    is_precise = os.major(status.st_dev) != 0 and status.st_ctime_ns % 1_000_000_000 != 0
    return time.time_ns() - status.st_ctime_ns > (TICK_NS if is_precise else _COARSE_TICK_NS)


def guard_racy_read(path: str, status: os.stat_result) -> bytes:
    """Make sure that a write to `path` within the timestamp tick of `status` is not missed.

    A short tick is waited out. For whole-second timestamps, return the digest that the file must still
    have when the work ends. Otherwise return b"".
    """
    age = time.time_ns() - status.st_ctime_ns
    if status.st_ctime_ns % 1_000_000_000:
        if 0 <= age < TICK_NS:
            time.sleep((TICK_NS - age) / 1e9)
    elif age < _COARSE_TICK_NS:
        from recell.formats.content import get_digest
        from recell.formats.merkle import hash_stream

        with contextlib.suppress(OSError), open(path, "rb") as stream:
            return get_digest(hash_stream(stream))
    return b""


def get_directory_signature(path: str) -> bytes:
    """Return a signature that changes with the entries of the directory `path`, or b"" if there is none."""
    status = get_status(path)
    if status is None or not is_settled(status) or _get_file_system(status.st_dev) not in _POSIX_FILE_SYSTEMS:
        return b""
    return get_signature(status)


@functools.cache
def _get_file_system(device: int) -> str:
    with contextlib.suppress(OSError), open("/proc/self/mountinfo", errors="replace") as mounts:
        for line in mounts:
            if line.split()[2] == f"{os.major(device)}:{os.minor(device)}":
                return line.partition(" - ")[2].split()[0]
    return ""


def get_file_id(status: os.stat_result) -> str:
    return f"{status.st_dev}:{status.st_ino}"


def get_status(path: str, follow_symlinks: bool = True) -> os.stat_result | None:
    """Return the status of `path`, or None if it is absent. Other failures raise OSError."""
    try:
        return os.stat(path, follow_symlinks=follow_symlinks)
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.ENOTDIR, errno.ENAMETOOLONG, errno.ELOOP):
            return None
        raise


def get_probe_state(status: os.stat_result | None) -> bytes:
    """Return existence, type and size. Times, owner and mode are omitted, because copies differ in them."""
    if status is None:
        return ABSENT
    return DIRECTORY if stat.S_ISDIR(status.st_mode) else b"f%d" % status.st_size


def get_metadata_state(status: os.stat_result | None, field: str) -> bytes:
    """Return the name and value of one field of `status`."""
    return f"{field}={getattr(status, field, None)}".encode() if status else ABSENT


def read_link(path: str) -> bytes:
    """Return the target of the symbolic link `path`, or ABSENT if it is not one."""
    try:
        return os.readlink(os.fsencode(path))
    except OSError:
        return ABSENT


def list_directory(path: str) -> dict[str, bool]:
    """Map each name in the directory `path` to whether it is a directory. An absent directory is empty."""
    with contextlib.suppress(FileNotFoundError, NotADirectoryError), os.scandir(path) as entries:
        return {entry.name: entry.is_dir(follow_symlinks=False) for entry in entries}
    return {}


def hash_listing(entries: Mapping[str, bool], pattern: str, excluded_names: Collection[str]) -> bytes:
    """Return an order-independent digest of the selected `entries`, or ABSENT if there are none."""
    names = entries.keys() - _UNLISTED_NAMES - set(excluded_names)
    lines = sorted(
        name + "/" * entries[name]
        for name in fnmatch.filter(names, pattern)
        if not name.startswith(TEMPORARY_PREFIX)
    )
    return hash_parts(os.fsencode("\0".join(lines))) if lines else ABSENT
