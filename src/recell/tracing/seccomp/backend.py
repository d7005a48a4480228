"""The traced process's side of seccomp tracing."""

import _signal
import contextlib
import gc
import os
import select
import signal
import socket
import struct
import threading
from collections.abc import Iterator
from types import FrameType

import msgspec

from recell.formats.errors import RecellError
from recell.formats.system_calls import create_anonymous_file
from recell.tracing.access_log import AccessLog, Note, NoteKind
from recell.tracing.paths import is_utf8
from recell.tracing.policy import PathPolicy
from recell.tracing.scope import ThreadModes
from recell.tracing.seccomp import kernel
from recell.tracing.seccomp.launcher import Supervisor
from recell.tracing.seccomp.protocol import (
    NOTE_PREFIX,
    SHARED_MEMORY_SIZE,
    SUCCESS,
    TOUCHED,
    Channel,
    Collect,
    Configure,
)
from recell.tracing.update_gate import UpdateGate

_LOG_DECODER = msgspec.msgpack.Decoder(AccessLog)


class SupervisorExitedError(RecellError):
    """The supervisor is gone, so every intercepted system call of this process fails with ENOSYS."""


class SeccompBackend:
    """Filters the calling thread. Raises OSError, with no filter installed, if tracing cannot work."""

    def __init__(self, supervisor: Supervisor, gate: UpdateGate | None) -> None:
        kernel.check_support()
        kernel.allow_memory_access(supervisor.process.pid)
        self._supervisor = supervisor
        self._channel = _open_channel(supervisor, gate)
        # The supervisor proves that it can read this process's memory before the filter depends on it.
        self._channel.send_message(msgspec.msgpack.encode([os.getpid(), id(self)]))
        if (reply := self._channel.receive_message()) != SUCCESS:
            raise OSError(f"the supervisor cannot read process memory: {reply.decode()}")
        self._poller = select.poll()
        self._poller.register(self._channel.connection, select.POLLIN)
        self._undelivered_notes: list[Note] = []
        self.thread_modes: ThreadModes = self._channel.thread_modes
        # Until the listener is sent, an intercepted call blocks forever; a finalizer could make one.
        is_collecting = gc.isenabled()
        gc.disable()
        try:
            listener = kernel.install_filter()
            _send_descriptors(self._channel.connection, [listener])
        finally:
            if is_collecting:
                gc.enable()

    def configure(self, policy: PathPolicy, staging_prefix: str) -> None:
        self._send_request(Configure(policy, staging_prefix))

    def begin_observation(self, number: int) -> None:
        self._channel.observation_number[0] = number

    def end_observation(self) -> AccessLog | None:
        number = self._channel.observation_number[0]
        self._channel.observation_number[0] = 0
        if not self._poller.poll(0) and not self._undelivered_notes:
            return None
        notes, self._undelivered_notes = self._undelivered_notes, []
        log = _LOG_DECODER.decode(self._send_request(Collect(number, notes)))
        if log.failure:
            raise RecellError(f"Cannot determine the files that were read and written: {log.failure}")
        return log

    def send_note(self, note: Note) -> None:
        if not is_utf8(note.subject + note.detail):
            note = Note(NoteKind.VOLATILE, f"used the name {note.subject!a}, which is not valid UTF-8")
        if not os.access(NOTE_PREFIX + msgspec.msgpack.encode(note).hex(), os.F_OK):
            self._undelivered_notes.append(note)

    def _send_request(self, request: Configure | Collect) -> bytes:
        # KeyboardInterrupt between a request and its reply would desynchronize the channel.
        with _defer_interrupt():
            try:
                self._channel.send_message(msgspec.msgpack.encode(request))
                while (reply := self._channel.receive_message()) == TOUCHED:
                    pass
            except ConnectionError as error:
                raise SupervisorExitedError(
                    f"The tracing supervisor (pid {self._supervisor.process.pid}) exited, so this process "
                    "cannot open files. Restart it; saved results are not affected."
                ) from error
        return reply


def _open_channel(supervisor: Supervisor, gate: UpdateGate | None) -> Channel:
    connection, remote_connection = socket.socketpair()
    memory_descriptor = create_anonymous_file("recell-tracing")
    os.ftruncate(memory_descriptor, SHARED_MEMORY_SIZE)
    channel = Channel(connection, memory_descriptor)
    gate_descriptors = [os.dup(gate.descriptor)] if gate else []
    _send_descriptors(
        supervisor.connection, [remote_connection.detach(), memory_descriptor, *gate_descriptors]
    )
    return channel


def _send_descriptors(connection: socket.socket, descriptors: list[int]) -> None:
    """Send and close `descriptors`. Unlike `socket.send_fds`, this imports no module."""
    try:
        rights = struct.pack(f"{len(descriptors)}i", *descriptors)
        connection.sendmsg([b"\0"], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, rights)])
    finally:
        for descriptor in descriptors:
            os.close(descriptor)


@contextlib.contextmanager
def _defer_interrupt() -> Iterator[None]:
    # The wrappers in `signal` raise and catch a ValueError per call, converting the handler to an enum.
    handler = _signal.getsignal(signal.SIGINT)
    if not callable(handler) or threading.current_thread() is not threading.main_thread():
        yield
        return
    frames: list[FrameType | None] = []
    _signal.signal(signal.SIGINT, lambda _, frame: frames.append(frame))
    try:
        yield
    finally:
        _signal.signal(signal.SIGINT, handler)
    if frames:
        handler(signal.SIGINT, frames[0])
