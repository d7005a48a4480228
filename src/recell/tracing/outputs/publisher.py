"""Puts saved files at their destinations. It runs in the client, under the user's own account.

Workers never do this. So no worker can change an output after the run has returned, however long it was
paused, and the kernel gives each file the user's owner, group, umask and default ACL. handoff.py spares the
client the bytes of large files where it can.

A file appears complete, by a rename. The exception is an existing file that a rename would take away from its
owner, or whose directory the user may not change: it is overwritten in place, as the work itself would do.

Work may have copied a file before it replaced or deleted it. So the files that replace an input follow the
others, in the order in which the work wrote them, and deletions come last. A client that is killed or fails
at any step leaves the source or its copy. Of two files that are exchanged, the first gets a backup.
"""

import contextlib
import functools
import os
import posix
import stat
from collections.abc import Callable, Collection, Iterable, Sequence

from recell.formats.batches import split_by_size
from recell.formats.content import ContentStore, get_digest, get_size
from recell.formats.digest import Buffer, Digest
from recell.formats.trace import AbandonedFile, EffectKind, FileEffect
from recell.tracing.files.checks import is_signature
from recell.tracing.files.mounts import find_device_mount, get_mount_table
from recell.tracing.files.signatures import get_file_size
from recell.tracing.files.snapshot import FileSnapshot
from recell.tracing.files.states import TEMPORARY_PREFIX, get_status, read_link
from recell.tracing.files.threads import map_file_operation
from recell.tracing.locations.paths import is_covered
from recell.tracing.outputs.accounts import describe_user
from recell.tracing.outputs.backups import Backups
from recell.tracing.outputs.destinations import check_permissions, find_type_changes, resolve_destinations
from recell.tracing.outputs.errors import OutputConflictError
from recell.tracing.outputs.handoff import (
    MAX_ATTEMPT_COUNT,
    Handoffs,
    create_entry,
    is_revoked,
    remove_entries,
)
from recell.tracing.outputs.input_backups import InputBackups
from recell.tracing.outputs.kept_files import get_publication_change
from recell.tracing.outputs.orphaned_files import check_abandoned_files
from recell.tracing.outputs.permissions import (
    EXACT_MODE,
    ORIGINAL_MODE_SHIFT,
    REPLACES_INPUT,
    Permissions,
    adjust_mode,
    apply_permissions,
    create_file,
    must_overwrite_in_place,
    read_permissions,
)
from recell.tracing.outputs.trees import (
    create_directories,
    list_kept_paths,
    list_removals,
    map_requests,
    remove_paths,
)

DOWNLOAD_BATCH_SIZE = 64 * 2**20
MAX_BATCHED_FILE_SIZE = 4 * 2**20

_swept_directories: set[str] = set()
# Each is called with the paths that are about to change, and with the directories that were created. It
# returns a function to call after the publication.
change_listeners: list[Callable[[Iterable[str], Collection[str]], Callable[[], None]]] = []


class Publisher:
    """Work that `is_fresh` has just executed, so its files are usually new."""

    def __init__(
        self,
        store: ContentStore,
        files: FileSnapshot,
        backups: Backups,
        is_fresh: bool,
        abandoned_files: Sequence[AbandonedFile] = (),
    ) -> None:
        self._abandoned_files = abandoned_files
        self._is_fresh = is_fresh
        self._store = store
        self._files = files
        self._backups = backups
        self._new_directories: set[str] = set()
        self._shared_files: set[str] = set()  # They need a new inode, whatever their content.
        self._get_real_path: Callable[[str], str] = functools.cache(os.path.realpath)
        self._callbacks: list[Callable[[], None]] = []
        self._default_permissions: dict[tuple[str, int], Permissions] = {}
        self._large_files: list[tuple[str, os.stat_result, Digest]] = []

    def publish_entries(self, entries: dict[str, FileEffect], deleted_trees: set[str]) -> None:
        """Make each path of `entries` what its effect describes, and remove all else in `deleted_trees`."""
        resolved_entries, replaced_links, hard_links, self._shared_files = resolve_destinations(
            entries, deleted_trees
        )
        link_targets, entries = resolved_entries.keys() - entries.keys(), resolved_entries
        if hard_links:  # A rename would leave the old content under the other names.
            unchanged_paths = self._find_equal_files({path: entries[path] for path in hard_links})
            if conflicts := hard_links - unchanged_paths:
                raise OutputConflictError(min(conflicts))
        if not self._is_fresh:
            check_permissions(entries)
        removals = list_removals(deleted_trees, ())
        if removals and (obstacles := find_type_changes(entries, removals)):
            # These cannot wait until the files are written, so even fresh work keeps backups.
            types = {path: removals.pop(path) for path in list(removals) if is_covered(path, obstacles)}
            self._backups.save_files(_list_regular_files(types), includes_stored=self._is_fresh)
            self._remove_paths(types)
        files, directories, links = (
            {path: effect for path, effect in entries.items() if effect.kind == kind}
            for kind in (EffectKind.WRITE, EffectKind.MAKE_DIRECTORY, EffectKind.SYMLINK)
        )
        # Reused files are usually in place, and one batched check then settles their directories too.
        equal_paths = set[str]()
        if files and not self._is_fresh:
            equal_paths = self._find_equal_files(
                {path: files[path] for path in files.keys() - replaced_links - self._shared_files}
            )
        files = {path: effect for path, effect in files.items() if path not in equal_paths}
        modes = {
            path: item.mode & 0o777 | 0o700 if item.mode else 0o777 for path, item in directories.items()
        }
        self._create_directories((path.rpartition("/")[0] for path in links), modes)
        for path, effect in sorted(links.items()):
            self._publish_link(path, effect.content[1:])
        parents = {path.rpartition("/")[0] for path in files}
        self._create_directories((parents | directories.keys()) - list_kept_paths(equal_paths), modes)
        try:
            if files:
                self._publish_files(files)
        finally:
            if link_targets:
                self._files.invalidate(link_targets)
        if removals:
            types = {path: removals[path] for path in removals.keys() - list_kept_paths(entries)}
            self._backups.save_deleted_files(_list_regular_files(types))
            self._remove_paths(types)
        for path, effect in sorted(directories.items(), reverse=True):  # A directory may become read-only.
            if effect.mode & EXACT_MODE:
                adjust_mode(path, effect.mode, os.stat(path))
        for callback in self._callbacks:
            callback()

    def _remove_paths(self, types: dict[str, int]) -> None:
        if InputBackups.current:
            InputBackups.current.save_paths(_list_regular_files(types))
        self._announce_changes(types)
        remove_paths(types)

    def _create_directories(self, paths: Iterable[str], modes: dict[str, int]) -> None:
        self._new_directories |= create_directories(paths, modes)
        self._announce_changes(())

    def _announce_changes(self, paths: Iterable[str]) -> None:
        for listener in change_listeners:
            self._callbacks.append(listener(paths, self._new_directories))

    def _publish_link(self, path: str, target: bytes) -> None:
        if read_link(path) != target:
            self._backups.save_files([path] if os.path.isfile(path) and not os.path.islink(path) else [])
            self._announce_changes([path])
            os.symlink(os.fsdecode(target), temporary_path := _make_temporary_path(path))
            os.replace(temporary_path, path)

    def _publish_files(self, effects: dict[str, FileEffect]) -> None:
        sizes = {path: get_size(effect.content) for path, effect in effects.items()}
        with Handoffs(effects, self._new_directories) as handoffs:
            replaced = self._examine_destinations(effects)
            self._announce_changes(replaced)
            if input_backups := InputBackups.current:
                for path, status in replaced.items():
                    if status:
                        is_read = bool(effects[path].mode & REPLACES_INPUT)
                        input_backups.save_file(path, status, get_publication_change(path, status), is_read)
                input_backups.add_outputs(
                    os.path.join(self._resolve_directory(parent), name)
                    for parent, name in map(os.path.split, replaced)
                )
            directories = {path.rpartition("/")[0] or "/" for path in replaced}
            map_requests(_sweep_directory, list(directories - self._new_directories - _swept_directories))
            _swept_directories.update(directories)
            offers = {
                path: offer
                for path in replaced
                if (offer := handoffs.take_offer(path, get_digest(effects[path].content)))
            }
            data: dict[str, Buffer] = {}

            def is_batched(path: str) -> bool:
                return sizes[path] <= MAX_BATCHED_FILE_SIZE and path not in offers

            def publish_file(path: str) -> None:
                try:
                    self._publish_file(path, effects[path], replaced[path], offers.get(path), data.get(path))
                except OSError as error:
                    error.filename, error.filename2 = path, None
                    error.add_note(f"While publishing this output as {describe_user(posix.geteuid())}")
                    raise

            # `effects` has the last change first.
            inputs = [path for path in reversed(replaced) if effects[path].mode & REPLACES_INPUT]
            others = [path for path in replaced if not effects[path].mode & REPLACES_INPUT]
            overwritten_paths = [
                path
                for path in inputs
                if (status := replaced[path]) and must_overwrite_in_place(path, status)
            ]
            self._backups.save_files(overwritten_paths, includes_stored=True)
            if len(inputs) > 1:
                exchanged_paths = self._find_exchanged_files(inputs, effects, replaced)
                self._backups.save_files(exchanged_paths, includes_stored=True)
            for batch in split_by_size(
                others + inputs, lambda path: sizes[path] * is_batched(path), DOWNLOAD_BATCH_SIZE
            ):
                paths = list(filter(is_batched, batch))
                frame_lists = self._store.get([effects[path].content for path in paths])
                data = {path: frames[0] for path, frames in zip(paths, frame_lists, strict=True)}
                # Threads only contend for the GIL unless they wait for a server or move many bytes.
                unordered = [path for path in batch if not effects[path].mode & REPLACES_INPUT]
                map_requests(publish_file, [path for path in unordered if path in data or path in offers])
                map_file_operation(
                    publish_file, [path for path in unordered if not (path in data or path in offers)]
                )
                for path in batch[len(unordered) :]:
                    publish_file(path)
        self._files.record_overwrites(replaced)
        self._files.digests.add_installed_files(self._large_files)

    def _resolve_directory(self, path: str) -> str:
        """As `realpath`, with no request for the directories that were just created."""
        if path not in self._new_directories:
            return self._get_real_path(path)
        parent, name = os.path.split(path)
        return os.path.join(self._resolve_directory(parent), name)

    def _find_exchanged_files(
        self, paths: list[str], effects: dict[str, FileEffect], replaced: dict[str, os.stat_result | None]
    ) -> list[str]:
        """Return those of `paths` whose present content is published after them, as in an exchange."""
        indices = {get_digest(effects[path].content): index for index, path in enumerate(paths)}
        sizes = {get_size(effects[path].content): index for index, path in enumerate(paths)}
        candidates = {
            path: index
            for index, path in enumerate(paths)
            if (status := replaced[path]) and sizes.get(status.st_size, 0) > index
        }
        self._files.discard_stamps(candidates)
        versions = zip(candidates, self._files.get_versions(list(candidates)), strict=True)
        return [path for path, item in versions if item and indices.get(item.digest, 0) > candidates[path]]

    def _find_equal_files(self, effects: dict[str, FileEffect]) -> set[str]:
        """Return the paths that already have their content, after giving them the mode of their effect."""
        self._files.discard_stamps(effects)
        stamps = {
            path: stamp
            for path, stamp in zip(effects, self._files.get_stamps(list(effects)), strict=True)
            if is_signature(stamp) and get_file_size(stamp) == get_size(effects[path].content)
        }
        versions = zip(stamps, self._files.find_versions(list(stamps), list(stamps.values())), strict=True)
        paths = {path for path, item in versions if item and item.digest == get_digest(effects[path].content)}
        map_requests(
            lambda path: adjust_mode(path, effects[path].mode, os.stat(path)),
            [
                path
                for path in paths - self._shared_files
                if effects[path].mode & (EXACT_MODE | 0o777 << ORIGINAL_MODE_SHIFT)
            ],
        )
        return paths

    def _examine_destinations(self, effects: dict[str, FileEffect]) -> dict[str, os.stat_result | None]:
        """Return the paths to publish, with the status of a regular file there."""
        paths = [path for path in effects if path.rpartition("/")[0] not in self._new_directories]
        existing = {
            path: item
            for path, item in zip(paths, map_requests(_get_link_status, paths), strict=True)
            if item and stat.S_ISREG(item.st_mode)
        }
        candidates = {
            path: effects[path]
            for path in existing
            if existing[path].st_size == get_size(effects[path].content)
        }
        if not self._is_fresh:
            candidates = {path: candidates[path] for path in self._shared_files.intersection(candidates)}
        equal_paths = self._find_equal_files(candidates) if candidates else set()
        if not self._is_fresh:
            self._backups.save_files([path for path in existing if path not in equal_paths])
        equal_paths -= self._shared_files
        return {path: existing.get(path) for path in effects if path not in equal_paths}

    def _publish_file(
        self,
        path: str,
        effect: FileEffect,
        replaced: os.stat_result | None,
        offer: str | None,
        data: Buffer | None,
    ) -> None:
        if replaced and path not in self._shared_files and must_overwrite_in_place(path, replaced):
            check_abandoned_files(path, os.O_TRUNC, self._abandoned_files)
            self._write_content(os.open(path, os.O_WRONLY | os.O_TRUNC), path, effect, data)
            adjust_mode(path, effect.mode, replaced)
            return
        if offer:
            with contextlib.suppress(OSError):  # The offer was revoked, or cannot take the attributes.
                return self._accept_offer(offer, path, effect, replaced)
            remove_entries([offer])
        for remaining_count in reversed(range(MAX_ATTEMPT_COUNT)):
            try:
                return self._download_file(path, effect, replaced, data)
            except OSError as error:  # Another client of this user may have taken ours for a killed one's.
                if not remaining_count or not is_revoked(error):
                    raise
                os.makedirs(os.path.dirname(path), exist_ok=True)

    def _accept_offer(
        self, offer: str, path: str, effect: FileEffect, replaced: os.stat_result | None
    ) -> None:
        status = os.lstat(offer)
        if (status.st_uid, status.st_size) != (posix.geteuid(), get_size(effect.content)):
            raise PermissionError(f"{offer} is not a complete file of this user")
        if not replaced:
            key = (path.rpartition("/")[0], effect.mode)
            if key not in self._default_permissions:
                self._default_permissions[key] = _probe_permissions(path, effect.mode)
            apply_permissions(self._default_permissions[key], offer, status)
        self._move_into_place(offer, path, effect, replaced)

    def _download_file(
        self, path: str, effect: FileEffect, replaced: os.stat_result | None, data: Buffer | None
    ) -> None:
        descriptors: list[int] = []
        # Until it has the attributes of the file that it replaces, a file must be no more accessible.
        mode = 0o600 if replaced else effect.mode | (0o600 if data is None else 0)

        def create_temporary_file(temporary_path: str) -> None:
            descriptors.append(create_file(temporary_path, mode))

        if data is None:  # If this process is killed, the next to publish `path` finds the partial file.
            temporary_path = create_entry(os.path.dirname(path), path, create_temporary_file)
        else:
            create_temporary_file(temporary_path := _make_temporary_path(path))
        try:
            self._write_content(descriptors[0], temporary_path, effect, data)
            if not replaced and (added_bits := mode & ~effect.mode):
                os.chmod(temporary_path, os.stat(temporary_path).st_mode & ~added_bits)
            self._move_into_place(temporary_path, path, effect, replaced)
        except BaseException:
            remove_entries([temporary_path])
            raise
        remove_entries([temporary_path] if data is None else [])

    def _write_content(self, descriptor: int, path: str, effect: FileEffect, data: Buffer | None) -> None:
        """Fill the empty file `path`, and close its `descriptor`."""
        try:
            if data is None:
                self._store.get_file(effect.content, path)
            remaining = memoryview(data or b"")
            while remaining:
                remaining = remaining[os.write(descriptor, remaining) :]
            if (
                data
                and get_mount_table().has_shared_mounts
                and find_device_mount(os.fstat(descriptor).st_dev).is_moosefs
            ):
                # Unless set after a flush, the time can change seconds later, while a task reads the file.
                os.close(os.dup(descriptor))
                os.utime(descriptor)
        finally:
            os.close(descriptor)

    def _move_into_place(
        self, source: str, path: str, effect: FileEffect, replaced: os.stat_result | None
    ) -> None:
        if replaced:
            with contextlib.suppress(FileNotFoundError):
                apply_permissions(read_permissions(path), source)
        adjust_mode(source, effect.mode, replaced)
        if get_size(effect.content) < MAX_BATCHED_FILE_SIZE:
            os.replace(source, path)
            return
        with open(source, "rb", buffering=0) as file:
            # Any later write moves the modification time forward, even within the present timestamp tick.
            modification_time = os.fstat(file.fileno()).st_mtime_ns - 1
            os.utime(source, ns=(modification_time, modification_time))
            os.replace(source, path)
            self._large_files.append((path, os.fstat(file.fileno()), get_digest(effect.content)))


def _list_regular_files(types: dict[str, int]) -> list[str]:
    return [path for path, file_type in types.items() if file_type == stat.S_IFREG]


def _probe_permissions(path: str, mode: int) -> Permissions:
    """Return what the kernel gives a file that this process creates at `path` with `mode`."""
    os.close(create_file(probe_path := _make_temporary_path(path), mode))
    try:
        return read_permissions(probe_path)
    finally:
        os.unlink(probe_path)


def _get_link_status(path: str) -> os.stat_result | None:
    return get_status(path, follow_symlinks=False)


def _make_temporary_path(path: str) -> str:
    return f"{path.rpartition('/')[0]}/{TEMPORARY_PREFIX}{posix.geteuid()}-{os.urandom(8).hex()}"


def _sweep_directory(directory: str) -> None:
    """Remove the temporary files that killed clients left in `directory`."""
    prefix = f"{TEMPORARY_PREFIX}{posix.geteuid()}-"
    with contextlib.suppress(OSError):
        remove_entries(f"{directory}/{name}" for name in os.listdir(directory) if name.startswith(prefix))
