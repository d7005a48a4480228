"""Saving written files, and installing them at their destinations."""

import os
import threading
from collections.abc import Callable, Iterable, Sequence
from typing import Protocol

from recell.formats.content import INLINE_TAG, Content, ContentStore, Payload, get_size
from recell.formats.file_locks import open_preserving_locks
from recell.formats.merkle import ContentTree, build_tree
from recell.formats.trace import EffectKind, FileEffect, View
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.snapshot import FileSnapshot
from recell.tracing.files.threads import map_file_operation
from recell.tracing.locations.paths import PathMapper, is_covered
from recell.tracing.outputs.backups import Backups
from recell.tracing.outputs.destinations import check_deletions, mark_replacement
from recell.tracing.outputs.handoff import remove_entries
from recell.tracing.outputs.publisher import Publisher
from recell.tracing.recording.access_log import AccessLog, Write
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
        if os.path.getsize(path) > MAX_BATCHED_FILE_SIZE:
            return self._store.put_file(path)
        with open_preserving_locks(path) as file:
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
            return FileEffect(write.kind, write.path, store.put_file(write.source), write.mode)
        if write.kind == EffectKind.SYMLINK:
            return FileEffect(write.kind, write.path, INLINE_TAG + os.fsencode(write.source))
        return FileEffect(write.kind, write.path, mode=write.mode)

    return map_file_operation(save_write, writes) if writes else []


def install_effects(
    effects: Iterable[FileEffect],
    view: View,
    store: ContentStore,
    digests: FileDigests,
    submission_time: float = 0.0,
    snapshot: FileSnapshot | None = None,
) -> list[str]:
    """Bring the files of `view` to the state that applying `effects` in order leaves.

    Equal files are not touched. A file that is replaced or deleted is first copied to a backup if the store
    lacks its content. A task that has just executed has a `submission_time`, and backs up only the deleted
    files that have changed since then. Returns the paths of the backups. Raises ContentMissingError if the
    store lacks a needed content, and OutputConflictError if a destination has the wrong type.
    """
    if view.sandbox:
        from recell.tracing.sandbox.files import install_files

        install_files(*collapse_effects(effects, PathMapper(view)), store, digests)
        return []
    with suspend_tracing():
        files = snapshot or FileSnapshot(digests)
        backups, mapper = Backups(view, store, files, submission_time), PathMapper(view)
        publisher = Publisher(store, files, backups, bool(submission_time), view.abandoned_files)
        publisher.publish_entries(*collapse_effects(check_deletions(list(effects), mapper), mapper))
    return backups.paths


def discard_staged(log: AccessLog | None) -> None:
    """Remove whatever is still staged for `log`."""
    if log and log.staged_paths:
        with suspend_tracing():
            remove_entries(log.staged_paths)


def collapse_effects(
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
    for path in [path for path in entries if is_covered(path, deleted_trees)] if deleted_trees else ():
        entries[path] = mark_replacement(entries[path])
    return entries, deleted_trees
