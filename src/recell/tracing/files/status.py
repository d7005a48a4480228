"""A `stat` that the caches of a network file system do not answer.

An NFS client answers `stat` from attributes that are up to a minute old, although `open` would fetch new
ones. `statx` with AT_STATX_FORCE_SYNC asks the server, but only about the inode that the cached name leads
to, so it misses a file that was replaced by a rename or has just been created. Names need their own measure:

- NFS drops the cached names of a directory when it sees that the directory has changed. So each directory
  of the path is fetched first, from the top.
- FUSE keeps a name for a fixed time, whatever happens to its directory. Since Linux 5.11 it looks the name up
  again for a call that would create it. `link("/", path)` is such a call, and it can never succeed.

journal/fresh-file-status.md has the measurements.
"""

import contextlib
import ctypes
import errno
import os
import posix
import stat
import struct
from typing import NamedTuple

from recell.formats.system_calls import HAS_SYSCALL_NUMBERS, check_result, libc, select_by_machine
from recell.formats.untraced_files import UNTRACED_DESCRIPTOR
from recell.tracing.files.mounts import Mount, find_device_mount, get_mount_table

ABSENCE_ERRORS = (errno.ENOENT, errno.ENOTDIR, errno.ENAMETOOLONG, errno.ELOOP)
MAX_LINK_DEPTH = 40

_STATX = ctypes.c_long(select_by_machine(332, 291))
_AT_SYMLINK_NOFOLLOW, _AT_EMPTY_PATH, _AT_STATX_FORCE_SYNC = 0x100, 0x1000, 0x2000
_STATX_BASIC_STATS = 0x7FF
_StatxBuffer = ctypes.c_char * 256
_unpack_statx = struct.Struct("<16xIIIH2xQQ16xqI4x16xqI4xqI4x8xII").unpack_from


class ResolvedPath(NamedTuple):
    """`path` has no symbolic links. `directories` are all that were searched on the way to it."""

    path: str
    status: os.stat_result
    directories: frozenset[str]


def fetch_status(file: str | int, follow_symlinks: bool = True) -> os.stat_result:
    """As `os.stat` of an absolute path or a descriptor, but with the attributes that the server has now."""
    flags = _AT_STATX_FORCE_SYNC | (0 if follow_symlinks else _AT_SYMLINK_NOFOLLOW)
    if isinstance(file, int):
        arguments = (file, b"", flags | _AT_EMPTY_PATH)
    else:
        arguments = (UNTRACED_DESCRIPTOR, os.fsencode(file), flags)
    if HAS_SYSCALL_NUMBERS:
        buffer = _StatxBuffer()
        result = libc.syscall(_STATX, *arguments, _STATX_BASIC_STATS, buffer)
        # The seccomp profiles of old container runtimes refuse statx with one of these.
        if result == 0 or ctypes.get_errno() not in (errno.ENOSYS, errno.EPERM):
            check_result(result)
            return _convert_statx(*_unpack_statx(buffer))
    if isinstance(file, int):
        return posix.fstat(file)
    return posix.stat(file, dir_fd=UNTRACED_DESCRIPTOR, follow_symlinks=follow_symlinks)


class StatusReader:
    """Reads statuses that are no older than this object. It fetches each directory once.

    If `refreshes_fuse_names` is false, a directory on FUSE may be one that was replaced within the mount's
    entry timeout. That saves two requests per directory where a client checks the result anyway.
    `link_components` collects the components of the targets of the symbolic links that were followed.
    """

    def __init__(self, refreshes_fuse_names: bool = False) -> None:
        self.link_components: set[str] = set()
        self._refreshes_fuse_names = refreshes_fuse_names
        self._directories: dict[str, ResolvedPath | int] = {}
        self._locations: dict[str, tuple[str, Mount | None]] = {}

    def get_status(self, path: str) -> os.stat_result | None:
        """Return the status of the absolute `path`, or None if it is absent. Other failures raise OSError."""
        table = get_mount_table()
        try:
            if table.has_name_caches or (table.has_shared_mounts and self._refreshes_fuse_names):
                return self.resolve_path(path).status
            if not table.has_shared_mounts:
                status = posix.stat(path, dir_fd=UNTRACED_DESCRIPTOR)
                if find_device_mount(status.st_dev).is_local:
                    return status
            return fetch_status(path)
        except OSError as error:
            if error.errno not in ABSENCE_ERRORS:
                raise
        if table.has_absence_caches and not self._refreshes_fuse_names:
            return StatusReader(refreshes_fuse_names=True).get_status(path)
        return None

    def resolve_path(self, path: str, link_depth: int = 0) -> ResolvedPath:
        """Follow the absolute `path` as the kernel would, with no cached name. Raises OSError."""
        directory, _, name = path.rpartition("/")
        if not directory and not name:
            return ResolvedPath("/", fetch_status("/"), frozenset())
        parent = self.resolve_directory(directory, link_depth)
        if name in ("", "."):
            return parent
        path = os.path.dirname(parent.path) if name == ".." else f"{parent.path.rstrip('/')}/{name}"
        try:
            status = fetch_status(path, follow_symlinks=False)
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.ESTALE) or not self._refresh_fuse_name(parent, name):
                raise
            status = fetch_status(path, follow_symlinks=False)
        if not stat.S_ISLNK(status.st_mode):
            return ResolvedPath(path, status, parent.directories)
        target = self.resolve_path(self._follow_link(path, link_depth), link_depth + 1)
        return target._replace(directories=target.directories | parent.directories)

    def resolve_directory(self, path: str, link_depth: int = 0) -> ResolvedPath:
        """As `resolve_path`, but at most once, and with the directory itself among `directories`."""
        if (result := self._directories.get(path)) is None:
            try:
                directory, _, name = path.rpartition("/")
                if name:
                    self._refresh_fuse_name(self.resolve_directory(directory, link_depth), name)
                result = self.resolve_path(path, link_depth)
                result = result._replace(directories=result.directories | {result.path})
            except OSError as error:
                result = error.errno or errno.EIO
            self._directories[path] = result
        if isinstance(result, int):
            raise OSError(result, os.strerror(result), path)
        return result

    def locate_directory(self, path: str, link_depth: int = 0) -> tuple[str, Mount | None]:
        """Follow `path` until it enters a shared mount. Return the path from there on, and that mount.

        Local symbolic links may differ between machines, so the result is what a worker can be asked about.
        """
        if path not in self._locations:
            directory, _, name = path.rpartition("/")
            parent, mount = self.locate_directory(directory, link_depth) if path else ("", None)
            location = f"{parent}/{name}" if mount else os.path.normpath(f"{parent}/{name}")
            with contextlib.suppress(OSError):
                if mount is None and not _is_mounted(location):
                    status = fetch_status(location, follow_symlinks=False)
                    find_device_mount(status.st_dev)  # That call may have triggered an automount.
                    if stat.S_ISLNK(status.st_mode):
                        target = self._follow_link(location, link_depth)
                        self._locations[path] = self.locate_directory(target, link_depth + 1)
            mount = get_mount_table().by_path.get(location, mount)
            self._locations.setdefault(
                path, (location.rstrip("/"), mount if mount and mount.is_shared else None)
            )
        return self._locations[path]

    def _follow_link(self, path: str, link_depth: int) -> str:
        if link_depth >= MAX_LINK_DEPTH:
            raise OSError(errno.ELOOP, os.strerror(errno.ELOOP), path)
        target = posix.readlink(path, dir_fd=UNTRACED_DESCRIPTOR)
        self.link_components.update(target.split("/"))
        return os.path.join(os.path.dirname(path), target)

    def _refresh_fuse_name(self, parent: ResolvedPath, name: str) -> bool:
        """Make FUSE look up `name` again. Return False if that does not apply."""
        if not (self._refreshes_fuse_names and find_device_mount(parent.status.st_dev).is_fuse):
            return False
        with contextlib.suppress(OSError):
            path = os.path.join(parent.path, name)
            posix.link("/", path, src_dir_fd=UNTRACED_DESCRIPTOR, dst_dir_fd=UNTRACED_DESCRIPTOR)
        return True


def _is_mounted(path: str) -> bool:
    mount = get_mount_table().by_path.get(path)
    return mount is not None and mount.type != "autofs"


def _convert_statx(*fields: int) -> os.stat_result:
    link_count, user, group, mode, inode, size, atime, atime_ns, ctime, ctime_ns, mtime, mtime_ns = fields[
        :12
    ]
    times = (atime * 10**9 + atime_ns, mtime * 10**9 + mtime_ns, ctime * 10**9 + ctime_ns)
    values = (mode, inode, os.makedev(*fields[12:]), link_count, user, group, size, atime, mtime, ctime)
    return os.stat_result((*values, times[0] / 1e9, times[1] / 1e9, times[2] / 1e9, *times))
