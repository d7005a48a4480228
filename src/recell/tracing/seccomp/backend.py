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
from recell.formats.volatility import VolatileKind
from recell.tracing.locations.paths import is_utf8
from recell.tracing.outputs.update_gate import UpdateGate
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind, PausedWork
from recell.tracing.recording.policy import PathPolicy
from recell.tracing.scope import ThreadModes, state
from recell.tracing.seccomp import kernel
from recell.tracing.seccomp.fork_modes import ForkModes
from recell.tracing.seccomp.launcher import Supervisor
from recell.tracing.seccomp.protocol import (
    SHARED_MEMORY_SIZE,
    SUCCESS,
    TOUCHED,
    Attach,
    Channel,
    Collect,
    Configure,
    Pause,
    Request,
    Resume,
    encode_note_path,
)
from recell.tracing.seccomp.syscalls import UNTRACED_MESSAGE_FLAGS
from recell.tracing.seccomp.transport import TransportKind

_LOG_DECODER = msgspec.msgpack.Decoder(AccessLog)


class SupervisorExitedError(RecellError):
    """The supervisor is gone, so every intercepted system call of this process fails with ENOSYS."""


class SeccompBackend:
    """Filters the calling thread. Raises OSError if no transport works, and the thread then runs as before.

    `ptrace_reason` says why notifications are not used, and is empty if they are. Passing one forces ptrace.
    """

    def __init__(self, supervisor: Supervisor, gate: UpdateGate | None, ptrace_reason: str = "") -> None:
        self._supervisor = supervisor
        self._channel = _open_channel(supervisor, gate)
        self._poller = select.poll()
        self._poller.register(self._channel.connection, select.POLLIN)
        self._undelivered_notes: list[Note] = []
        # Whether a request may have consumed the TOUCHED message of the observation in progress.
        self._was_paused = False
        self.thread_modes: ThreadModes = self._channel.thread_modes
        self.ptrace_reason = ptrace_reason
        os.register_at_fork(after_in_child=self._use_fork_modes)
        if not ptrace_reason:
            try:
                self._start_notifications()
                return
            except OSError as error:
                self.ptrace_reason = str(error)
        try:
            self._start_ptrace()
        except OSError as error:
            self._channel.connection.close()
            raise OSError(f"{self.ptrace_reason}, and ptrace failed: {error}") from error

    def _use_fork_modes(self) -> None:
        if isinstance(state.thread_modes, memoryview | ForkModes):
            state.thread_modes = ForkModes(self._channel.fork_modes)

    def _start_notifications(self) -> None:
        if not kernel.supports_notification():
            raise OSError("the seccomp notifications of Linux 5.19 are unavailable")
        # The supervisor has no exemption from Yama yet, because subprocesses would not inherit one.
        if reason := self._request_attachment(TransportKind.NOTIFICATION):
            raise OSError(f"only a tracer may read the memory of a process, as under Yama: {reason}")
        # Until the listener is sent, an intercepted call blocks forever; a finalizer could make one.
        is_collecting = gc.isenabled()
        gc.disable()
        try:
            _send_descriptors(self._channel.connection, [kernel.install_filter(TransportKind.NOTIFICATION)])
        except OSError as error:
            raise OSError(f"a seccomp listener cannot be installed: {error}") from error
        finally:
            if is_collecting:
                gc.enable()

    def _start_ptrace(self) -> None:
        kernel.allow_memory_access(self._supervisor.process.pid)
        if reason := self._request_attachment(TransportKind.PTRACE):
            raise OSError(reason)
        kernel.install_filter(TransportKind.PTRACE)
        os.close(os.open("/", os.O_PATH))
        if not self._channel.has_intercepted[0]:
            raise OSError("another seccomp filter intercepts file operations first")

    def _request_attachment(self, kind: TransportKind) -> str:
        """Return why the supervisor cannot serve this thread through `kind`, or "" if it can."""
        reply = self._send_request(Attach(kind, os.getpid(), threading.get_native_id(), id(self)))
        return "" if reply == SUCCESS else reply.decode()

    def configure(self, policy: PathPolicy, staging_prefix: str) -> None:
        self._send_request(Configure(policy, staging_prefix))

    def begin_observation(self, number: int) -> None:
        self._channel.observation_number[0] = number

    def end_observation(self) -> AccessLog | None:
        number = self._channel.observation_number[0]
        self._channel.observation_number[0] = 0
        if not (self._poller.poll(0) or self._undelivered_notes or self._was_paused):
            return None
        notes, self._undelivered_notes, self._was_paused = self._undelivered_notes, [], False
        log = _LOG_DECODER.decode(self._send_request(Collect(number, notes)))
        if log.failure:
            raise RecellError(f"Cannot determine the files that were read and written: {log.failure}")
        return log

    @contextlib.contextmanager
    def pause_observation(self) -> Iterator[PausedWork]:
        number, notes = self._channel.observation_number[0], self._undelivered_notes

        def resume_observation() -> None:
            with _defer_interrupt():
                self._send_request(Resume())
                self._undelivered_notes, self._was_paused = notes, True
                self.begin_observation(number)

        with contextlib.ExitStack() as stack:
            with _defer_interrupt():
                self._channel.observation_number[0], self._undelivered_notes = 0, []
                reply = self._send_request(Pause())
                stack.callback(resume_observation)
            yield msgspec.msgpack.decode(reply, type=PausedWork)

    def send_note(self, note: Note) -> None:
        if not is_utf8(note.subject + note.detail):
            note = Note(
                NoteKind.VOLATILE,
                f"used the name {note.subject!a}, which is not valid UTF-8",
                VolatileKind.OTHER,
            )
        if not os.access(encode_note_path(note), os.F_OK):
            self._undelivered_notes.append(note)

    def _send_request(self, request: Request) -> bytes:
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
        connection.sendmsg([b"\0"], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, rights)], UNTRACED_MESSAGE_FLAGS)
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
