"""Tells whether two machines have the same file at a path (journal/bugs/update-on-missing-mount.md).

A worker that lacks a mount creates its own file when a task appends to one, so the path exists everywhere.
"""

import os
from collections.abc import Iterable

from recell.formats.trace import Observation, ObservationKind
from recell.tracing.files.mounts import get_mount_table

_INODE_SEPARATOR = "\0"


def observe_locations(paths: Iterable[str]) -> list[Observation]:
    """Return the inode number and the mount point of each of `paths` that exists and is not in TMPDIR."""
    temporary_directory = os.path.normpath(os.environ.get("TMPDIR") or "/tmp")
    return [
        Observation(ObservationKind.METADATA, path, b"%d %b" % (inode, _find_mount_point(path)))
        for path in paths
        if os.path.dirname(path) != temporary_directory and (inode := _read_inode(path))
    ]


def find_other_file(location: Observation) -> str | None:
    """Return a subject for `is_present` if this machine has another file at the path of `location`.

    The inode and the mount point must both differ. Another task may have replaced the file, and a file
    server has its exports under other mount points than its clients.
    """
    path, (other_inode, _, mount_point) = location.subject, location.state.partition(b" ")
    if (inode := _read_inode(path)) in (0, int(other_inode)) or _find_mount_point(path) == mount_point:
        return None
    return f"{path}{_INODE_SEPARATOR}{inode}"


def is_present(subject: str) -> bool:
    """`subject` is a path, or a result of `find_other_file`, whose inode number must match too."""
    path, _, inode = subject.partition(_INODE_SEPARATOR)
    return _read_inode(path) == int(inode) if inode else os.path.exists(path)


def strip_inode(subject: str) -> str:
    return subject.partition(_INODE_SEPARATOR)[0]


def _read_inode(path: str) -> int:
    """Return 0 if `path` cannot be examined."""
    try:
        return os.stat(path).st_ino
    except OSError:
        return 0


def _find_mount_point(path: str) -> bytes:
    return os.fsencode(get_mount_table().find_mount(os.path.realpath(path)).path)
