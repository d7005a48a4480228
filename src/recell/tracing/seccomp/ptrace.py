"""The transport by ptrace, for systems on which seccomp notifications are missing or give wrong results.

Linux 4.18 has no notifications. Before 5.19 a signal can cancel one that the supervisor has already
performed, so the restarted `rename` or exclusive `open` fails. Under Yama the supervisor cannot read the
memory of a subprocess unless it is that process's tracer. With `SECCOMP_RET_TRACE` the same filter stops
the calling thread for its tracer instead. No signal but SIGKILL ends such a stop.

ptrace cannot add a descriptor to a process. The stopped call is therefore replaced by one that reopens
the supervisor's descriptor through /proc, and the thread's registers are restored afterwards.

A thread has one tracer, so debuggers cannot attach. The tracer also receives every signal and must pass
it on, so the supervisor may never block until a traced thread makes progress.
"""

import collections
import contextlib
import ctypes
import errno
import os
import signal
import stat
from collections.abc import Callable, Iterator

from recell.formats.system_calls import MACHINE, check_result, libc, select_by_machine
from recell.tracing.seccomp.call import memory
from recell.tracing.seccomp.kernel import FOREIGN_CALL, read_process_fields
from recell.tracing.seccomp.registers import Registers, invoke_ptrace
from recell.tracing.seccomp.syscalls import AT_FDCWD, AUDIT_ARCHITECTURES
from recell.tracing.seccomp.transport import Notification

# Returns the `result` argument of `Transport.send_response`.
Observer = Callable[[Notification], int | None]

_CONT, _SYSCALL, _GETEVENTMSG, _SEIZE, _LISTEN = 7, 24, 0x4201, 0x4206, 0x4208
_GETSIGMASK, _SETSIGMASK = 0x420A, 0x420B
_CREATION_EVENTS = (1, 2, 3)  # fork, vfork and clone
_EVENT_EXEC, _EVENT_SECCOMP, _EVENT_STOP = 4, 7, 128
_OPTION_TRACESYSGOOD = 1
_OPTIONS = _OPTION_TRACESYSGOOD | sum(
    1 << event for event in (*_CREATION_EVENTS, _EVENT_EXEC, _EVENT_SECCOMP)
)
_SYSCALL_STOP = signal.SIGTRAP | 0x80
_WAIT_ALL = 0x40000000
_OPENAT, _LSEEK = select_by_machine(257, 56), select_by_machine(8, 62)
_ARCHITECTURE = AUDIT_ARCHITECTURES.get(MACHINE, 0)
_RED_ZONE_SIZE = 128
_SIGNAL_INFO_SIZE = 128
_CREATION_FLAGS = os.O_CREAT | os.O_EXCL | os.O_TRUNC | os.O_NOFOLLOW | os.O_TMPFILE


class PtraceTransport:
    """Implements `Transport` for every thread that this process traces. A call's id is its thread id.

    `descriptor` becomes readable when `handle_events` has work. Create this before starting any thread.
    """

    def __init__(self) -> None:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
        signal_set = (ctypes.c_uint64 * 16)(1 << (signal.SIGCHLD - 1))
        self.descriptor = check_result(libc.signalfd(-1, signal_set, os.O_CLOEXEC))
        self._observers: dict[int, Observer] = {}
        self._events: collections.deque[tuple[int, int]] = collections.deque()
        self._exit_callbacks: dict[int, Callable[[int], None]] = {}
        self._registers = Registers()
        self._message = ctypes.c_ulong()
        self._is_call_replaced = False

    def attach_thread(self, thread_id: int, observer: Observer) -> None:
        """Pass the filtered calls of `thread_id` and of its future descendants to `observer`."""
        invoke_ptrace(_SEIZE, thread_id, 0, _OPTIONS)
        self._observers[thread_id] = observer

    def has_threads(self) -> bool:
        """A main thread disappears without an event if an untraced thread of its process calls `exec`."""
        return any(map(_is_traced, self._observers))

    def handle_events(self) -> None:
        """Handle the events that have occurred. Later ones make `descriptor` readable again."""
        self._receive_events()
        for _ in range(len(self._events)):
            with contextlib.suppress(ProcessLookupError, _ThreadExited):
                if self._events:  # An observer may have called `handle_selected_events`.
                    self._handle_event(*self._events.popleft())

    def handle_selected_events(self, is_selected: Callable[[int], bool]) -> None:
        """For an observer that waits. The calls of threads that are not selected need `announce_events`."""
        self._receive_events()
        registers, is_call_replaced = self._registers, self._is_call_replaced
        self._registers = Registers()
        try:
            for event in [
                item for item in self._events if item[1] >> 16 != _EVENT_SECCOMP or is_selected(item[0])
            ]:
                self._events.remove(event)
                with contextlib.suppress(ProcessLookupError, _ThreadExited):
                    self._handle_event(*event)
        finally:
            self._registers, self._is_call_replaced = registers, is_call_replaced

    def announce_events(self) -> None:
        """Make `descriptor` readable if events are queued."""
        if self._events:
            signal.raise_signal(signal.SIGCHLD)

    def send_response(self, notification_id: int, result: int | None) -> None:
        if result is not None:
            self._registers.skip_call(result)
        elif self._is_call_replaced:
            self._registers.repeat_call()
        invoke_ptrace(_CONT, notification_id)

    def transfer_descriptor(self, notification_id: int, descriptor: int, flags: int) -> int:
        path = f"/proc/{os.getpid()}/fd/{descriptor}\0".encode()
        address = self._registers.get_stack_pointer() - _RED_ZONE_SIZE - len(path)
        try:
            memory.write_bytes(notification_id, address, path)
            with _grant_owner_access(descriptor, flags):
                result = self._run_instead(
                    notification_id, _OPENAT, AT_FDCWD, address, flags & ~_CREATION_FLAGS
                )
        finally:
            os.close(descriptor)
        if result < 0 and result != -errno.EMFILE:
            raise OSError(errno.EIO, f"the caller cannot reopen a staged file: {os.strerror(-result)}")
        return _check_call_result(result)

    def seek_directory(self, notification_id: int, thread_id: int, descriptor: int, offset: int) -> None:
        _check_call_result(self._run_instead(thread_id, _LSEEK, descriptor, offset, os.SEEK_SET))

    def watch_exit(self, process_id: int, callback: Callable[[int], None]) -> None:
        """A process whose calls arrive as notifications is attached only for its signals and its exit."""
        if process_id not in self._observers:
            invoke_ptrace(_SEIZE, process_id, 0, 0)
            self._observers[process_id] = _ignore_call
        self._exit_callbacks[process_id] = callback

    def collect_exits(self) -> None:
        """A tracer receives an exit before the parent does, but work can also poll /proc or a pipe."""
        self._receive_statuses()
        self.announce_events()
        for event in self._events:
            self._report_exit(*event)

    def _receive_events(self) -> None:
        os.read(self.descriptor, _SIGNAL_INFO_SIZE)
        self._receive_statuses()

    def _receive_statuses(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while (event := os.waitpid(-1, _WAIT_ALL | os.WNOHANG))[0]:
                self._events.append(event)

    def _report_exit(self, thread_id: int, status: int) -> None:
        if not os.WIFSTOPPED(status) and (callback := self._exit_callbacks.pop(thread_id, None)):
            callback(status)

    def _handle_event(self, thread_id: int, status: int) -> None:
        event, signal_number = status >> 16, os.WSTOPSIG(status)
        if event == _EVENT_SECCOMP:
            self._answer_call(thread_id)
        elif not os.WIFSTOPPED(status):
            self._observers.pop(thread_id, None)
            self._report_exit(thread_id, status)
        elif event == _EVENT_STOP:
            if thread_id not in self._observers:
                self._observers[thread_id] = self._find_inherited_observer(thread_id)
            # Any other signal is a job control stop, which must last until SIGCONT.
            invoke_ptrace(_CONT if signal_number == signal.SIGTRAP else _LISTEN, thread_id)
        elif event:
            other_id = self._read_event_message(thread_id)
            if event == _EVENT_EXEC:  # The thread `other_id` has taken over the id of its process.
                self._observers[thread_id] = self._observers.pop(other_id, _ignore_call)
            elif _is_traced(other_id):  # It may already have run and exited.
                self._observers[other_id] = self._observers[thread_id]
            invoke_ptrace(_CONT, thread_id)
        else:
            if callback := self._exit_callbacks.get(thread_id):
                callback(status)
            invoke_ptrace(_CONT, thread_id, 0, signal_number)

    def _answer_call(self, thread_id: int) -> None:
        architecture = 0 if self._read_event_message(thread_id) == FOREIGN_CALL else _ARCHITECTURE
        number, arguments = self._registers.read_call(thread_id)
        self._is_call_replaced = False
        result = self._observers[thread_id]((thread_id, thread_id, number, architecture, *arguments))
        self.send_response(thread_id, result)

    def _find_inherited_observer(self, thread_id: int) -> Observer:
        """A new thread can report before its creator does, which then is still stopped, or was killed."""
        with contextlib.suppress(OSError):
            fields = read_process_fields(thread_id, "status")
            creator = int(fields["PPid" if int(fields["Tgid"]) == thread_id else "Tgid"])
            for name in os.listdir(f"/proc/{creator}/task"):
                if observer := self._observers.get(int(name)):
                    return observer
        return _ignore_call

    def _read_event_message(self, thread_id: int) -> int:
        invoke_ptrace(_GETEVENTMSG, thread_id, 0, ctypes.addressof(self._message))
        return self._message.value

    def _run_instead(self, thread_id: int, number: int, *arguments: int) -> int:
        """Make the thread run another call, with signals blocked, and return its result. Once per call."""
        mask, full_mask = ctypes.c_uint64(), ctypes.c_uint64(-1)
        invoke_ptrace(_GETSIGMASK, thread_id, ctypes.sizeof(mask), ctypes.addressof(mask))
        invoke_ptrace(_SETSIGMASK, thread_id, ctypes.sizeof(mask), ctypes.addressof(full_mask))
        self._registers.replace_call(number, arguments)
        self._is_call_replaced = True
        invoke_ptrace(_SYSCALL, thread_id)
        # Waiting for this thread alone could deadlock: a killed main thread reports after all others.
        while (event := os.waitpid(-1, _WAIT_ALL))[0] != thread_id:
            self._events.append(event)
        if not os.WIFSTOPPED(event[1]) or event[1] >> 8 != _SYSCALL_STOP:
            self._events.append(event)
            raise _ThreadExited
        invoke_ptrace(_SETSIGMASK, thread_id, ctypes.sizeof(mask), ctypes.addressof(mask))
        return Registers().read_result(thread_id)


class _ThreadExited(BaseException):
    """Unwinds the handler without a response. After an exec, the thread's id belongs to another thread."""


def _ignore_call(notification: Notification) -> None:
    """The observer of a process that is only watched, or whose creator was killed while creating it."""


def _is_traced(thread_id: int) -> bool:
    try:
        return int(read_process_fields(thread_id, "status")["TracerPid"]) == os.getpid()
    except OSError:
        return False


def _check_call_result(result: int) -> int:
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


@contextlib.contextmanager
def _grant_owner_access(descriptor: int, flags: int) -> Iterator[None]:
    """The open that creates a file may use it whatever its mode is, but reopening it checks the mode."""
    mode, required = stat.S_IMODE(os.fstat(descriptor).st_mode), stat.S_IRUSR | stat.S_IWUSR
    if not flags & (os.O_CREAT | os.O_TMPFILE) or flags & os.O_PATH or mode & required == required:
        yield
        return
    os.fchmod(descriptor, mode | required)
    try:
        yield
    finally:
        os.fchmod(descriptor, mode)
