"""Files that earlier cells left open for reading. Reading through such a handle makes no traced call.

A handle is held by variables that cannot be saved, or by those that are saved with the name of its file. That
file is an input of each cell that reads such a variable, because a later cell may update it in place.
"""

import contextlib
import fcntl
import os
import signal
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from recell.fingerprint.open_handles import OPEN_FILE_PREFIX, has_replaced_files
from recell.formats.content import get_digest
from recell.formats.trace import EffectKind, FileEffect, Observation, ObservationKind, View
from recell.formats.volatility import VolatileKind, VolatileReason
from recell.notebook.records import CellRecord
from recell.notebook.state import State
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.states import get_signature
from recell.tracing.locations.paths import PathMapper, format_subject
from recell.tracing.observations.resolution import name_path
from recell.tracing.recording.access_log import AccessLog
from recell.tracing.recording.open_handles import list_read_descriptors
from recell.tracing.scope import suspend_tracing

_HDF5_MAGIC = b"\x89HDF"
# Marks an open file description, which tells it from a later one of the same number and file. The signal is
# sent only for O_ASYNC and leases.
_MARKER_SIGNAL = signal.SIGURG


@dataclass
class _Handle:
    """`status` dates from the end of the opening cell. For `holders`, None means all unsaved variables."""

    subjects: list[str]
    status: os.stat_result
    holders: set[str] | None
    is_hdf5: bool


_handles: dict[int, _Handle] = {}


def add_handles(
    log: AccessLog | None, view: View, holders: set[str] | None = None, loaded_paths: Mapping[str, str] = {}
) -> None:
    """Forget the closed handles, and add those that the work of `log` has left open.

    `loaded_paths` has, by subject, the files that loading its variables may have opened.
    """
    with suspend_tracing():
        statuses = list_read_descriptors() if log or _handles or loaded_paths else {}
        for descriptor, handle in list(_handles.items()):
            if descriptor not in statuses or not _is_open(descriptor, handle):
                del _handles[descriptor]
        if not (descriptors := statuses.keys() - _handles.keys()):
            return
        log = log or AccessLog()
        loaded_subjects = {os.path.realpath(path): [subject] for subject, path in loaded_paths.items()}
        inputs = {item.signature: item.subject for item in log.inputs if item.kind is ObservationKind.FILE}
        outputs = {item.source: item.path for item in log.writes if item.kind is EffectKind.WRITE}
        for descriptor in descriptors:
            with contextlib.suppress(AttributeError, OSError):
                status, location = statuses[descriptor], os.readlink(f"/proc/self/fd/{descriptor}")
                path = inputs.get(get_signature(status)) or outputs.get(location)
                if subjects := name_path(path, log, view) if path else loaded_subjects.get(location):
                    fcntl.fcntl(descriptor, fcntl.F_SETSIG, _MARKER_SIGNAL)
                    is_hdf5 = os.pread(descriptor, len(_HDF5_MAGIC), 0) == _HDF5_MAGIC
                    names = None if holders is None else set(holders)
                    _handles[descriptor] = _Handle(subjects, status, names, is_hdf5)


def observe_handles(
    record: CellRecord,
    state: State,
    observations: list[Observation],
    log: AccessLog | None,
    view: View,
    digests: FileDigests,
) -> None:
    """Complete the `observations` and `record` of a cell that has executed in `state`."""
    read_names = set(record.list_read_variables())
    variables = {name: item for name in read_names if (item := state.get_variable(name))}
    unsaved_names = {name for name, item in variables.items() if item.error}
    new_names = {name for group in record.groups for name, item in group.variables.items() if item.error}
    keys = (key for item in variables.values() for key in item.global_names)
    subjects = {key.removeprefix(OPEN_FILE_PREFIX) for key in keys if key.startswith(OPEN_FILE_PREFIX)}
    for handle in _handles.values():
        if unsaved_names if handle.holders is None else unsaved_names & handle.holders:
            subjects.update(handle.subjects)
            if handle.holders is not None:
                handle.holders |= new_names
    mapper = PathMapper(view)
    inputs = {item.subject for item in observations if item.kind is ObservationKind.FILE}
    with suspend_tracing():
        record.volatile_reasons += _describe_outdated_handles(inputs | subjects, mapper)
        if new_names and log and log.writes and has_replaced_files():
            # A replay could not rebuild those variables, because the file that they read has no path.
            record.volatile_reasons.append(
                VolatileReason("left a dataset open on a replaced or removed file")
            )
        outputs = {item.path for item in log.writes} if log else set()
        paths = {
            item: path for item in subjects - inputs if (path := mapper.to_path(item)) not in outputs and path
        }
        for subject, version in zip(paths, digests.get_versions(list(paths.values())), strict=True):
            if version:
                signature = version.signature if version.is_settled else b""
                observations.append(Observation(ObservationKind.FILE, subject, version.digest, signature))
    add_handles(log, view, unsaved_names | new_names, paths)


def find_replaced_file(effects: Iterable[FileEffect], view: View, digests: FileDigests) -> str | None:
    """Return the subject of an open file to which `effects` give other content.

    The execution may have written in place, which the handle would see. A restored file has a new inode.
    """
    subjects = {
        subject
        for descriptor, handle in _handles.items()
        for subject in handle.subjects
        if _is_open(descriptor, handle)
    }
    for effect in effects if subjects else ():
        if effect.kind is EffectKind.WRITE and effect.path in subjects:
            with suspend_tracing():
                (version,) = digests.get_versions([PathMapper(view).require_path(effect.path)])
            if version and version.digest != get_digest(effect.content):
                return effect.path
    return None


def _describe_outdated_handles(subjects: set[str], mapper: PathMapper) -> list[VolatileReason]:
    """HDF5 serves every open of an inode from the buffers of the first one that is still open."""
    reasons = []
    for handle in _handles.values():
        for subject in subjects.intersection(handle.subjects) if handle.is_hdf5 else ():
            with contextlib.suppress(OSError):
                status = os.stat(mapper.require_path(subject))
                if os.path.samestat(status, handle.status) and get_signature(status) != get_signature(
                    handle.status
                ):
                    description = f"read {format_subject(subject)}, which HDF5 had opened before it changed"
                    reasons.append(VolatileReason(description, VolatileKind.EXTERNAL_ACCESS))
    return reasons


def _is_open(descriptor: int, handle: _Handle) -> bool:
    with contextlib.suppress(OSError):
        is_marked = fcntl.fcntl(descriptor, fcntl.F_GETSIG) == _MARKER_SIGNAL
        return is_marked and os.path.samestat(os.fstat(descriptor), handle.status)
    return False
