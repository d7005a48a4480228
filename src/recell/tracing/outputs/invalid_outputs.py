"""Removes the files that work with an invalid result created, which a later run would take for inputs."""

import contextlib
import os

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
