"""Removes the files that work with an invalid result created, which a later run would take for inputs."""

import contextlib
import os

from recell.formats.trace import EffectKind
from recell.tracing.locations.paths import is_covered
from recell.tracing.outputs.backups import Backups
from recell.tracing.recording.access_log import AccessLog


def remove_new_outputs(log: AccessLog, backups: Backups) -> None:
    """Move the files that `log` created to `backups`. If it deleted any, they may be moved ones, and stay."""
    new_paths = set(log.new_paths)
    if any(item.kind is EffectKind.DELETE and not is_covered(item.path, new_paths) for item in log.writes):
        return
    writes = [item for item in log.writes if is_covered(item.path, new_paths)]
    files = [item.path for item in writes if item.kind is EffectKind.WRITE]
    backups.save_files(files, includes_stored=True)
    directories = [item.path for item in writes if item.kind is EffectKind.MAKE_DIRECTORY]
    for remove, paths in ((os.unlink, files), (os.rmdir, sorted(directories, reverse=True))):
        for path in paths:
            with contextlib.suppress(OSError):
                remove(path)
