"""A FUSE mount of a local directory that behaves like a network file system, and logs its requests.

Writing to the source directory stands for a write on another machine.
"""

import collections
import contextlib
import ctypes
import dataclasses
import errno
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from recell.tracing.files.mounts import get_mount_table


@dataclasses.dataclass
class MountOptions:
    """`cache_timeout` applies to attributes and names in the kernel. Times are in seconds.

    If `is_moosefs`, the mount is named as MooseFS's are, and new times of a file show only after 0.9 s.
    A `quota` limits the total size of the files, in bytes.
    """

    latency: float = 0.0
    cache_timeout: float = 0.0
    timestamp_resolution_ns: int = 1
    clock_offset: int = 0
    has_stable_inodes: bool = True
    has_page_cache: bool = True
    is_moosefs: bool = False
    quota: int = 0


class NetworkMount:
    def __init__(self, source: Path, path: Path, log_path: Path) -> None:
        self.source, self.path, self._log_path = source, path, log_path

    def take_request_counts(
        self, suffix: str = "", counts_bytes: bool = False
    ) -> dict[str, collections.Counter]:
        """Return the requests since the last call, by operation and by path that ends in `suffix`.

        If `counts_bytes`, the operation "read_bytes" has the bytes that reads returned.
        """
        counts = collections.defaultdict(collections.Counter)
        for line in self._log_path.read_text().splitlines():
            operation, _, path = line.partition(" ")
            if path.endswith(suffix):
                operation, _, size = operation.partition("=")
                counts[operation][path] += 1
                if size and counts_bytes:
                    counts["read_bytes"][path] += int(size)
        self._log_path.write_text("")
        return counts

    def was_requested(self, relative_path: str) -> bool:
        return f" /{relative_path}\n" in self._log_path.read_text()

    @contextlib.contextmanager
    def pause_requests(self, relative_path: str) -> Iterator[None]:
        """Answer no request for `relative_path` in this context."""
        marker = Path(_get_pause_marker(str(self._log_path), f"/{relative_path}"))
        marker.touch()
        try:
            yield
        finally:
            marker.unlink()


def _get_pause_marker(log_path: str, path: str) -> str:
    return f"{log_path}.paused{path.replace('/', '-')}"


def can_mount() -> bool:
    return os.geteuid() == 0 and os.path.exists("/dev/fuse")


@contextlib.contextmanager
def mount_network_file_system(source: Path, path: Path, **options: object) -> Iterator[NetworkMount]:
    """Mount `source` at `path`, with the `options` of MountOptions."""
    for directory in (source, path):
        directory.mkdir(exist_ok=True)
    with tempfile.NamedTemporaryFile() as log:
        command = [sys.executable, "-P", __file__, source, path, log.name, json.dumps(options)]
        with subprocess.Popen(command) as server:
            try:
                while not path.is_mount():
                    assert server.poll() is None, "the FUSE server exited"
                    time.sleep(0.02)
                get_mount_table(max_age=0)
                yield NetworkMount(source, path, Path(log.name))
            finally:
                subprocess.run(["umount", "--lazy", path], check=False)
                server.kill()


def _serve_requests(source: str, mount_path: str, log_path: str, options: MountOptions) -> None:
    import mfusepy

    set_thread_user = ctypes.CDLL(None).setfsuid
    shown_statuses = {}
    log = os.open(log_path, os.O_WRONLY | os.O_APPEND)

    def send_request(operation: str, path: str) -> str:
        os.write(log, os.fsencode(f"{operation} {path}\n"))
        time.sleep(options.latency)
        while os.path.exists(_get_pause_marker(log_path, path)):
            time.sleep(0.01)
        return source + path

    def convert_time(time_ns: int) -> int:
        return time_ns - time_ns % options.timestamp_resolution_ns + options.clock_offset * 10**9

    class Operations(mfusepy.Operations):
        use_ns = True

        def getattr(self, path, fh=None):
            status = os.lstat(send_request("getattr", path))
            previous = shown_statuses.get(path, status)
            if (
                options.is_moosefs
                and previous.st_size == status.st_size
                and time.time() < status.st_ctime + 0.9
            ):
                status = previous
            shown_statuses[path] = status
            names = ("st_mode", "st_ino", "st_nlink", "st_uid", "st_gid", "st_size")
            times = {name: convert_time(getattr(status, name + "_ns")) for name in ("st_mtime", "st_ctime")}
            return {name: getattr(status, name) for name in names} | times

        def access(self, path, amode):
            set_thread_user(mfusepy.fuse_get_context()[0])
            is_permitted = os.access(send_request("access", path), amode, effective_ids=True)
            set_thread_user(0)
            return 0 if is_permitted else -errno.EACCES

        def getxattr(self, path, name, position=0):
            if not name.startswith("system."):
                raise OSError(errno.ENODATA, name)
            return os.getxattr(send_request("getxattr", path), name)

        def readdir(self, path, fh):
            entries = os.scandir(send_request("readdir", path))
            statuses = {entry.name: entry.stat(follow_symlinks=False) for entry in entries}
            return [
                (name, {"st_mode": item.st_mode, "st_ino": item.st_ino}, 0) for name, item in statuses.items()
            ]

        def readlink(self, path):
            return os.readlink(send_request("readlink", path))

        def open(self, path, flags):
            return os.open(send_request("open", path), flags)

        def create(self, path, mode, fi=None):
            return os.open(send_request("create", path), os.O_RDWR | os.O_CREAT, mode)

        def read(self, path, size, offset, fh):
            data = os.pread(fh, size, offset)
            send_request(f"read={len(data)}", path)
            return data

        def write(self, path, data, offset, fh):
            if options.quota:
                used_size = sum(item.lstat().st_size for item in Path(source).rglob("*"))
                if not (data := data[: max(options.quota - used_size, 0)]):
                    raise OSError(errno.EDQUOT, path)
            return os.pwrite(fh, data, offset)

        def release(self, path, fh):
            os.close(fh)

        def truncate(self, path, length, fh=None):
            os.truncate(send_request("truncate", path), length)

        def chmod(self, path, mode):
            os.chmod(send_request("chmod", path), mode)

        def chown(self, path, uid, gid):
            os.chown(send_request("chown", path), uid, gid)

        def utimens(self, path, times=None):
            os.utime(send_request("utimens", path), ns=times)

        def mkdir(self, path, mode):
            os.mkdir(send_request("mkdir", path), mode)

        def rmdir(self, path):
            os.rmdir(send_request("rmdir", path))

        def unlink(self, path):
            os.unlink(send_request("unlink", path))

        def rename(self, old, new):
            os.rename(send_request("rename", old), source + new)

        def link(self, target, source):
            os.link(send_request("link", source), send_request("link", target))

        def symlink(self, target, source):
            os.symlink(source, send_request("symlink", target))

    timeouts = dict.fromkeys(("attr_timeout", "entry_timeout", "negative_timeout"), options.cache_timeout)
    mfusepy.FUSE(
        Operations(),
        mount_path,
        foreground=True,
        fsname="mfs#" * options.is_moosefs + source,
        allow_other=True,
        use_ino=options.has_stable_inodes,
        direct_io=not options.has_page_cache,
        **timeouts,
    )


if __name__ == "__main__":
    _serve_requests(*sys.argv[1:4], MountOptions(**json.loads(sys.argv[4])))
