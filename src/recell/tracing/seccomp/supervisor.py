"""The supervisor process's event loop."""

import contextlib
import errno
import os
import select
import signal
import socket
import weakref
from collections import deque
from collections.abc import Callable

import msgspec

from recell.formats.file_locks import declare_no_record_locks
from recell.formats.frame_stack import call_with_large_stack
from recell.tracing.outputs.staging_area import remove_staging_root
from recell.tracing.outputs.update_gate import UpdateGate
from recell.tracing.recording.access_log import AccessLog, PausedWork
from recell.tracing.recording.recorder import Recorder
from recell.tracing.sandbox.handler import SandboxHandler, SandboxRecorder
from recell.tracing.scope import Mode
from recell.tracing.seccomp.call import Call, memory
from recell.tracing.seccomp.concurrent_work import CallOwner, find_call_owner
from recell.tracing.seccomp.fork_modes import SupervisedModes
from recell.tracing.seccomp.handler import SyscallHandler
from recell.tracing.seccomp.listener import Listener
from recell.tracing.seccomp.process_ages import ProcessAges
from recell.tracing.seccomp.protocol import (
    SUCCESS,
    TOUCHED,
    Attach,
    Configure,
    Pause,
    Request,
    Resume,
    SupervisorChannel,
)
from recell.tracing.seccomp.ptrace import PtraceTransport
from recell.tracing.seccomp.transport import Notification, Transport, TransportKind
from recell.tracing.seccomp.untracked_calls import UntrackedCalls
from recell.tracing.seccomp.update_journal import CHANGED_SIGNATURE, UpdateJournal
from recell.tracing.seccomp.write_denial import is_write

_REQUEST_DECODER = msgspec.msgpack.Decoder(Request)
# Milliseconds for which an UpdateGate blocks every thread. Only a failover takes longer.
_EXCLUSIVE_WAIT_TIMEOUT = 100


class _Tracee:
    """One traced process and its descendants. `listener` is None if they are traced by ptrace."""

    def __init__(
        self,
        descriptors: list[int],
        staging_root: str,
        poller: "select.poll",
        ptrace: PtraceTransport,
        on_gate_wait: Callable[[int], None],
    ) -> None:
        connection_descriptor, memory_descriptor, *self._gate_descriptors = descriptors
        for descriptor in self._gate_descriptors:
            weakref.finalize(self, os.close, descriptor)
        self.channel = SupervisorChannel(
            socket.socket(fileno=connection_descriptor), memory_descriptor, poller
        )
        os.close(memory_descriptor)
        self._modes = SupervisedModes(self.channel.thread_modes, self.channel.fork_modes)
        self.listener: Listener | None = None
        self._ptrace = ptrace
        self._on_gate_wait = on_gate_wait
        self._staging_root = staging_root
        self._handler: SyscallHandler | None = None
        self._handler_number = 0
        # A notebook's sandbox serves every later call, also between observations. A task has its own.
        self._sandbox: SandboxHandler | None = None
        self._untracked_calls: UntrackedCalls | tuple[()] = ()
        self._process_ages: ProcessAges | None = None  # The programs of a task end with it.
        self._paused_observations: list[tuple[Configure, SyscallHandler | None, int]] = []

    def observe_call(self, notification: Notification) -> int | None:
        """Return the call's result or negative errno, or None if the kernel is to run it."""
        if (mode := self._modes.get_mode(notification[1])) > Mode.SUSPENDED:
            if is_write(Call(notification, mode)) and notification not in self._untracked_calls:
                self._modes.report_denied_write(notification[1])
                return -errno.EACCES
            mode = Mode.SUSPENDED
        if self._sandbox:
            return self._sandbox.handle_call(Call(notification, mode))
        number = self.channel.observation_number[0]
        is_earlier_program = self._process_ages and self._process_ages.is_earlier_program(
            notification[1], number
        )
        if not number:
            self.channel.has_intercepted[0] = True
            return -errno.EACCES if self._is_survivor_write(notification) else None
        if not self._needs_handler(notification, mode):
            return None
        handler = self._get_handler(number)
        if work := self._configuration.policy.concurrent_work:
            owner = find_call_owner(work, call := Call(notification, mode), bool(is_earlier_program))
            if owner is CallOwner.CONCURRENT_WORK:
                for _, paused_handler, _ in self._paused_observations:
                    if (
                        paused_handler
                        and mode != Mode.SUSPENDED
                        and notification not in self._untracked_calls
                    ):
                        paused_handler.recorder.log.mark_volatile("ran a thread or process during a replay")
                return None
            if owner is CallOwner.UNKNOWN and mode != Mode.SUSPENDED:
                handler.recorder.log.has_denied_effect = True
                return -errno.EACCES if is_write(call) else None
        if (
            is_earlier_program
            and is_write(Call(notification, mode))
            and notification not in self._untracked_calls
        ):
            handler.recorder.log.mark_volatile(
                "overlapped with a program of an earlier cell that wrote a file"
            )
        result = handler.handle_call(Call(notification, mode))
        signatures = handler.recorder.signatures_before_update
        if changed_paths := handler.recorder.log.modified_in_place:
            signatures = dict.fromkeys(changed_paths, CHANGED_SIGNATURE)
        if signatures and self._configuration.staging_prefix:
            try:
                self._update_journal.save_signatures(signatures)
            except OSError as error:
                handler.recorder.log.mark_volatile(f"could not record an update of a file ({error!a})")
                return -(error.errno or errno.EIO)
        return result

    def has_gate(self, descriptor: int) -> bool:
        return descriptor in self._gate_descriptors

    def is_suspended(self, thread_id: int) -> bool:
        return self._modes.get_mode(thread_id) == Mode.SUSPENDED

    def answer_request(self, message: bytes) -> None:
        request = _REQUEST_DECODER.decode(message)
        if isinstance(request, Attach):
            self.channel.send_message(self._attach_thread(request))
            return
        if isinstance(request, Pause):
            self.channel.send_message(msgspec.msgpack.encode(self._pause_observation()))
            return
        if isinstance(request, Resume):
            request, self._handler, self._handler_number = self._paused_observations.pop()
        if isinstance(request, Configure):
            self._configuration = request
            self._untracked_calls = UntrackedCalls(request.policy, self._process_id, self._memory_descriptor)
            if request.policy.has_sandbox and not request.staging_prefix:
                self._sandbox = self._sandbox or self._create_sandbox(f"{self._staging_root}/sandbox")
            self.channel.send_message(SUCCESS)
            return
        handler = self._get_handler(request.observation_number)
        recorder = handler.recorder
        self._handler = None
        self._update_journal.save_signatures({})
        if self._process_ages:
            self._process_ages.discard_exited_threads()
        try:
            for note in request.notes:
                recorder.record_note(note)
            handler.finish_observation()
            reply = msgspec.msgpack.encode(recorder.finish_log())
        except Exception as error:
            reply = msgspec.msgpack.encode(AccessLog(failure=ascii(error)))
            recorder.discard_changes()
        self.channel.send_message(reply)

    def abandon_observation(self) -> None:
        """Discard what a process that exited had staged. A notebook's surviving children run unobserved."""
        self.channel.observation_number[0] = 0
        if self._handler:
            self._handler.recorder.discard_changes()
        self._handler = None

    def _pause_observation(self) -> PausedWork:
        handler, self._handler = self._handler, None
        self._paused_observations.append((self._configuration, handler, self._handler_number))
        if handler is None:
            return PausedWork()
        has_changed_files = bool(handler.recorder.outputs or handler.recorder.signatures_before_update)
        return PausedWork(has_changed_files, handler.list_running_programs())

    def _attach_thread(self, request: Attach) -> bytes:
        self._process_id = process_id = request.process_id
        try:
            memory.read_bytes(process_id, request.address, 1)
            self._memory_descriptor = os.open(f"/proc/{process_id}/mem", os.O_RDONLY)
            weakref.finalize(self, os.close, self._memory_descriptor)
            if request.kind == TransportKind.PTRACE:
                self._ptrace.attach_thread(request.thread_id, self.observe_call)
        except OSError as error:
            return str(error).encode()
        self._gate = (
            UpdateGate(self._gate_descriptors[0], process_id, self._on_gate_wait)
            if self._gate_descriptors
            else None
        )
        self._update_journal = UpdateJournal(self._staging_root, process_id)
        self._process_ages = None if self._gate else self._process_ages or ProcessAges(process_id)
        return SUCCESS

    def _is_survivor_write(self, notification: Notification) -> bool:
        """Between observations, only a task process itself may write. Its descendants await their kill."""
        if not self._gate_descriptors:  # Only a task process has an UpdateGate.
            return False
        call = Call(notification, Mode.RECORD)
        is_tracked_write = is_write(call) and notification not in self._untracked_calls
        return is_tracked_write and call.get_process_id() != self._process_id

    def _needs_handler(self, notification: Notification, mode: int) -> bool:
        """Work that only uses untracked paths needs no recorder, and no round trip to collect a log."""
        if self._handler is None:
            return mode != Mode.SUSPENDED and (
                notification not in self._untracked_calls or self._may_create_ignored_lock(notification)
            )
        return mode != Mode.SUSPENDED or self._handler.has_staged_entries()

    def _may_create_ignored_lock(self, notification: Notification) -> bool:
        if not (self._gate and self._configuration.policy.user_ignored_prefixes):
            return False
        call = Call(notification, Mode.RECORD)
        return call.syscall.operation == "open" and bool(call.options[0] & os.O_EXCL)

    def _get_handler(self, observation_number: int) -> SyscallHandler:
        # A background thread's call can start a handler just as its observation ends uncollected.
        if self._handler is None or observation_number != self._handler_number:
            self._handler_number = observation_number
            prefix = self._configuration.staging_prefix
            directory = prefix and f"{prefix}{observation_number}"
            if directory and self._configuration.policy.has_sandbox:
                self._handler = self._create_sandbox(directory)
            else:
                recorder = Recorder(self._configuration.policy, directory, self._gate)
                self._handler = SyscallHandler(recorder, self._get_transport(), self._modes)
            with contextlib.suppress(ConnectionError):
                self.channel.send_message(TOUCHED)
        return self._handler

    def _create_sandbox(self, directory: str) -> SandboxHandler:
        recorder = SandboxRecorder(self._configuration.policy, directory)
        return SandboxHandler(recorder, self._get_transport(), self._modes)

    def _get_transport(self) -> Transport:
        return self.listener or self._ptrace


class _EventLoop:
    def __init__(self, attach_socket: socket.socket, staging_root: str) -> None:
        self._staging_root = staging_root
        self._attach_socket = attach_socket
        self._poller = select.poll()
        self._poller.register(attach_socket, select.POLLIN)
        self._tracees: dict[int, _Tracee] = {}
        self._ptrace = PtraceTransport()
        self._poller.register(self._ptrace.descriptor, select.POLLIN)
        self._deferred_calls: deque[tuple[_Tracee, Listener, Notification]] = deque()
        self._is_poll_outdated = False

    def serve_tracees(self) -> None:
        while self._tracees or self._attach_socket.fileno() >= 0 or self._ptrace.has_threads():
            while self._deferred_calls:
                caller, source, notification = self._deferred_calls.popleft()
                with contextlib.suppress(OSError):
                    source.send_response(notification[0], caller.observe_call(notification))
            self._is_poll_outdated = False
            for descriptor, events in self._poller.poll():
                if self._is_poll_outdated:
                    break
                tracee = self._tracees.get(descriptor)
                try:
                    if descriptor == self._ptrace.descriptor:
                        self._ptrace.handle_events()
                    elif tracee is None:
                        self._attach_tracee()
                    elif not (listener := tracee.listener) or descriptor != listener.descriptor:
                        self._serve_channel(tracee, events)
                    elif events & select.POLLIN:
                        notification = listener.receive_notification()
                        listener.send_response(notification[0], tracee.observe_call(notification))
                    elif events & select.POLLHUP:
                        self._close_descriptor(descriptor)
                except OSError:
                    # The traced process was interrupted or exited.
                    continue

    def _serve_suspended_threads(self, gate_descriptor: int) -> None:
        """Until `gate_descriptor` is readable, answer the calls of the other tracees' suspended threads.

        The worker may be waiting for a parent task, whose client must reconnect to resubmit the call.
        """
        poller = select.poll()
        poller.register(gate_descriptor, select.POLLIN)
        if poller.poll(_EXCLUSIVE_WAIT_TIMEOUT):
            return
        self._is_poll_outdated = True
        others = {tracee for tracee in self._tracees.values() if not tracee.has_gate(gate_descriptor)}
        listeners = {
            item.listener.descriptor: (item, item.listener)
            for item in others
            if item.listener and self._tracees.get(item.listener.descriptor) is item
        }
        for descriptor in (*listeners, self._ptrace.descriptor):
            poller.register(descriptor, select.POLLIN)
        while gate_descriptor not in (ready := dict(poller.poll())):
            for descriptor, events in ready.items():
                with contextlib.suppress(OSError):
                    if descriptor == self._ptrace.descriptor:
                        self._ptrace.handle_selected_events(
                            lambda thread_id: any(item.is_suspended(thread_id) for item in others)
                        )
                    elif events & select.POLLIN:
                        tracee, listener = listeners[descriptor]
                        notification = listener.receive_notification()
                        if tracee.is_suspended(notification[1]):
                            listener.send_response(notification[0], tracee.observe_call(notification))
                        else:
                            self._deferred_calls.append((tracee, listener, notification))
                    elif events & select.POLLHUP:
                        poller.unregister(descriptor)
        self._ptrace.announce_events()

    def _attach_tracee(self) -> None:
        descriptors = socket.recv_fds(self._attach_socket, 1, 3)[1]
        if not descriptors:
            self._close_descriptor(self._attach_socket.detach())
            return
        self._tracees[descriptors[0]] = _Tracee(
            descriptors, self._staging_root, self._poller, self._ptrace, self._serve_suspended_threads
        )

    def _serve_channel(self, tracee: _Tracee, events: int) -> None:
        try:
            if events == select.POLLOUT:
                tracee.channel.flush_output()
                return
            message, descriptors = tracee.channel.receive_message()
            for descriptor in descriptors:
                tracee.listener = Listener(descriptor, self._ptrace)
                self._tracees[descriptor] = tracee
                self._poller.register(descriptor, select.POLLIN)
            if message:
                tracee.answer_request(message)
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
    declare_no_record_locks()
    os.mkdir(staging_root, 0o700)
    try:
        call_with_large_stack(_EventLoop(socket.socket(fileno=attach_descriptor), staging_root).serve_tracees)
    finally:
        remove_staging_root(staging_root)
