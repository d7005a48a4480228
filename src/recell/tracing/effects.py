"""Saving written files, and installing them from the store or from a winning attempt."""

import contextlib
import errno
import os
import shutil
import stat
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Protocol

from recell.formats.content import INLINE_TAG, Content, ContentStore, Payload, get_digest, get_size, is_stored
from recell.formats.merkle import ContentTree, build_tree, hash_stream
from recell.formats.trace import EffectKind, FileEffect, View
from recell.tracing.access_log import AccessLog, Write
from recell.tracing.file_digests import FileDigests, map_file_operation
from recell.tracing.file_states import TEMPORARY_PREFIX, get_status, list_directory, read_link
from recell.tracing.paths import PathMapper, is_covered, iterate_ancestors
from recell.tracing.scope import suspend_tracing

MAX_BATCHED_FILE_SIZE = 4 * 2**20
FILE_BATCH_SIZE = 64 * 2**20


class FileSink(Protocol):
    def put_file(self, path: str) -> Content: ...


class BatchedFiles:
    """A FileSink whose small files share round trips and fsyncs. They are durable only after `flush`."""

    def __init__(self, store: FileSink, put_trees: Callable[[list[ContentTree]], None]) -> None:
        self._store, self._put_trees = store, put_trees
        self._trees: list[ContentTree] = []
        self._size = 0
        self._lock = threading.RLock()

    def put_file(self, path: str) -> Content:
        with open(path, "rb") as file:
            if os.fstat(file.fileno()).st_size > MAX_BATCHED_FILE_SIZE:
                return self._store.put_file(path)
            tree = build_tree(Payload([file.read()]))
        with self._lock:
            self._trees.append(tree)
            self._size += get_size(tree.content)
            if self._size >= FILE_BATCH_SIZE:
                self.flush()
        return tree.content

    def take_trees(self) -> list[ContentTree]:
        """Return the files that are not stored yet, for a caller that stores them instead of `flush`."""
        trees, self._trees, self._size = self._trees, [], 0
        return trees

    def flush(self) -> None:
        with self._lock:
            self._put_trees(self._trees)
            self._trees, self._size = [], 0


def save_effects(writes: Sequence[Write], store: FileSink) -> list[FileEffect]:
    """Store the written files, and return one effect for each of `writes`."""

    def save_write(write: Write) -> FileEffect:
        if write.kind == EffectKind.WRITE:
            return FileEffect(write.kind, write.path, store.put_file(write.source), _get_mode(write.source))
        if write.kind == EffectKind.SYMLINK:
            return FileEffect(write.kind, write.path, INLINE_TAG + os.fsencode(write.source))
        return FileEffect(write.kind, write.path)

    return map_file_operation(save_write, writes) if writes else []


def install_effects(
    effects: Iterable[FileEffect], view: View, store: ContentStore, digests: FileDigests
) -> list[str]:
    """Bring the files of `view` to the state that applying `effects` in order leaves.

    Equal files are not touched, and others are replaced atomically by a private copy. A file that is
    replaced or deleted is first copied to a backup unless the store holds its content. Returns the
    paths of those backups. Raises ContentMissingError if the store lacks a needed content.
    """
    return _Installer(view, store, digests, {}).install_effects(effects)


def install_staged(
    writes: Sequence[Write],
    effects: Sequence[FileEffect],
    view: View,
    store: ContentStore,
    digests: FileDigests,
) -> list[str]:
    """Install the `effects` saved from `writes` by moving the staged files. Only a winning attempt may."""
    mapper = PathMapper(view)
    sources = {
        mapper.require_path(write.path): write.source for write in writes if write.kind == EffectKind.WRITE
    }
    return _Installer(view, store, digests, sources).install_effects(effects)


def discard_staged(log: AccessLog | None) -> None:
    """Remove whatever is still staged for `log`."""
    if log and log.staging_directory:
        with suspend_tracing():
            # Installing leaves only empty directories, for each of which `rmtree` makes many system calls.
            parents = {parent for write in log.writes for parent in iterate_ancestors(write.path)}
            try:
                for parent in sorted(parents, reverse=True):
                    os.rmdir(log.staging_directory + parent)
                os.rmdir(log.staging_directory)
            except OSError:
                shutil.rmtree(log.staging_directory, ignore_errors=True)


def _collapse_effects(
    effects: Iterable[FileEffect], mapper: PathMapper
) -> tuple[dict[str, FileEffect], set[str]]:
    """Return the entries that exist after `effects` by path, and the trees in which nothing else does."""
    entries: dict[str, FileEffect] = {}
    deleted_trees: set[str] = set()
    for effect in reversed(list(effects)):
        path = mapper.require_path(effect.path)
        if deleted_trees and is_covered(path, deleted_trees):
            continue
        if effect.kind == EffectKind.DELETE:
            deleted_trees.add(path)
        else:
            entries.setdefault(path, effect)
    return entries, deleted_trees


class _Installer:
    def __init__(
        self, view: View, store: ContentStore, digests: FileDigests, sources: Mapping[str, str]
    ) -> None:
        self._view = view
        self._store = store
        self._digests = digests
        self._sources = sources
        self._backup_paths: list[str] = []

    def install_effects(self, effects: Iterable[FileEffect]) -> list[str]:
        with suspend_tracing():
            entries, deleted_trees = _collapse_effects(effects, PathMapper(self._view))
            if deleted_trees:
                kept_paths = {*entries, *(parent for path in entries for parent in iterate_ancestors(path))}
                for path in deleted_trees:
                    self._remove_tree(path, kept_paths)
            for path, effect in sorted(entries.items()):
                if effect.kind == EffectKind.MAKE_DIRECTORY and not os.path.isdir(path):
                    if os.path.isfile(path):
                        self._remove_tree(path, set())
                    os.makedirs(path, exist_ok=True)
                elif effect.kind == EffectKind.SYMLINK and read_link(path) != effect.content[1:]:
                    self._replace_entry(path, effect)
            self._install_files(
                {path: item for path, item in entries.items() if item.kind == EffectKind.WRITE}
            )
        return self._backup_paths

    def _install_files(self, effects: dict[str, FileEffect]) -> None:
        def install_file(path: str) -> tuple[str, os.stat_result, bytes]:
            return path, self._replace_entry(path, effects[path]), get_digest(effects[path].content)

        statuses = zip(effects, map_file_operation(get_status, list(effects)), strict=True)
        candidates = [
            path for path, status in statuses if status and status.st_size == get_size(effects[path].content)
        ]
        equal_paths = {
            path
            for path, version in zip(candidates, self._digests.get_versions(candidates), strict=True)
            if version and version.digest == get_digest(effects[path].content)
        }
        different_paths = [path for path in effects if path not in equal_paths]
        self._digests.add_installed_files(map_file_operation(install_file, different_paths))

    def _replace_entry(self, path: str, effect: FileEffect) -> os.stat_result:
        """Atomically replace `path` by a file or symbolic link, and return the new entry's status."""
        os.makedirs(os.path.dirname(path), exist_ok=True)
        temporary_path = os.path.join(os.path.dirname(path), TEMPORARY_PREFIX + os.urandom(8).hex())
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(_unlink_if_present, temporary_path)
            descriptor = None
            if effect.kind == EffectKind.SYMLINK:
                os.symlink(os.fsdecode(effect.content[1:]), temporary_path)
            else:
                self._write_file(temporary_path, effect, self._sources.get(path))
                _keep_permissions(path, temporary_path, effect.mode)
                descriptor = os.open(temporary_path, os.O_RDONLY)
                cleanup.callback(os.close, descriptor)
            if os.path.isdir(path):
                self._remove_tree(path, set())
            self._back_up_file(path)
            os.replace(temporary_path, path)
            return os.lstat(path) if descriptor is None else os.fstat(descriptor)

    def _write_file(self, path: str, effect: FileEffect, staged_path: str | None) -> None:
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, effect.mode & 0o777 | 0o600))
        if staged_path is None:
            self._store.get_file(effect.content, path)
        else:
            _move_content(staged_path, path)
        # Any later write moves the modification time forward, even within the present timestamp tick.
        modification_time = os.stat(path).st_mtime_ns - 1
        os.utime(path, ns=(modification_time, modification_time))

    def _remove_tree(self, path: str, kept_paths: set[str]) -> None:
        if os.path.isdir(path) and not os.path.islink(path):
            for name in list_directory(path):
                if not name.startswith(TEMPORARY_PREFIX):
                    self._remove_tree(os.path.join(path, name), kept_paths)
            if path not in kept_paths:
                shutil.rmtree(path)
        elif path not in kept_paths:
            self._back_up_file(path)
            _unlink_if_present(path)

    def _back_up_file(self, path: str) -> None:
        if os.path.islink(path) or not os.path.isfile(path):
            return
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as stream:
            content = hash_stream(stream)
            if is_stored(content) and not self._store.find_missing([content]):
                return
            home = os.path.expanduser(self._view.environ.get("RECELL_HOME") or "~/.recell")
            directory = os.path.join(home, "backups", get_digest(content).hex()[:16])
            os.makedirs(directory, 0o700, exist_ok=True)
            self._backup_paths.append(shutil.copy2(path, directory))


def _get_mode(path: str) -> int:
    """Return the mode to create a copy of `path` with: executable and private as it is, before the umask."""
    mode = os.stat(path).st_mode
    return (0o777 if mode & stat.S_IXUSR else 0o666) & (0o777 if mode & 0o077 else 0o700)


def _keep_permissions(path: str, replacement_path: str, mode: int) -> None:
    """Give the replacement the group and access of the file at `path`, as writing in place would."""
    status = get_status(path, follow_symlinks=False)
    if status and stat.S_ISREG(status.st_mode):
        with contextlib.suppress(PermissionError):
            os.chown(replacement_path, -1, status.st_gid)
        executable_bits = (status.st_mode & 0o444) >> 2
        os.chmod(replacement_path, (status.st_mode | executable_bits | 0o600) & mode & 0o777 | 0o600)


def _move_content(source: str, destination: str) -> None:
    """Move the bytes of `source` into the empty file `destination`, keeping the latter's mode and group."""
    status = os.stat(destination)
    try:
        os.chown(source, -1, status.st_gid)
        os.chmod(source, stat.S_IMODE(status.st_mode))
        os.replace(source, destination)
    except OSError as error:
        if error.errno not in (errno.EXDEV, errno.EPERM):
            raise
        shutil.copyfile(source, destination)


def _unlink_if_present(path: str) -> None:
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        os.unlink(path)
