"""Keeps the content of a file until a run ends, by a hard link where possible (journal/going-back.md)."""

import contextlib
import enum
import errno
import functools
import glob
import os
import shutil
import stat
from collections.abc import Iterable
from pathlib import Path

import msgspec

from recell.formats.cached_property import cached_property
from recell.formats.digest import hash_parts
from recell.formats.file_locks import copy_file
from recell.tracing.files.states import TEMPORARY_PREFIX, get_signature, get_status
from recell.tracing.outputs.orphaned_files import replace_unlocked_inode
from recell.tracing.outputs.permissions import must_overwrite_in_place

# OUTPUTS_NAME exists once the run has restored a cell that it may have to replay. It has the subjects and
# sizes of the restored cells' outputs. USAGE_NAME has one byte for each BLOCK_SIZE that is kept.
COPIES_NAME, OUTPUTS_NAME, USAGE_NAME = "files", "outputs", "usage"
BLOCK_SIZE = 64 << 10
# Without such a cell, only a lost value stops a run, and it keeps at most this many bytes.
MAX_PRECAUTIONARY_SIZE = 64 << 20


class Change(enum.Enum):
    UNLINK = enum.auto()  # A removal, or a rename onto the path.
    TRUNCATION = enum.auto()  # By an open that has yet to resolve the path.
    OVERWRITE = enum.auto()  # The path must keep its inode.
    UPDATE = enum.auto()  # By an open that keeps the content, and may only read it.
    APPEND = enum.auto()


_REPLACEMENTS = (Change.UNLINK, Change.TRUNCATION)


def get_publication_change(path: str, status: os.stat_result) -> Change:
    return Change.OVERWRITE if must_overwrite_in_place(path, status) else Change.UNLINK


class KeptFiles:
    """Those of the run with `directory`. It has a symbolic link to each tree on another file system."""

    def __init__(self, directory: str) -> None:
        self._directory = directory

    def keep_file(
        self, path: str, name: str, status: os.stat_result, change: Change, is_required: bool
    ) -> bool:
        """Keep the regular file at the physical `path`, which is about to undergo `change`, as `name`.

        Return False if it is beyond MAX_PRECAUTIONARY_SIZE, unless it `is_required`. Raises OSError.
        """
        root = f"{self._directory}/{COPIES_NAME}"
        if os.path.lexists(root + name):
            return True
        usage = get_status(usage_path := f"{self._directory}/{USAGE_NAME}")
        total_size = (usage.st_size if usage else 0) * BLOCK_SIZE + max(status.st_size, 1)
        if (is_large := total_size > MAX_PRECAUTIONARY_SIZE) and (
            not is_required
            or change is Change.UPDATE  # Each query of a large database would copy it.
            or total_size > shutil.disk_usage(path).free  # The run's own files must still fit.
        ):
            return False
        if not self._link_file(path, name, status, change, is_large):
            self._copy_file(path, root + name, status.st_size)
        with open(usage_path, "ab") as file:
            file.write(bytes(-(-status.st_size // BLOCK_SIZE) or 1))
        return True

    def unlink_copies(self, status: os.stat_result) -> list[str]:
        """Remove the kept links to the file with `status`, and return their names for `keep_file`.

        A change in place would destroy them. They exist if a removal failed, or the file has other names.
        """
        links = _find_kept_links(self._directory, status)
        for root, name in links:
            os.unlink(root + name)
        _list_kept_files.cache_clear()
        return [name for _, name in links]

    def may_be_replayed(self) -> bool:
        """Return whether the run has restored a cell that it may have to replay."""
        return os.path.exists(f"{self._directory}/{OUTPUTS_NAME}")

    def is_restored_output(self, subject: str, size: int) -> bool:
        return self.may_be_replayed() and (subject, size) in self._restored_outputs

    @cached_property
    def _restored_outputs(self) -> set[tuple[str, int]]:
        data = Path(self._directory, OUTPUTS_NAME).read_bytes()
        return msgspec.msgpack.decode(data, type=set[tuple[str, int]])

    def _link_file(
        self, path: str, name: str, status: os.stat_result, change: Change, is_large: bool
    ) -> bool:
        """Only if the total `is_large` is it worth another tree, or a new inode for a truncated file."""
        is_local = status.st_dev == os.stat(self._directory).st_dev
        if not (change is Change.UNLINK and is_local) and not (is_large and change in _REPLACEMENTS):
            return False
        with contextlib.suppress(OSError):
            root = f"{self._directory}/{COPIES_NAME}" if is_local else self._create_tree(path, status.st_dev)
            if os.path.lexists(destination := root + name):
                return True
            os.makedirs(os.path.dirname(destination), exist_ok=True)
            if change is Change.TRUNCATION:
                return replace_unlocked_inode(path, destination)
            os.link(path, destination)
            return True
        return False

    def _create_tree(self, path: str, device: int) -> str:
        """Return a hidden directory in the highest writable ancestor of `path`, which no work can remove."""
        parent = find_writable_ancestor(path, device)
        name = hash_parts(os.fsencode(self._directory), os.fsencode(parent))[:8].hex()
        root = os.path.join(parent, f"{TEMPORARY_PREFIX}inputs-{name}")
        with contextlib.suppress(FileExistsError):
            os.symlink(root, f"{self._directory}/{COPIES_NAME}-{name}")
        create_private_directory(root)
        return root

    def _copy_file(self, path: str, destination: str, size: int) -> None:
        if 2 * size >= shutil.disk_usage(self._directory).free:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), destination)
        os.makedirs(os.path.dirname(destination), exist_ok=True)
        partial_path = Path(self._directory, os.urandom(8).hex())
        try:
            os.rename(copy_file(path, str(partial_path)), destination)
        finally:
            partial_path.unlink(missing_ok=True)


def find_writable_ancestor(path: str, device: int) -> str:
    """Return the highest writable ancestor of `path` on `device`, or else its parent."""
    parent = os.path.dirname(path)
    for ancestor in Path(path).parents:
        if ancestor.stat().st_dev != device:
            break
        parent = str(ancestor) if os.access(ancestor, os.W_OK) else parent
    return parent


def list_linked_trees(directory: str) -> list[str]:
    """Return the trees of the run with `directory` that are on other file systems."""
    return [os.readlink(path) for path in glob.glob(f"{glob.escape(directory)}/{COPIES_NAME}-*")]


def has_other_names(status: os.stat_result, run_directories: Iterable[str]) -> bool:
    """Return whether the regular file with `status` has several hard links outside `run_directories`."""
    if status.st_nlink < 2 or not stat.S_ISREG(status.st_mode):
        return False
    kept_count = sum(len(_find_kept_links(item, status)) for item in set(filter(None, run_directories)))
    return status.st_nlink - kept_count > 1


def _find_kept_links(directory: str, status: os.stat_result) -> list[tuple[str, str]]:
    """Return the tree and the name of each link to the file with `status` that the run's `directory` has."""
    usage = get_status(f"{directory}/{USAGE_NAME}")
    files = _list_kept_files(directory, get_signature(usage)) if usage else {}
    return files.get((status.st_dev, status.st_ino), [])


@functools.lru_cache(maxsize=8)
def _list_kept_files(directory: str, usage_signature: bytes) -> dict[tuple[int, int], list[tuple[str, str]]]:
    """Group the files by device and inode. `usage_signature` is a cache key that each kept file changes."""
    files: dict[tuple[int, int], list[tuple[str, str]]] = {}
    for root in [f"{directory}/{COPIES_NAME}", *list_linked_trees(directory)]:
        for path in (f"{parent}/{name}" for parent, _, names in os.walk(root) for name in names):
            if status := get_status(path, follow_symlinks=False):
                files.setdefault((status.st_dev, status.st_ino), []).append((root, path.removeprefix(root)))
    return files


def remove_run_directory(directory: str) -> None:
    for path in [*list_linked_trees(directory), directory]:
        shutil.rmtree(path, ignore_errors=True)


def create_private_directory(path: str) -> None:
    """Create the directory `path` unless this user has it already. Raises OSError."""
    with contextlib.suppress(FileExistsError):
        os.mkdir(path, 0o700)
    if os.lstat(path).st_uid != os.geteuid():
        raise PermissionError(f"{path} belongs to another user")
