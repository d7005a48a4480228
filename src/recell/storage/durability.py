"""File operations that are atomic, or durable when they return."""

import contextlib
import errno
import fcntl
import functools
import os
import stat
from collections.abc import Iterable, Iterator
from pathlib import Path

from recell.formats.digest import Buffer

# Each system call releases the GIL, and retaking it from a busy event loop costs more than a copy.
WRITE_BUFFER_SIZE = 1024 * 1024


def is_disk_full(error: OSError) -> bool:
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


def is_resource_exhausted(error: OSError) -> bool:
    """Return whether `error` reports a lack of space, descriptors or memory, so that a retry can succeed."""
    return is_disk_full(error) or error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM)


def sync_file(descriptor: int) -> None:
    if hasattr(fcntl, "F_FULLFSYNC"):
        # fsync on macOS does not flush the drive's cache.
        fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)
    else:
        os.fdatasync(descriptor)


def resize_file(path: str | Path, size: int) -> None:
    with open(path, "r+b") as file:
        file.truncate(size)
        sync_file(file.fileno())


def sync_directory(directory: str | Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path) -> None:
    """Create `directory` and its missing parents durably."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(directory.parent)


def read_file_type(path: Path) -> int | None:
    """Return `stat.S_IFMT` of `path`, or None if it is absent. In Python 3.14, `exists` hides errors."""
    try:
        return stat.S_IFMT(path.stat().st_mode)
    except (FileNotFoundError, NotADirectoryError):
        return None


def list_files(directory: Path, suffix: str) -> list[Path]:
    """Return the sorted paths that end with `suffix`. Unlike `glob`, raise if `directory` is unreadable."""
    try:
        return sorted(directory / name for name in os.listdir(directory) if name.endswith(suffix))
    except FileNotFoundError:
        return []


@contextlib.contextmanager
def stage_replacement(path: str | Path) -> Iterator[str]:
    """Yield an unused path that ends in `.tmp`. The file there replaces `path` unless the block raises."""
    temporary_path = f"{path}.{os.urandom(8).hex()}.tmp"
    try:
        yield temporary_path
        os.replace(temporary_path, path)
    except BaseException:
        with contextlib.suppress(OSError):
            os.unlink(temporary_path)
        raise


def write_file_durably(
    path: str | Path, parts: Iterable[Buffer], mode: int, owner: tuple[int, int] | None = None
) -> None:
    """Replace `path` atomically with a file of exactly `mode`, which the page cache does not retain.

    `owner` is a user id and a group id.
    """
    with (
        stage_replacement(path) as temporary_path,
        open(temporary_path, "xb", WRITE_BUFFER_SIZE, opener=functools.partial(os.open, mode=mode)) as file,
    ):
        if os.fstat(file.fileno()).st_mode & mode != mode:  # The umask removed permissions.
            os.fchmod(file.fileno(), mode)
        if owner and owner[0] != os.geteuid():
            os.fchown(file.fileno(), *owner)
        file.writelines(parts)
        file.flush()
        os.fsync(file.fileno())
        if hasattr(os, "posix_fadvise"):
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    sync_directory(Path(path).parent)
