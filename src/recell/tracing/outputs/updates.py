"""Makes a cell reusable although it updates, in place, a file that an earlier cell wrote.

An update in place normally makes work volatile, because the file has a life outside the notebook. That is not
so for `to_netcdf(mode="a")` on the previous cell's output. If the file held exactly what that cell wrote, the
update is a read of that content followed by a write of the whole file. The old content must be identified
before the open proceeds, but hashing every database that a cell opens would cost too much. So the supervisor
hashes small files and those that it saw a cell write. The digest of a large file that was restored is known
by its signature.
"""

import contextlib
import os
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING

from recell.formats.content import get_digest
from recell.formats.digest import Digest
from recell.formats.trace import EffectKind, FileEffect, Observation, ObservationKind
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


def convert_updates(
    log: AccessLog | None, get_outputs: Callable[[], Mapping[str, FileEffect]], digests: "FileDigests"
) -> dict[str, Digest]:
    """Turn updates of earlier cells' outputs in `log` into writes, and return the replaced digests."""
    if log is None or not log.modified_in_place:
        return {}
    outputs, converted = get_outputs(), {}
    for path, (signature, digest) in log.versions_before_update.items():
        effect = outputs.get(path)
        # A path that is listed twice was also written through a handle of earlier work.
        if effect is None or effect.kind is not EffectKind.WRITE or log.modified_in_place.count(path) != 1:
            continue
        if not digest and (version := digests.find_versions({path: signature})[path]):
            digest = version.digest
        if digest == get_digest(effect.content):
            log.modified_in_place.remove(path)
            log.writes.append(Write(EffectKind.WRITE, path, path, 0o666))
            log.notes.add(Note(NoteKind.IDENTITY, WORKING_DIRECTORY))
            converted[path] = digest
    return converted


def add_updated_inputs(trace: "Trace", replaced_digests: Mapping[str, Digest]) -> None:
    """Make the results of `convert_updates` inputs of `trace`, which was resolved from the same log."""
    trace.observations += [
        Observation(ObservationKind.FILE, write.path, replaced_digests[write.source])
        for write in trace.writes
        if write.kind is EffectKind.WRITE and write.source in replaced_digests
    ]
