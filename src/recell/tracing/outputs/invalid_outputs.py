"""Removes the files that work with an invalid result created, which a later run would take for inputs."""

import contextlib
import os

from recell.formats.trace import EffectKind
from recell.tracing.locations.paths import is_covered
from recell.tracing.outputs.backups import Backups
from recell.tracing.recording.access_log import AccessLog


def list_implicit_creations(log: AccessLog) -> set[str]:
    """Return the files that `log` created by opening them for update, or created and left empty."""
    opened = set(log.opened_for_update).difference(log.versions_before_update)
    files = filter(os.path.isfile, opened.union(log.new_paths))
    return {path for path in files if path in opened or not os.path.getsize(path)}


def remove_files(paths: list[str], backups: Backups) -> None:
    backups.save_files(paths, includes_stored=True)
    for path in paths:
        with contextlib.suppress(OSError):
            os.unlink(path)


def remove_new_outputs(log: AccessLog, backups: Backups) -> None:
    """Move the files that `log` created to `backups`. If it deleted any, they may be moved ones, and stay."""
    new_paths = set(log.new_paths)
    if any(item.kind is EffectKind.DELETE and not is_covered(item.path, new_paths) for item in log.writes):
        return
    writes = [item for item in log.writes if is_covered(item.path, new_paths)]
    remove_files([item.path for item in writes if item.kind is EffectKind.WRITE], backups)
    directories = [item.path for item in writes if item.kind is EffectKind.MAKE_DIRECTORY]
    for path in sorted(directories, reverse=True):
        with contextlib.suppress(OSError):
            os.rmdir(path)
