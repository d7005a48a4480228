"""Makes a cell reusable although it updates, in place, a file that an earlier cell wrote.

An update in place normally makes work volatile, because the file has a life outside the notebook. That is not
so for `to_netcdf(mode="a")` on the previous cell's output. If the file held exactly what that cell wrote, the
update is a read of that content followed by a write of the whole file. The old content must be identified
before the open proceeds, but hashing every database that a cell opens would cost too much. So the supervisor
hashes small files and those that it saw a cell write. The digest of a large file that was restored is known
by its signature.

Zarr updates its metadata and a partial chunk by reading the file and renaming another over it, which counts
as an update too. The replacement of any other file does not, because a variable may have the old one open.
"""

import contextlib
import os
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING

from recell.formats.assumptions import ZARR_METADATA_NAMES
from recell.formats.content import get_digest
from recell.formats.digest import Digest
from recell.formats.trace import EffectKind, FileEffect, Observation, ObservationKind
from recell.tracing.files.states import get_signature
from recell.tracing.locations.paths import iterate_ancestors
from recell.tracing.observations.identity import WORKING_DIRECTORY
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind, Write

if TYPE_CHECKING:
    from recell.tracing.files.digests import FileDigests
    from recell.tracing.observations.resolution import Trace

MAX_ALWAYS_HASHED_SIZE = 4 * 2**20

# In a supervisor: the files that the cells of its kernel have written.
_cell_outputs: set[str] = set()


def add_cell_outputs(log: AccessLog) -> None:
    _cell_outputs.update(write.path for write in log.writes if write.kind is EffectKind.WRITE)


def hash_before_update(path: str, status: os.stat_result) -> bytes:
    """Return the digest of a file that work is about to update, or b"" if it is not worth computing."""
    if status.st_size < MAX_ALWAYS_HASHED_SIZE or path in _cell_outputs:
        from recell.formats.merkle import hash_stream

        with contextlib.suppress(OSError), open(path, "rb") as stream:
            return get_digest(hash_stream(stream))
    return b""


def record_zarr_replacement(
    log: AccessLog, path: str, status: os.stat_result, has_read: Callable[[str], bool]
) -> None:
    """Identify the content of `path`, which a cell is about to replace, if it has read it in a Zarr store."""
    metadata_paths = (
        f"{parent}/{name}" for parent in iterate_ancestors(path) for name in ZARR_METADATA_NAMES
    )
    if has_read(path) and any(map(has_read, metadata_paths)):
        log.replaced_zarr_files[path] = (get_signature(status), hash_before_update(path, status))


def convert_updates(
    log: AccessLog | None, get_outputs: Callable[[], Mapping[str, FileEffect]], digests: "FileDigests"
) -> dict[str, Digest]:
    """Turn updates of earlier cells' outputs in `log` into writes, and return the replaced digests."""
    if log is None or not (log.modified_in_place or log.replaced_zarr_files):
        return {}
    outputs, converted = get_outputs(), {}

    def find_output_digest(path: str, signature: bytes, digest: bytes) -> Digest | None:
        """Return the digest of the replaced version of `path`, if an earlier cell wrote that content."""
        if (effect := outputs.get(path)) is None or effect.kind is not EffectKind.WRITE:
            return None
        if not digest and (version := digests.find_versions({path: signature})[path]):
            digest = version.digest
        return digest if digest == get_digest(effect.content) else None

    for path, version in log.versions_before_update.items():
        # A path that is listed twice was also written through a handle of earlier work.
        if log.modified_in_place.count(path) == 1 and (digest := find_output_digest(path, *version)):
            log.modified_in_place.remove(path)
            log.writes.append(Write(EffectKind.WRITE, path, path, 0o666))
            log.notes.add(Note(NoteKind.IDENTITY, WORKING_DIRECTORY))
            converted[path] = digest
    written_paths = {item.source for item in log.writes if item.kind is EffectKind.WRITE}
    inputs = []
    for item in log.inputs:
        signature, known_digest = log.replaced_zarr_files.get(item.subject, (None, b""))
        if (
            item.kind is ObservationKind.FILE
            and item.signature == signature
            and item.subject in written_paths
            and (digest := find_output_digest(item.subject, item.signature, known_digest))
            and item.state in (b"", digest)
        ):
            converted[item.subject] = digest
        else:
            inputs.append(item)
    log.inputs = inputs
    return converted


def add_updated_inputs(trace: "Trace", replaced_digests: Mapping[str, Digest]) -> None:
    """Make the results of `convert_updates` inputs of `trace`, which was resolved from the same log."""
    trace.observations += [
        Observation(ObservationKind.FILE, write.path, replaced_digests[write.source])
        for write in trace.writes
        if write.kind is EffectKind.WRITE and write.source in replaced_digests
    ]
