"""A worker's side of delegation.py."""

import errno
import math
import os
import stat
import threading
import time

from recell.formats.digest import hash_parts
from recell.tracing.files.checks import (
    LISTING_SEPARATOR,
    MAX_LISTINGS_PER_DIRECTORY,
    UNAVAILABLE,
    check_listing,
    check_shared_directories,
)
from recell.tracing.files.delegation import CheckRequest, CheckResponse, HashRequest
from recell.tracing.files.hashing import hash_ranges
from recell.tracing.files.mounts import get_mount_table
from recell.tracing.files.signatures import get_version_signature
from recell.tracing.files.states import ABSENT, get_probe_state
from recell.tracing.files.status import ABSENCE_ERRORS, StatusReader
from recell.tracing.locations.paths import is_covered

MAX_CACHED_ACLS = 200_000
# Setting an ACL updates the change time, but a file system may serve the old ACL from a cache for this long.
ACL_CACHE_SECONDS = 60.0

_POSIX_ACL = ("system.posix_acl_access",)
_ACL_ATTRIBUTES = {
    "cifs": ("system.cifs_acl",),
    "gpfs": (*_POSIX_ACL, "system.gpfs_nfs4_acl"),
    "nfs4": ("system.nfs4_acl",),
    "smb3": ("system.cifs_acl",),
}
# Each request has threads of its own.
_check_limit, _hash_limit = threading.Semaphore(4), threading.Semaphore(8)
_cached_acls: dict[tuple[int, int, int], bytes] = {}


def hash_requested_ranges(request: HashRequest) -> list[bytes] | None:
    with _hash_limit:
        parts = hash_ranges(request.ranges, math.inf)
    digests = [
        part.digest if part and part.is_settled and part.signature == item.signature else b""
        for item, part in zip(request.ranges, parts, strict=True)
    ]
    return digests if any(digests) else None


def check_shared_paths(
    request: CheckRequest, max_listing_count: int = MAX_LISTINGS_PER_DIRECTORY
) -> CheckResponse | None:
    """Return None if this machine does not have the files."""
    with _check_limit:
        return _check_paths(request, max_listing_count)


def _check_paths(request: CheckRequest, max_listing_count: int) -> CheckResponse | None:
    try:
        checker = _ShardChecker(request)
    except OSError:
        return None
    if get_mount_table(0).by_path.get(request.mount.path) != request.mount:
        return None
    stamps = check_shared_directories(
        request.mount, request.names_by_directory, checker.check_path, max_listing_count
    )
    if stamps.count(UNAVAILABLE) == len(stamps):
        return None
    examples = {hash_parts(repr(key).encode()): example for key, example in checker.examples.items()}
    return CheckResponse(stamps, examples, checker.reader.link_components)


class _ShardChecker:
    """Answers UNAVAILABLE for a path that leaves the requested mount: the client may see another file."""

    def __init__(self, request: CheckRequest) -> None:
        self.reader = StatusReader(refreshes_fuse_names=True)
        self.examples: dict[tuple[object, ...], tuple[str, bytes]] = {}
        self._mount = request.mount
        self._top = self.reader.resolve_directory(request.mount.path)  # This triggers an automount.
        self._nested_paths = {*request.nested_paths, *get_mount_table(0).list_nested_paths(request.mount)}
        self._route_classes: dict[frozenset[str], str | None] = {}

    def check_path(self, path: str) -> bytes:
        try:
            directories, stamp, permissions = self._examine_path(path)
            if directories not in self._route_classes:
                self._route_classes[directories] = self._classify_route(directories)
        except OSError:
            return UNAVAILABLE
        if (route_class := self._route_classes[directories]) is None:
            return UNAVAILABLE
        self.examples[route_class, permissions] = (path, stamp)
        return stamp

    def _examine_path(self, path: str) -> tuple[frozenset[str], bytes, tuple[object, ...]]:
        """Return the directories that were searched for `path`, its stamp and its permissions."""
        if LISTING_SEPARATOR in path:
            real_path, status, directories = self.reader.resolve_directory(os.path.dirname(path))
            self._require_inside(real_path, status)
            permissions = (LISTING_SEPARATOR, *self._get_permissions(real_path, status))
            return directories, check_listing(path, self.reader), permissions
        try:
            real_path, status, directories = self.reader.resolve_path(path)
        except OSError as error:
            if error.errno not in ABSENCE_ERRORS:
                raise
            return self._find_last_directories(path), ABSENT, ()
        self._require_inside(real_path, status)
        is_file = stat.S_ISREG(status.st_mode)
        stamp = get_version_signature(path, status, self.reader) if is_file else get_probe_state(status)
        return directories, stamp, self._get_permissions(real_path, status)

    def _find_last_directories(self, absent_path: str) -> frozenset[str]:
        directory, name = os.path.split(absent_path)
        try:
            parent = self.reader.resolve_directory(directory)
        except FileNotFoundError:
            return self._find_last_directories(directory)
        if self.reader.link_components and os.path.islink(absent_path):
            raise OSError(errno.EXDEV, f"{absent_path} may lead out of the requested mount")
        self._require_inside(os.path.join(parent.path, name), parent.status)
        return parent.directories

    def _require_inside(self, real_path: str, status: os.stat_result) -> None:
        is_hidden = self._nested_paths and is_covered(real_path, self._nested_paths)
        is_below = f"{real_path}/".startswith(self._mount.path.rstrip("/") + "/")
        if is_hidden or not is_below or status.st_dev != self._top.status.st_dev:
            raise OSError(errno.EXDEV, f"{real_path} is outside the requested mount")

    def _classify_route(self, directories: frozenset[str]) -> str | None:
        permissions = set()
        for directory in directories - self._top.directories:
            status = self.reader.resolve_directory(directory).status
            try:
                self._require_inside(directory, status)
            except OSError:
                return None
            permissions.add(self._get_permissions(directory, status))
        return repr(sorted(permissions))

    def _get_permissions(self, path: str, status: os.stat_result) -> tuple[int, int, int, bytes]:
        key = (status.st_dev, status.st_ino, status.st_ctime_ns)
        if (acl := _cached_acls.get(key)) is None:
            names = _ACL_ATTRIBUTES.get(self._mount.type, _POSIX_ACL)
            acl = b"".join(_read_attribute(path, name) for name in names)
            if len(_cached_acls) > MAX_CACHED_ACLS:
                _cached_acls.clear()
            if time.time() - status.st_ctime > ACL_CACHE_SECONDS:
                _cached_acls[key] = acl
        return status.st_uid, status.st_gid, status.st_mode, acl


def _read_attribute(path: str, name: str) -> bytes:
    try:
        return os.getxattr(path, name)
    except OSError as error:
        if error.errno in (errno.ENODATA, errno.ENOTSUP):
            return b""
        raise
