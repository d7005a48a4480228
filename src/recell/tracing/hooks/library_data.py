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
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.scope import add_note, is_recording, suspend_tracing

# Imports are observed as such, and pandas loads UTC to recognize it.
_IGNORED_SUFFIXES = (".py", ".pyc", "/UTC")


def install_library_data_hooks() -> None:
    set_audit_handler("open", _record_open)


def _record_open(path: object, mode: object, flags: int) -> None:
    if type(path) is not str:
        if not isinstance(path, str | bytes | os.PathLike):
            return
        path = os.fsdecode(path)
    directories = get_library_directories()
    if "/zoneinfo/" in path:
        if not path.endswith(_IGNORED_SUFFIXES):
            _add_work_inputs(add_time_zone_data())
    elif path.startswith(directories) and not path.endswith(_IGNORED_SUFFIXES):
        for directory in directories[:-1]:
            package, separator, _ = os.path.normpath(path).removeprefix(f"{directory}/").partition("/")
            if separator and package.isidentifier() and package not in VERSIONLESS_PACKAGES:
                _record_package_data(package)


def _record_package_data(package: str) -> None:
    """An audited library, such as numpy in `np.load`, keeps no other package's data for later work."""
    callers = set(map(get_package, list_calling_libraries()))
    if package in callers:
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
