"""The supervisor process's event loop."""

import contextlib
import os
import select
import shutil
import signal
import socket
import weakref

import msgspec

from recell.tracing.access_log import AccessLog
from recell.tracing.recorder import Recorder
from recell.tracing.scope import Mode
from recell.tracing.seccomp.call import Call, memory
from recell.tracing.seccomp.handler import SyscallHandler
from recell.tracing.seccomp.kernel import Listener
from recell.tracing.seccomp.protocol import SUCCESS, TOUCHED, Channel, Collect, Configure
from recell.tracing.seccomp.untracked_calls import UntrackedCalls
from recell.tracing.seccomp.update_journal import UpdateJournal
from recell.tracing.update_gate import UpdateGate

_REQUEST_DECODER = msgspec.msgpack.Decoder(Configure | Collect)


class _Tracee:
    """One traced process and its descendants. Raises OSError if the handshake fails."""

    def __init__(self, descriptors: list[int], staging_root: str) -> None:
        connection_descriptor, memory_descriptor, *gate_descriptors = descriptors
        for descriptor in gate_descriptors:
            weakref.finalize(self, os.close, descriptor)
        self.channel = Channel(socket.socket(fileno=connection_descriptor), memory_descriptor)
        os.close(memory_descriptor)
        process_id, address = msgspec.msgpack.decode(self.channel.receive_message())
        try:
            memory.read_bytes(process_id, address, 1)
            self._memory_descriptor = os.open(f"/proc/{process_id}/mem", os.O_RDONLY)
        except OSError as error:
            self.channel.send_message(str(error).encode())
            raise
        weakref.finalize(self, os.close, self._memory_descriptor)
        self._process_id = process_id
        self.channel.send_message(SUCCESS)
        descriptors = socket.recv_fds(self.channel.connection, 1, 1)[1]
        if not descriptors:
            raise ConnectionResetError(f"process {process_id} installed no filter")
        self.listener = Listener(descriptors[0])
        self._handler: SyscallHandler | None = None
        self._handler_number = 0
        self._gate = UpdateGate(gate_descriptors[0], process_id) if gate_descriptors else None
        self._update_journal = UpdateJournal(staging_root, process_id)

    def answer_notification(self) -> None:
        notification = self.listener.receive_notification()
        result = None
        if number := self.channel.observation_number[0]:
            mode = self.channel.thread_modes[notification[1]]
            if self._needs_handler(notification, mode):
                handler = self._get_handler(number)
                result = handler.handle_call(Call(notification, mode))
                if handler.recorder.signatures_before_update and self._configuration.staging_prefix:
                    self._update_journal.save_signatures(handler.recorder.signatures_before_update)
        self.listener.send_response(notification[0], result)

    def answer_request(self) -> None:
        request = _REQUEST_DECODER.decode(self.channel.receive_message())
        if isinstance(request, Configure):
            self._configuration = request
            self._untracked_calls = UntrackedCalls(request.policy, self._process_id, self._memory_descriptor)
            self.channel.send_message(SUCCESS)
            return
        handler = self._get_handler(request.observation_number)
        recorder = handler.recorder
        self._handler = None
        self._update_journal.save_signatures({})
        try:
            for note in request.notes:
                recorder.record_note(note)
            handler.report_running_programs()
            reply = msgspec.msgpack.encode(recorder.finish_log())
        except Exception as error:
            reply = msgspec.msgpack.encode(AccessLog(failure=ascii(error)))
            shutil.rmtree(recorder.overlay.directory, ignore_errors=True)
        self.channel.send_message(reply)

    def abandon_observation(self) -> None:
        """Discard what a process that exited had staged. Its surviving children run unobserved."""
        self.channel.observation_number[0] = 0
        if self._handler:
            shutil.rmtree(self._handler.recorder.overlay.directory, ignore_errors=True)
        self._handler = None

    def _needs_handler(self, notification: tuple[int, ...], mode: int) -> bool:
        """Work that only uses untracked paths needs no recorder, and no round trip to collect a log."""
        if self._handler is None:
            return mode != Mode.SUSPENDED and notification not in self._untracked_calls
        return mode != Mode.SUSPENDED or self._handler.has_staged_entries()

    def _get_handler(self, observation_number: int) -> SyscallHandler:
        # A background thread's call can start a handler just as its observation ends uncollected.
        if self._handler is None or observation_number != self._handler_number:
            self._handler_number = observation_number
            prefix = self._configuration.staging_prefix
            recorder = Recorder(
                self._configuration.policy, prefix and f"{prefix}{observation_number}", self._gate
            )
            self._handler = SyscallHandler(recorder, self.listener, self.channel.thread_modes)
            with contextlib.suppress(ConnectionError):
                self.channel.send_message(TOUCHED)
        return self._handler


class _EventLoop:
    def __init__(self, attach_socket: socket.socket, staging_root: str) -> None:
        self._staging_root = staging_root
        self._attach_socket = attach_socket
        self._poller = select.poll()
        self._poller.register(attach_socket, select.POLLIN)
        self._tracees: dict[int, _Tracee] = {}

    def serve_tracees(self) -> None:
        while self._tracees or self._attach_socket.fileno() >= 0:
            for descriptor, events in self._poller.poll():
                tracee = self._tracees.get(descriptor)
                try:
                    if tracee is None:
                        self._attach_tracee()
                    elif descriptor != tracee.listener.descriptor:
                        self._serve_channel(tracee)
                    elif events & select.POLLIN:
                        tracee.answer_notification()
                    elif events & select.POLLHUP:
                        self._close_descriptor(descriptor)
                except OSError:
                    # The traced process was interrupted or exited, or its handshake failed.
                    continue

    def _attach_tracee(self) -> None:
        descriptors = socket.recv_fds(self._attach_socket, 1, 3)[1]
        if not descriptors:
            self._close_descriptor(self._attach_socket.detach())
            return
        tracee = _Tracee(descriptors, self._staging_root)
        for descriptor in (tracee.listener.descriptor, tracee.channel.connection.fileno()):
            self._tracees[descriptor] = tracee
            self._poller.register(descriptor, select.POLLIN)

    def _serve_channel(self, tracee: _Tracee) -> None:
        try:
            tracee.answer_request()
        except ConnectionError:
            tracee.abandon_observation()
            self._close_descriptor(tracee.channel.connection.detach())

    def _close_descriptor(self, descriptor: int) -> None:
        self._poller.unregister(descriptor)
        self._tracees.pop(descriptor, None)
        os.close(descriptor)


def run_supervisor(attach_descriptor: int, staging_root: str) -> None:
    """Serve the processes that attach through the socket `attach_descriptor` until all have exited."""
    # A batch system signals every process of a job, and traced processes need files to shut down.
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(signal_number, signal.SIG_IGN)
    os.mkdir(staging_root, 0o700)
    try:
        _EventLoop(socket.socket(fileno=attach_descriptor), staging_root).serve_tracees()
    finally:
        shutil.rmtree(staging_root, ignore_errors=True)
