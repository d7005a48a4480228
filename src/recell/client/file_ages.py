"""Proves that a path which a run never read has not changed since that run's commit.

The proof has two parts. The last entry's change time must precede the commit on the clock of its file system.
And every directory and link on the way must be the one that was there, because renaming a directory leaves
the times of its files alone. Whatever cannot be proved counts as changed.
"""

import contextlib
import os
import stat
import tempfile
import time
from collections.abc import Callable, Iterable

from recell.formats.digest import hash_parts
from recell.formats.trace import View
from recell.tracing.files.mounts import find_device_mount
from recell.tracing.files.signatures import get_signature
from recell.tracing.files.states import TEMPORARY_PREFIX, get_status
from recell.tracing.files.timestamps import MAX_WRITER_SKEW_NS, SECOND_NS, get_resolution_ns
from recell.tracing.locations.paths import NOTEBOOK_ROOT, iterate_ancestors
from recell.tracing.scope import suspend_tracing

# The lag that is assumed for a server that the user cannot write to. It exceeds any time zone's offset.
UNMEASURED_LAG_NS = 24 * 3600 * SECOND_NS
MAX_LINK_COUNT = 40  # As in Linux.

# Returns the path and signature of the files under a directory that the run read.
SignatureLister = Callable[[str], Iterable[tuple[str, bytes]]]
# By device, a lower bound of the file system's clock minus this machine's.
_clock_offsets: dict[int, int] = {}


def identify_roots(view: View) -> dict[str, bytes]:
    """Return an identifier of the notebook's directory and of each data root, by the path in `view`."""
    identifiers = {}
    for name, path in {NOTEBOOK_ROOT: view.directory, **view.roots}.items():
        with suspend_tracing(), contextlib.suppress(OSError):
            parts = name.encode(), os.fsencode(os.path.realpath(path)), b"%d" % os.stat(path).st_ino
            identifiers[path] = hash_parts(*parts)[:8]
    return identifiers


def has_recorded_file(directory: str, list_signatures: SignatureLister) -> bool:
    """Return whether a file under `directory` is the very one that the run read there."""
    with contextlib.suppress(OSError):
        return any(
            (status := get_status(path)) and signature.startswith(get_signature(status))
            for path, signature in list_signatures(directory)
        )
    return False


def is_unchanged_path(
    path: str, commit_time: float, notebook_directory: str, list_signatures: SignatureLister | None
) -> bool:
    """Return whether the absolute `path` has named the same content, or nothing, since `commit_time`.

    The content of a directory is its entries. A `commit_time` of 0 proves nothing.
    Without `list_signatures`, only the links in `path` must be unchanged.
    """

    def is_old(entry: str, status: os.stat_result, time_ns: int) -> bool:
        return _precedes_time(entry, status, time_ns, commit_time)

    def is_same_directory(entry: str, status: os.stat_result, alias: str) -> bool:
        """`entry` and its parent have both changed, by new entries or by the replacement of `entry`."""
        if f"{notebook_directory}/".startswith(f"{entry}/"):
            return status.st_ctime_ns == status.st_mtime_ns  # A rename sets only the change time.
        return any(
            has_recorded_file(directory, list_signatures or (lambda _: ())) for directory in {entry, alias}
        )

    if not commit_time:
        return False
    # Each name with the prefix of `path` that it helps to resolve.
    prefixes = [path, *iterate_ancestors(path)]
    pending, current, link_count = [(os.path.basename(item), item) for item in prefixes], "/", 0
    try:
        while pending:
            name, alias = pending.pop()
            if name in ("", ".", ".."):
                current = os.path.normpath(os.path.join(current, name))
                continue
            entry, parent = os.path.join(current, name), os.stat(current)
            # The change time, because `rsync` and `tar` set the modification time back.
            has_same_entries = is_old(current, parent, parent.st_ctime_ns)
            if (status := get_status(entry, follow_symlinks=False)) is None:
                return has_same_entries or not list_signatures
            if not (
                has_same_entries
                or not (list_signatures or stat.S_ISLNK(status.st_mode))
                or is_old(entry, status, status.st_ctime_ns)
                or (stat.S_ISDIR(status.st_mode) and is_same_directory(entry, status, alias))
            ):
                return False
            if stat.S_ISLNK(status.st_mode):
                if (link_count := link_count + 1) > MAX_LINK_COUNT:
                    return False
                target = os.readlink(entry)
                pending += [(item, alias) for item in reversed(target.split("/"))]
                current = "/" if os.path.isabs(target) else current
            else:
                current = entry
        return not list_signatures or is_old(current, status := os.stat(current), status.st_ctime_ns)
    except OSError:
        return False


def is_older_entry(path: str, wall_time: float) -> bool:
    """Return whether `path` exists, is not empty, and has not changed since `wall_time`."""
    with suspend_tracing(), contextlib.suppress(OSError):
        status = os.stat(path)
        time_ns = max(status.st_ctime_ns, os.lstat(path).st_ctime_ns)
        return status.st_size > 0 and _precedes_time(os.path.realpath(path), status, time_ns, wall_time)
    return False


def _precedes_time(real_path: str, status: os.stat_result, time_ns: int, wall_time: float) -> bool:
    limit = int(wall_time * SECOND_NS) + _get_clock_offset(real_path, status.st_dev)
    return time_ns + get_resolution_ns(status) <= limit


def _get_clock_offset(real_path: str, device: int) -> int:
    mount = find_device_mount(device)
    if mount.is_local:
        return 0
    if mount.is_coherent:  # Times come from the clock of the machine that writes.
        return -MAX_WRITER_SKEW_NS
    if device not in _clock_offsets:
        # The highest directory is the least likely to be one whose entries matter.
        for directory in reversed([real_path, *iterate_ancestors(real_path)]):
            with contextlib.suppress(OSError):
                if os.stat(directory).st_dev == device:
                    _clock_offsets[device] = _measure_clock_offset(directory)
                    break
    return _clock_offsets.get(device, -UNMEASURED_LAG_NS)


def _measure_clock_offset(directory: str) -> int:
    with tempfile.NamedTemporaryFile(dir=directory, prefix=TEMPORARY_PREFIX) as file:
        return os.fstat(file.fileno()).st_ctime_ns - time.time_ns()
