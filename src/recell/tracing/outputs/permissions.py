"""Gives a published file the owner, group, mode and ACL that the user's own process would give it.

The kernel derives those of a new file from the creating process and the directory: the umask, the setgid bit
and the default ACL. None of that is imitated here. A file is either created in its final directory, or takes
the attributes of an empty file that was. A file that replaces another takes that one's attributes, because
the work itself would have written into the existing inode.
"""

import contextlib
import errno
import os
import posix
import stat
from typing import NamedTuple

from recell.tracing.outputs.accounts import capture_account

# In `FileEffect.mode`: the work set these permissions with chmod. Otherwise they are an argument of `open`.
EXACT_MODE = 1 << 16
# The work put the file at its path by a rename or after an unlink, so it would replace a link there.
REPLACES_ENTRY = 1 << 17
# The work had read the file that this one replaces.
REPLACES_INPUT = 1 << 18
# The deletion is an unlink, which would not remove a directory.
FILE_ONLY = 1 << 19
# The work wrote to the path before it removed that entry, so it would have followed a link there.
WRITTEN_THROUGH = 1 << 20
# With REPLACES_ENTRY, the nine bits from this one on are the permissions with which the work left the file.
ORIGINAL_MODE_SHIFT = 21
# The work gave this file several names, so an equal one keeps its hard links.
HAS_HARD_LINKS = 1 << 30
# The work did not set the permissions, which therefore apply only to a new file.
KEEPS_MODE = 1 << 31


class Permissions(NamedTuple):
    status: os.stat_result
    extended_attributes: dict[str, bytes]


def infer_creation_mode(status: os.stat_result) -> int:
    """Return the mode to create a copy with: executable and private as `status` is, before the umask."""
    return (0o777 if status.st_mode & stat.S_IXUSR else 0o666) & (0o777 if status.st_mode & 0o077 else 0o700)


def create_file(path: str, mode: int) -> int:
    """Create `path` with the `mode` of a FileEffect, and return a descriptor for writing."""
    return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode & 0o777)


def read_permissions(path: str) -> Permissions:
    return Permissions(os.lstat(path), _read_attributes(path))


def apply_permissions(
    permissions: Permissions, destination: str, present: os.stat_result | None = None
) -> None:
    """Set the owner and group as far as this process may, then the ACL, other attributes and the mode.

    `present` is the status of `destination`, if the caller has it.
    """
    status, attributes = permissions
    present, present_attributes = present or os.lstat(destination), _read_attributes(destination)
    if (status.st_uid, status.st_gid) != (present.st_uid, present.st_gid):
        with contextlib.suppress(PermissionError):
            os.chown(destination, -1, status.st_gid)
            os.chown(destination, status.st_uid, -1)
    for name in attributes.keys() | present_attributes.keys():
        try:
            if name not in attributes:
                posix.removexattr(destination, name)
            elif attributes[name] != present_attributes.get(name):
                posix.setxattr(destination, name, attributes[name])
        except OSError as error:
            # Some attributes are the file system's own, such as Lustre's layout.
            if name.startswith("system.") and error.errno != errno.ENOTSUP:
                raise
    if status.st_mode != (os.stat(destination) if attributes else present).st_mode:
        os.chmod(destination, stat.S_IMODE(status.st_mode))


def adjust_mode(path: str, mode: int, status: os.stat_result | None) -> None:
    """Apply the `mode` of a FileEffect to `path`. If it replaced a file, it has that file's `status`."""
    present_mode = final_mode = stat.S_IMODE(status.st_mode) if status else -1
    if mode & EXACT_MODE:
        final_mode = mode & 0o7777
    elif status and (original_mode := mode >> ORIGINAL_MODE_SHIFT & 0o777) == present_mode != 0:
        return
    elif status and original_mode and not has_default_acl(os.path.dirname(path)):
        # The work created a new inode, perhaps under a stricter umask than this process has.
        if present_mode != (default_mode := mode & 0o777 & ~capture_account().umask):
            with contextlib.suppress(OSError):  # The file is another user's, or has no modes.
                os.chmod(path, default_mode & original_mode)
    elif status and not mode & KEEPS_MODE:
        final_mode |= (present_mode & 0o444) >> 2 & mode
        final_mode &= 0o7777 if mode & 0o077 else 0o7700
    if final_mode != present_mode and (status is None or posix.geteuid() in (0, os.stat(path).st_uid)):
        os.chmod(path, final_mode)


def has_default_acl(directory: str) -> bool:
    """Return whether the kernel ignores the umask for the new entries of `directory`."""
    return "system.posix_acl_default" in _read_attributes(directory)


def must_overwrite_in_place(path: str, status: os.stat_result) -> bool:
    """Return whether a rename would fail, or take the file at `path` away from its owner."""
    can_replace = posix.geteuid() in (0, status.st_uid) and posix.access(os.path.dirname(path), os.W_OK)
    return not can_replace and posix.access(path, os.W_OK)


def _read_attributes(path: str) -> dict[str, bytes]:
    attributes = {}
    with contextlib.suppress(AttributeError, OSError):  # The platform or file system has none.
        for name in posix.listxattr(path):
            with contextlib.suppress(OSError):
                attributes[name] = posix.getxattr(path, name)
    return attributes
