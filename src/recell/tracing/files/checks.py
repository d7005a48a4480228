"""Checking paths on this machine.

The result for a path is its *stamp*. That of a regular file that this process may read is its signature.
Every other stamp is shorter: it is the state of a PROBE observation, or UNAVAILABLE. A listing is checked
as a pseudo-path in its directory, whose stamp is the state of the LISTING observation.
"""

import contextlib
import os
import posix
import stat
from collections.abc import Callable, Iterable, Mapping, Sequence

from recell.formats.batches import split_by_length
from recell.formats.untraced_files import UNTRACED_DESCRIPTOR
from recell.tracing.files.mounts import Mount, get_mount_table
from recell.tracing.files.signatures import (
    STATUS_SIGNATURE_SIZE,
    get_file_size,
    get_version_signature,
    pack_signature,
)
from recell.tracing.files.states import ABSENT, get_probe_state, hash_listing, list_directory
from recell.tracing.files.status import StatusReader
from recell.tracing.files.threads import map_file_operation, map_on_threads
from recell.tracing.files.timestamps import SECOND_NS

# The state of an input that cannot be examined. It equals no recorded state.
UNAVAILABLE = b"unavailable"
LISTING_SEPARATOR = "\0"
# Fewer names of one MooseFS directory are looked up singly, because the directory may be very large.
MIN_LISTED_NAMES = 24
NAMES_PER_LISTING = 2000
MAX_LISTINGS_PER_DIRECTORY = 8


def is_signature(stamp: bytes) -> bool:
    return len(stamp) >= STATUS_SIGNATURE_SIZE


def convert_to_probe_state(stamp: bytes) -> bytes:
    return b"f%d" % get_file_size(stamp) if is_signature(stamp) else stamp


def make_listing_path(directory: str, pattern: str, excluded_names: Iterable[str]) -> str:
    return LISTING_SEPARATOR.join([f"{directory}/", pattern, *excluded_names])


def check_listing(listing_path: str, reader: StatusReader) -> bytes:
    """Raises OSError."""
    directory, pattern, *excluded_names = listing_path.split(LISTING_SEPARATOR)
    reader.get_status(directory)  # This drops cached entries.
    return hash_listing(list_directory(directory), pattern, excluded_names)


def check_path(path: str, reader: StatusReader) -> bytes:
    """Return the stamp of `path`."""
    try:
        if LISTING_SEPARATOR in path:
            return check_listing(path, reader)
        status = reader.get_status(path) if path.startswith("/") else None
    except OSError:
        return UNAVAILABLE
    if status is None:
        return ABSENT
    mode = status.st_mode
    # An access control list cannot take from the owner what the mode grants.
    if stat.S_ISREG(mode) and (
        (mode & stat.S_IRUSR and status.st_uid == posix.getuid())
        or posix.access(path, os.R_OK, dir_fd=UNTRACED_DESCRIPTOR)
    ):
        return get_version_signature(path, status, reader)
    return get_probe_state(status)


def check_paths(paths: Sequence[str], reader: StatusReader) -> list[bytes]:
    """Return the stamp of each of `paths`, at the cost of one `stat` for an ordinary local file."""
    plain_devices, user = get_mount_table().disk_devices, posix.getuid()

    are_absent: dict[str, bool] = {}  # By directory. A partner may lack whole directories of inputs.

    def check_quickly(path: str) -> bytes:
        if are_absent and are_absent.get(path.rpartition("/")[0]):
            return ABSENT
        try:
            status = posix.stat(path, dir_fd=UNTRACED_DESCRIPTOR)
        except (OSError, ValueError):
            stamp, directory = check_path(path, reader), path.rpartition("/")[0]
            if stamp == ABSENT and len(paths) > MIN_LISTED_NAMES and directory not in are_absent:
                are_absent[directory] = bool(directory) and check_path(directory, reader) == ABSENT
            return stamp
        mode, inode, device, _, owner, _, size, _, _, _ = status
        change_time = status.st_ctime_ns
        if device in plain_devices and change_time % SECOND_NS and stat.S_ISREG(mode):
            if (owner == user and mode & stat.S_IRUSR) or posix.access(
                path, os.R_OK, dir_fd=UNTRACED_DESCRIPTOR
            ):
                return pack_signature(size, status.st_mtime_ns, change_time, inode)
            return get_probe_state(status)
        return check_path(path, reader)

    return map_file_operation(check_quickly, paths)


def group_by_directory(paths: Iterable[str]) -> dict[str, list[str]]:
    """Map each directory of `paths` to the names in it."""
    groups: dict[str, list[str]] = {}
    for path in paths:
        directory, _, name = path.rpartition("/")
        groups.setdefault(directory, []).append(name)
    return groups


def check_shared_directories(
    mount: Mount,
    names_by_directory: Mapping[str, Sequence[str]],
    check: Callable[[str], bytes],
    max_listing_count: int = MAX_LISTINGS_PER_DIRECTORY,
) -> list[bytes]:
    """Return `check` of each path in order, with as few waits for the server of `mount` as it allows.

    Most file systems need many requests in flight. MooseFS sends the attributes of all files with a listing,
    and answers from them the thread that holds the listing open. Up to `max_listing_count` threads list each
    directory.
    """

    def check_names(item: tuple[str, Sequence[str]]) -> list[bytes]:
        directory, names = item
        with contextlib.ExitStack() as listing:
            if len(names) > 1:
                with contextlib.suppress(OSError):
                    check(f"{directory}/{names[0]}")  # This refreshes the name of the directory.
                    next(listing.enter_context(posix.scandir(directory)), None)
            return [check(f"{directory}/{name}") for name in names]

    items: list[tuple[str, Sequence[str]]] = []
    for directory, names in names_by_directory.items():
        if mount.is_moosefs and len(names) >= MIN_LISTED_NAMES:
            listing_count = min(-(-len(names) // NAMES_PER_LISTING), max_listing_count)
            part_length = -(-len(names) // listing_count)
            items += [(directory, part) for part in split_by_length(names, part_length)]
        else:
            items += [(directory, [name]) for name in names]
    return [stamp for stamps in map_on_threads(check_names, items) for stamp in stamps]
