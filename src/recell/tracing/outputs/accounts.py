"""Running a task under a Unix account that is not its user's.

A task must behave as it would in its user's own process, but a worker under a service account has other
permissions, and cannot change its account or the owner of a file. Most of the difference disappears because
writes are staged and the client publishes them: the worker needs no write permission, and only has to
predict the user's. For everything else the attempt is abandoned with the path that caused it, and the client
runs the task again under its own account.

A wrong prediction is therefore never a wrong result. If it denies too much, the task runs under the user's
account, where the kernel decides. If it allows too much, the client fails to publish the file.
"""

import contextlib
import os
import posix
import pwd
import stat
import struct
from collections.abc import Iterable

from recell.formats.trace import Account, Observation, ObservationKind, View
from recell.tracing.locations.paths import PathMapper, iterate_ancestors, strip_selector

# A task whose working directory is unreachable runs in an empty copy of that path below this name.
UNREACHABLE_ROOT_NAME = "/recell-unreachable"
ACCOUNT_REMEDY = "Adjust the permissions, or start workers of your own with `recell node --owner-only`"

_ACL_ENTRY = struct.Struct("<HHI")  # tag, permissions, id; see linux/posix_acl_xattr.h
_ACL_HEADER_SIZE = 4
_ACL_USER, _ACL_OWNING_GROUP, _ACL_GROUP = 2, 4, 8
_ACCESS_MODES = {
    ObservationKind.FILE: os.R_OK,
    ObservationKind.LISTING: os.R_OK,
    ObservationKind.PROBE: os.F_OK,
}


class AccountError(PermissionError):
    """An operation of a task was refused, because only its user's own account can perform it."""


def capture_account() -> Account:
    return Account(posix.geteuid(), frozenset([posix.getegid(), *posix.getgroups()]), _read_umask())


def is_foreign(account: Account | None) -> bool:
    """Return whether this process runs under another user id than `account`."""
    return account is not None and account.user_id != posix.geteuid()


def describe_user(user_id: int) -> str:
    try:
        return f"{pwd.getpwuid(user_id).pw_name} (uid {user_id})"
    except KeyError:
        return f"uid {user_id}"


def has_permission(account: Account | None, path: str, mode: int) -> bool:
    """As `os.access` for `account`. For a foreign account, the parents of `path` are not examined."""
    if account is None or not is_foreign(account):
        return posix.access(path, mode)
    try:
        status = os.stat(path)
    except OSError:
        return False
    if account.user_id == 0:
        return True
    return any(permissions & mode == mode for permissions in _list_permissions(account, path, status))


def find_denied_input(inputs: Iterable[Observation], account: Account | None) -> str:
    """Return a path among `inputs` that either this process or `account` may not read, or else ""."""
    searched_directories: set[str] = set()
    for item in inputs:
        if (mode := _ACCESS_MODES.get(item.kind)) is None:
            continue
        path = strip_selector(item.subject)
        parents = [parent for parent in iterate_ancestors(path) if parent not in searched_directories]
        searched_directories.update(parents)
        if is_denied(account, path, mode) or any(is_denied(account, parent, os.X_OK) for parent in parents):
            return path
    return ""


def find_account_mismatch(changes: Iterable[Observation], view: View, is_persistent: bool) -> str:
    """In a client, return a path that a worker saw differently only because of its account, or else "".

    If the `changes` were seen only once and not `is_persistent`, a file may simply have appeared since.
    """
    mapper = PathMapper(view)
    for item in changes:
        if item.kind in _ACCESS_MODES and (path := mapper.to_path(strip_selector(item.subject))):
            # See `AccessLog.unverified_path`.
            may_be_assumed = (
                item.kind is ObservationKind.PROBE and not item.state and item.subject[:2] == "./"
            )
            if (may_be_assumed and is_persistent) or is_denied(None, path, _ACCESS_MODES[item.kind]):
                return path
    return ""


def is_denied(account: Account | None, path: str, mode: int) -> bool:
    """Return whether this process or `account` is refused `mode`. X_OK applies only to directories."""
    try:
        if not stat.S_ISDIR(os.stat(path).st_mode) and mode == os.X_OK:
            return False
    except OSError as error:
        return isinstance(error, PermissionError)
    return not (posix.access(path, mode) and has_permission(account, path, mode))


def _list_permissions(account: Account, path: str, status: os.stat_result) -> list[int]:
    """Return the permission sets that apply to `account`, by the access check algorithm of acl(5)."""
    if status.st_uid == account.user_id:
        return [status.st_mode >> 6]
    mask = status.st_mode >> 3
    try:
        acl = posix.getxattr(path, "system.posix_acl_access")
        entries = list(_ACL_ENTRY.iter_unpack(acl[_ACL_HEADER_SIZE:]))
    except (AttributeError, OSError):
        entries = [(_ACL_OWNING_GROUP, mask, 0)]
    named_user = [bits & mask for tag, bits, id_ in entries if (tag, id_) == (_ACL_USER, account.user_id)]
    groups = [
        bits & mask
        for tag, bits, id_ in entries
        if {_ACL_OWNING_GROUP: status.st_gid, _ACL_GROUP: id_}.get(tag) in account.group_ids
    ]
    return named_user or groups or [status.st_mode]


def _read_umask() -> int:
    """`os.umask` reads the value only by replacing it, which would affect the files of other threads."""
    with contextlib.suppress(OSError, ValueError), open("/proc/self/status", "rb", buffering=0) as stream:
        return int(stream.read(256).partition(b"\nUmask:")[2][:5], 8)
    umask = posix.umask(0o077)
    posix.umask(umask)
    return umask
