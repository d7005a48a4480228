"""Checks that saved file changes mean, for the present destinations, what the work's own calls would.

An unconditional write or unlink has no input. Yet it fails at a directory, and a write follows a link.
"""

import os
import posix
import stat
from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from recell.formats.trace import EffectKind, FileEffect, Observation, ObservationKind
from recell.tracing.files.states import get_status
from recell.tracing.locations.paths import PathMapper, is_covered, strip_selector
from recell.tracing.outputs.errors import OutputConflictError
from recell.tracing.outputs.input_backups import InputBackups
from recell.tracing.outputs.kept_files import has_other_names
from recell.tracing.outputs.permissions import (
    FILE_ONLY,
    HAS_HARD_LINKS,
    KEEPS_MODE,
    REPLACES_ENTRY,
    WRITTEN_THROUGH,
)
from recell.tracing.outputs.trees import list_kept_paths, map_requests

_PATH_KINDS = (ObservationKind.FILE, ObservationKind.PROBE, ObservationKind.LISTING, ObservationKind.LINK)
_FILE_TYPES = {EffectKind.WRITE: stat.S_IFREG, EffectKind.SYMLINK: stat.S_IFLNK}


def select_preconditions(
    observations: Iterable[Observation], effects: Iterable[FileEffect]
) -> list[Observation]:
    """Return the `observations` of paths that `effects` replace or delete.

    Publishing `effects` when one of these does not hold would undo a change that the work has not seen.
    """
    subjects = {item.path for item in effects if item.kind is not EffectKind.MAKE_DIRECTORY}
    return [
        item
        for item in (observations if subjects else ())
        if item.kind in _PATH_KINDS and is_covered(strip_selector(item.subject), subjects)
    ]


def check_deletions(effects: Sequence[FileEffect], mapper: PathMapper) -> list[FileEffect]:
    """Raise OutputConflictError if one of `effects` unlinks a directory, or a link that the work wrote to.

    If `effects` also create that directory, they have been applied before. Return them without that deletion.
    """
    deletions = [item for item in effects if item.kind is EffectKind.DELETE]
    trees = {item.path for item in deletions if not item.mode & FILE_ONLY}
    subjects = {
        mapper.require_path(item.path): item.path for item in deletions if not is_covered(item.path, trees)
    }
    written_paths = {mapper.require_path(item.path) for item in effects if item.mode & WRITTEN_THROUGH}
    statuses = _get_statuses(subjects.keys() | written_paths)
    types = {path: stat.S_IFMT(status.st_mode) for path, status in statuses.items()}
    if links := [
        path
        for path in written_paths.intersection(statuses)
        if types[path] == stat.S_IFLNK or _is_hard_linked(statuses[path])
    ]:
        raise OutputConflictError(min(links))
    directories = {subject for path, subject in subjects.items() if types.get(path) == stat.S_IFDIR}
    if conflicts := directories - {item.path for item in effects if item.kind is EffectKind.MAKE_DIRECTORY}:
        raise OutputConflictError(mapper.require_path(min(conflicts)))
    return [item for item in effects if item.kind is not EffectKind.DELETE or item.path not in directories]


def resolve_destinations(
    entries: dict[str, FileEffect], deleted_trees: Collection[str]
) -> tuple[dict[str, FileEffect], set[str], set[str], set[str]]:
    """Return `entries` with the links followed that an open would follow, and the paths of the other links.

    The third item has the files with several hard links that the work would have rewritten in place, and the
    fourth those that it would have separated from their other names.
    Raises OutputConflictError for a destination of another type. Those in `deleted_trees` are replaced.
    """
    paths = [path for path, effect in entries.items() if effect.kind is not EffectKind.MAKE_DIRECTORY]
    resolved, links, hard_links, shared_files = dict(entries), set(), set(), set()
    for path, status in _get_statuses(paths).items():
        effect, file_type = entries[path], stat.S_IFMT(status.st_mode)
        is_rewrite = effect.kind is EffectKind.WRITE and not effect.mode & REPLACES_ENTRY
        if effect.mode & (REPLACES_ENTRY | HAS_HARD_LINKS) == REPLACES_ENTRY and _is_hard_linked(status):
            shared_files.add(path)
        if deleted_trees and is_covered(path, deleted_trees):
            continue
        if file_type not in (stat.S_IFREG, stat.S_IFLNK):
            raise OutputConflictError(path)
        if file_type == stat.S_IFLNK and is_rewrite:
            target = os.path.realpath(path)
            can_create = not os.path.lexists(target) and os.path.isdir(os.path.dirname(target))
            is_other_output = target in resolved or is_covered(target, deleted_trees)
            if is_other_output or not (can_create or os.path.isfile(target)):
                raise OutputConflictError(path)
            resolved[target] = resolved.pop(path)
            if (target_status := get_status(target)) and _is_hard_linked(target_status):
                hard_links.add(target)
        elif file_type == stat.S_IFLNK:
            links.add(path)
        elif is_rewrite and _is_hard_linked(status):
            hard_links.add(path)
    return resolved, links, hard_links, shared_files


def mark_replacement(effect: FileEffect) -> FileEffect:
    """Return `effect` for a path whose entry an earlier deletion would have removed."""
    is_file = effect.kind is EffectKind.WRITE
    return replace(effect, mode=effect.mode & ~KEEPS_MODE | REPLACES_ENTRY) if is_file else effect


def check_permissions(entries: Mapping[str, FileEffect]) -> None:
    """Raise OutputConflictError if this user could not write one of `entries` in another user's directory.

    The work would get a PermissionError, and may catch it. Users may protect their own outputs.
    """
    paths = [path for path, effect in entries.items() if effect.kind is EffectKind.WRITE]
    directories = list({os.path.dirname(path) for path in paths})
    foreign_directories = {
        directory
        for directory, status in zip(directories, map_requests(get_status, directories), strict=True)
        if status and posix.geteuid() not in (0, status.st_uid)
    }
    for path in paths if foreign_directories else ():
        if (directory := os.path.dirname(path)) in foreign_directories:
            status = None if entries[path].mode & REPLACES_ENTRY else get_status(path)
            is_own_file = status is not None and status.st_uid == posix.geteuid()
            if not (is_own_file or posix.access(path if status else directory, os.W_OK)):
                raise OutputConflictError(path)


def find_type_changes(entries: Mapping[str, FileEffect], types: Mapping[str, int]) -> set[str]:
    """Return the paths whose file type in `types` is not the one that `entries` need there."""
    return {
        path
        for path in list_kept_paths(entries).intersection(types)
        if types[path] != ((path in entries and _FILE_TYPES.get(entries[path].kind)) or stat.S_IFDIR)
    }


def _is_hard_linked(status: os.stat_result) -> bool:
    backups = InputBackups.current
    return has_other_names(status, (backups.directory, backups.shared_directory) if backups else ())


def _get_statuses(paths: Collection[str]) -> dict[str, os.stat_result]:
    """Return the status of each of `paths` that exists, without following a final link."""
    statuses = map_requests(lambda path: get_status(path, follow_symlinks=False), list(paths))
    return {path: item for path, item in zip(paths, statuses, strict=True) if item}
