"""The states of files and directories. Recording and validation both compute them here."""

import contextlib
import fnmatch
import os
import stat
from collections.abc import Collection, Mapping

from recell.formats.digest import hash_parts
from recell.tracing.files.mounts import find_device_mount
from recell.tracing.files.signatures import get_signature as get_signature
from recell.tracing.files.signatures import get_version_signature, is_verifiable
from recell.tracing.files.status import ABSENCE_ERRORS, StatusReader
from recell.tracing.files.timestamps import (
    MAX_FINE_TICK_NS,
    READ_RATE,
    SECOND_NS,
    is_settled,
    wait_until_settled,
)
from recell.tracing.locations.paths import POOL_SEARCH_PATTERN

_MODULE_SUFFIXES = (".py", ".pyc", ".so", ".dist-info", ".egg-info")

ABSENT = b""
DIRECTORY = b"d"
# The states of a probe that also hold while its path is absent.
ABSENT_OR_FILE = b"f?"
ABSENT_OR_DIRECTORY = b"d?"
TEMPORARY_PREFIX = ".recell-partial-"

# FUSE file systems and automounters may add an entry without changing the times of its directory.
_POSIX_FILE_SYSTEMS = frozenset({"btrfs", "ext4", "gpfs", "lustre", "overlay", "tmpfs", "xfs", "zfs"})
_UNLISTED_NAMES = frozenset({"__pycache__", ".ipynb_checkpoints", ".DS_Store"})
# The fields that are inputs if an unaudited library reads them.
LIBRARY_TIME_FIELDS = ("st_ctime_ns", "st_mtime_ns")
# Stands for the `st_mode` of a file that the work only passed on to a copy.
COPIED_MODE_FIELD = "copied_mode"
# Identifies an output that a cell left with several names, which publishing would turn into separate files.
LINKED_INODE_FIELD = "linked_inode"
# These differ at every site, so an import checks them only where it has all its input files.
SITE_FIELDS = (COPIED_MODE_FIELD, LINKED_INODE_FIELD)


def guard_racy_read(path: str, status: os.stat_result) -> bytes:
    """Make sure that a write to `path` within the timestamp tick of `status` is not missed.

    The tick is waited out, unless hashing the file is faster. In that case, return the digest that the file
    must still have when the work ends. Otherwise return b"".
    """
    max_delay = max(MAX_FINE_TICK_NS / SECOND_NS, status.st_size / READ_RATE)
    return b"" if wait_until_settled(path, status, max_delay) else hash_file_content(path)


def hash_file_content(path: str) -> bytes:
    """Return the digest of `path`, or b"" if it is unreadable."""
    from recell.formats.content import get_digest
    from recell.formats.file_content import hash_file

    with contextlib.suppress(OSError):
        return get_digest(hash_file(path))
    return b""


def get_directory_signature(path: str, reader: StatusReader) -> bytes:
    """Return a signature that changes with the entries of the directory `path`, or b"" if there is none.

    A listing that follows this call shows no cached entries.
    """
    status = reader.get_status(path)
    if status is None or find_device_mount(status.st_dev).type not in _POSIX_FILE_SYSTEMS:
        return b""
    signature = get_version_signature(path, status, reader)
    is_reliable = is_settled(path, status) and is_verifiable(signature)
    return signature if is_reliable and os.access(path, os.R_OK) else b""


def get_library_field(field: str) -> str:
    """Return the detail of a METADATA note for a library's read of `field`."""
    return f"library {field}"


def get_file_id(status: os.stat_result) -> str:
    return f"{status.st_dev}:{status.st_ino}"


def get_status(path: str, follow_symlinks: bool = True) -> os.stat_result | None:
    """Return the status of `path`, or None if it is absent. Other failures raise OSError."""
    try:
        return os.stat(path, follow_symlinks=follow_symlinks)
    except OSError as error:
        if error.errno in ABSENCE_ERRORS:
            return None
        raise


def get_probe_state(status: os.stat_result | None) -> bytes:
    """Return existence, type and size. Times, owner and mode are omitted, because copies differ in them."""
    if status is None:
        return ABSENT
    return DIRECTORY if stat.S_ISDIR(status.st_mode) else b"f%d" % status.st_size


def matches_probe_state(recorded: bytes, present: bytes) -> bool:
    """Return whether a probe with the state `recorded` holds for a path with the state `present`."""
    if recorded in (ABSENT_OR_FILE, ABSENT_OR_DIRECTORY):
        return present[:1] in (ABSENT, recorded[:1])
    return present == recorded


def get_metadata_state(status: os.stat_result | None, field: str) -> bytes:
    """Return the name and value of one field of `status`."""
    if status and field == LINKED_INODE_FIELD:
        return f"{field}={status.st_ino},{status.st_nlink},{status.st_mtime_ns}".encode()
    attribute = "st_mode" if field == COPIED_MODE_FIELD else field
    return f"{field}={getattr(status, attribute, None)}".encode() if status else ABSENT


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


def select_listed_names(names: Collection[str], pattern: str, excluded_names: Collection[str]) -> set[str]:
    """Return those of `names` that count in a listing with `pattern` and `excluded_names`."""
    matches = fnmatch.filter(set(names).difference(_UNLISTED_NAMES, excluded_names), pattern)
    if pattern == POOL_SEARCH_PATTERN:
        matches = [name for name in matches if "." not in name or name.lower().endswith(_MODULE_SUFFIXES)]
    return {name for name in matches if not name.startswith(TEMPORARY_PREFIX)}


def hash_listing(entries: Mapping[str, bool], pattern: str, excluded_names: Collection[str]) -> bytes:
    """Return an order-independent digest of the selected `entries`, or ABSENT if there are none."""
    names = select_listed_names(entries, pattern, excluded_names)
    lines = sorted(name + "/" * entries[name] for name in names)
    return hash_parts(os.fsencode("\0".join(lines))) if lines else ABSENT
