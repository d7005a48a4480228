"""Keeps the hidden files of the home directory, where programs store credentials, out of the store."""

import os
import tempfile
from collections.abc import Callable, Iterable

from recell.fingerprint.files import get_file_states
from recell.formats.file_locks import open_preserving_locks
from recell.formats.trace import EffectKind, Observation, ObservationKind, View
from recell.formats.volatility import VolatileReason
from recell.tracing.files.states import get_status
from recell.tracing.locations.paths import HOME_ROOT, PathMapper, is_covered, is_inside_root
from recell.tracing.observations.resolution import Trace
from recell.tracing.observations.sealed_urls import MAX_CREDENTIAL_FILE_SIZE
from recell.tracing.recording.access_log import Write
from recell.tracing.recording.policy import is_data_path

MAX_PUBLIC_FILE_SIZE = 4096
# The inputs of which the store has only a digest.
_UNSAVED_KINDS = (
    ObservationKind.FILE,
    ObservationKind.ENVIRONMENT_VARIABLE,
    ObservationKind.PROGRAM,
    ObservationKind.URL,
)


def withhold_private_files(trace: Trace, view: View, is_public_text: Callable[[str], bool]) -> None:
    """Turn each write of such a file into an input, so that the work is reused while the file is equal.

    A file whose content passes `is_public_text` stays an output.
    """
    mapper = PathMapper(view)
    paths = {
        write.path: path
        for write in _select_private_writes(trace, view, mapper)
        if not _has_public_content(path := mapper.require_path(write.path), is_public_text)
    }
    if not paths:
        return
    deleted_trees = {
        mapper.require_path(item.path) for item in trace.writes if item.kind is EffectKind.DELETE
    }
    trace.writes = [write for write in trace.writes if write.path not in paths]
    for (subject, path), state in zip(paths.items(), get_file_states(list(paths.values())), strict=True):
        trace.observations.append(Observation(ObservationKind.FILE, subject, state))
        if is_covered(os.path.dirname(path), deleted_trees):
            trace.volatile_reasons.append(
                VolatileReason(f"replaced the directory of {subject}, which is not saved")
            )


def find_credential_file(
    trace: Trace, nested: Iterable[Observation], view: View, mapper: PathMapper
) -> str | None:
    """Return the path of such a file that the task of `trace` wrote, if it may hold a credential.

    A task's files reach its client through the store, so they cannot be withheld. One that the task made from
    its code and arguments alone reveals nothing that the store lacks. `nested` are its other observations.
    """
    paths = [
        mapper.require_path(write.path)
        for write in _select_private_writes(trace, view, mapper)
        if not is_data_path(write.path)
        if (status := get_status(write.source)) and 0 < status.st_size <= MAX_CREDENTIAL_FILE_SIZE
    ]
    has_unsaved_input = paths and (
        trace.volatile_reasons
        or any(item.state and item.kind in _UNSAVED_KINDS for item in (*trace.observations, *nested))
    )
    return min(paths) if has_unsaved_input else None


def _select_private_writes(trace: Trace, view: View, mapper: PathMapper) -> list[Write]:
    return [
        write
        for write in trace.writes
        if write.kind is EffectKind.WRITE and not is_inside_root(write.path)
        if _is_private(mapper.require_path(write.path), mapper.root_directories[HOME_ROOT], view)
    ]


def _has_public_content(path: str, is_public_text: Callable[[str], bool]) -> bool:
    try:
        if not os.path.isfile(path) or os.path.getsize(path) > MAX_PUBLIC_FILE_SIZE:
            return False
        with open_preserving_locks(path) as file:
            return is_public_text(file.read().decode())
    except (OSError, UnicodeDecodeError):
        return False


def _is_private(path: str, home_directory: str, view: View) -> bool:
    """Caches are exempt, and so is a hidden directory that holds the notebook or TMPDIR."""
    if not path.startswith(f"{home_directory}/."):
        return False
    entry = f"{home_directory}/{path.removeprefix(home_directory).split('/')[1]}"
    return not (
        is_covered(path, {f"{home_directory}/.cache", view.environ.get("XDG_CACHE_HOME", "")})
        or any(is_covered(directory, {entry}) for directory in (view.directory, tempfile.gettempdir()))
    )
