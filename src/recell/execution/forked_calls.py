"""Lets `invalidate` and `%%recell force` reach the calls of a process that a cell or a task has forked."""

import contextlib
import mmap
import os
from collections.abc import Iterator

from recell.formats.batches import split_by_length
from recell.formats.digest import Digest, split_digests
from recell.formats.task_tree import TaskTable
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind
from recell.tracing.scope import send_instruction, state

FORCE_ID_SIZE = 16
# A note is encoded in a path, of whose 4096 bytes each fingerprint takes 128.
_FINGERPRINTS_PER_NOTE = 24

# Shared memory with the `force_id` of the running cell, by the id of the process that runs the cells.
_force_id_buffers: dict[int, mmap.mmap] = {}


def report_forked_calls(fingerprints: list[Digest]) -> None:
    """Add `fingerprints` to the ancestor's AccessLog. `add_note` would only buffer them on the I/O thread."""
    for part in split_by_length(fingerprints, _FINGERPRINTS_PER_NOTE):
        send_instruction(Note(NoteKind.FORKED_CALLS, b"".join(part).hex()))


def build_forked_call_tables(log: AccessLog) -> list[TaskTable]:
    """Return a table of the calls that `report_forked_calls` added to `log`, if there are any."""
    text = "".join(note.subject for note in log.notes if note.kind is NoteKind.FORKED_CALLS)
    if not text:
        return []
    fingerprints = sorted(set(split_digests(bytes.fromhex(text))))
    return [TaskTable("forked process", [], [], [], unfinished_fingerprints=fingerprints)]


def open_force_id_buffer() -> mmap.mmap:
    """Return this process's buffer. Only processes forked after the first call share it."""
    if os.getpid() not in _force_id_buffers:
        _force_id_buffers.clear()
        _force_id_buffers[os.getpid()] = mmap.mmap(-1, FORCE_ID_SIZE)
    return _force_id_buffers[os.getpid()]


def is_forked_process() -> bool:
    """Return whether this process is a fork of a running task, or of a process that runs cells."""
    return state.is_forked_from_work or any(process_id != os.getpid() for process_id in _force_id_buffers)


@contextlib.contextmanager
def share_force_id(force_id: bytes) -> Iterator[None]:
    """Make `force_id`, which may be empty, visible to forked processes, also to those of earlier cells."""
    buffer = open_force_id_buffer()
    outer_id, buffer[:] = buffer[:], force_id or bytes(FORCE_ID_SIZE)
    try:
        yield
    finally:
        if os.getpid() in _force_id_buffers:
            buffer[:] = outer_id


def get_shared_force_id() -> bytes:
    """Return the `force_id` of the cell that an ancestor process is running, or b"" if none is forced."""
    buffers = (buffer[:] for process_id, buffer in _force_id_buffers.items() if process_id != os.getpid())
    return next(filter(any, buffers), b"")
