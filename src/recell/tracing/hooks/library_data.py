"""Observes reads of time zones and of other packages' data files. Paths in an installation are untracked."""

import os

from recell.fingerprint.environment import get_library_directories, get_providers
from recell.formats.module_names import get_package
from recell.formats.trace import ObservationKind
from recell.libraries.packages import is_audited
from recell.tracing.environment.library_graph import (
    VERSIONLESS_PACKAGES,
    add_library_input,
    add_time_zone_data,
)
from recell.tracing.hooks.audit_events import set_audit_handler
from recell.tracing.hooks.callers import list_calling_libraries
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind
from recell.tracing.scope import add_note, is_recording, suspend_tracing

# Imports are observed as such, and pandas loads UTC to recognize it.
_IGNORED_SUFFIXES = (".py", ".pyc", "/UTC")

# The package files that Python code has opened in the observation in progress. Their callers are known.
_opened_paths: set[str] = set()


def install_library_data_hooks() -> None:
    set_audit_handler("open", _record_open)


def resolve_package_data(log: AccessLog) -> None:
    """Make each package an input of which native code or a program has opened a file, as `log` notes."""
    kind, detail = NoteKind.LIBRARY_INPUT, ObservationKind.FILE.name
    notes = {note for note in log.notes if note.kind is kind and note.detail == detail}
    packages = {_find_package(note.subject) for note in notes if note.subject not in _opened_paths}
    log.notes -= notes
    log.notes.update(Note(kind, package, ObservationKind.MODULE.name) for package in packages if package)
    _opened_paths.clear()


def _find_package(path: str) -> str:
    """Return the top-level directory of a library directory that has the normalized `path`, or ""."""
    for directory in get_library_directories()[:-1]:
        package, separator, _ = path.removeprefix(f"{directory}/").partition("/")
        if separator and package.isidentifier() and package not in VERSIONLESS_PACKAGES:
            return package
    return ""


def _record_open(path: object, mode: object, flags: int) -> None:
    if type(path) is not str:
        if not isinstance(path, str | bytes | os.PathLike):
            return
        path = os.fsdecode(path)
    directories = get_library_directories()
    if path.startswith(directories) and not path.endswith((".py", ".pyc")) and is_recording():
        _opened_paths.add(os.path.normpath(path))
    if "/zoneinfo/" in path:
        if not path.endswith(_IGNORED_SUFFIXES):
            _add_work_inputs(add_time_zone_data())
    elif path.startswith(directories) and not path.endswith(_IGNORED_SUFFIXES):
        _record_package_data(_find_package(os.path.normpath(path)))


def _record_package_data(package: str) -> None:
    """An audited library, such as numpy in `np.load`, keeps no other package's data for later work."""
    callers = set(map(get_package, list_calling_libraries()))
    if not package or package in callers:
        return
    with suspend_tracing():
        distribution_names = get_providers(package)
    _add_work_inputs(distribution_names)
    for caller in callers:
        for name in () if is_audited(caller) else distribution_names:
            add_library_input(caller, ObservationKind.DISTRIBUTION, name)


def _add_work_inputs(distribution_names: list[str]) -> None:
    for name in distribution_names if is_recording() else ():
        add_note(NoteKind.LIBRARY_INPUT, name, ObservationKind.DISTRIBUTION.name)
