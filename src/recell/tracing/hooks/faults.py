"""Faults that work can survive with an incomplete result: interrupts, killed subprocesses and engine errors.

A shell escape, `os.system` or an `except` clause hides them, so they are recorded where they occur.
"""

import ctypes
import os
import signal
import sys
from typing import Any

from recell.formats.system_calls import libc
from recell.formats.volatility import VolatileKind, VolatileReason
from recell.tracing.hooks.patching import Function, wrap_function, wrap_permanently
from recell.tracing.recording.access_log import AccessLog
from recell.tracing.scope import is_recording, mark_volatile

INTERRUPTED = VolatileReason(kind=VolatileKind.INTERRUPT)

# Work that handles one of these may have stopped early, whatever its exit status.
TERMINATING_SIGNALS = frozenset(
    {signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM, signal.SIGXCPU}
)

# A shell exits with this plus the number of the signal that killed its command.
_SHELL_SIGNAL_OFFSET = 128
_SHELL_START_FAILURE = 127 << 8
# SIGPIPE is the normal end of a pipeline's writer.
_FAULT_SIGNALS = {item.value: item.name for item in signal.Signals if item != signal.SIGPIPE}

# Every fault of this process, oldest first.
fault_reasons: list[VolatileReason] = []
# The signals that this process sent, by the id of the receiving process or group.
_sent_signals: dict[int, set[int]] = {}


def record_fault(reason: VolatileReason) -> None:
    fault_reasons.append(reason)
    mark_volatile(reason.subject, reason.kind)


def install_exit_status_hooks() -> None:
    for name in ("kill", "killpg"):
        wrap_permanently("os", name, _send_signal)
    for name in ("wait", "waitpid", "wait3", "wait4"):
        wrap_function("os", name, _wait_for_child)
    wrap_function("os", "system", _run_command)
    # `Popen.poll` keeps its own reference to `os.waitpid`.
    wrap_function("subprocess", "Popen._internal_poll", _poll_process)


def _send_signal(original: Function, process_id: int, signal_number: int, /) -> None:
    if signal_number:
        _sent_signals.setdefault(abs(process_id), set()).add(signal_number)
    original(process_id, signal_number)


def _wait_for_child(original: Function, /, *arguments: Any, **keywords: Any) -> Any:
    result = original(*arguments, **keywords)
    process_id, status = result[:2]
    if os.WIFSIGNALED(status) or os.WIFEXITED(status):
        _check_exit_code(process_id, os.waitstatus_to_exitcode(status))
    return result


def _poll_process(original: Function, process: Any, /, *arguments: Any, **keywords: Any) -> int | None:
    was_running = process.returncode is None
    exit_code: int | None = original(process, *arguments, **keywords)
    if was_running and exit_code:
        _check_exit_code(process.pid, exit_code)
    return exit_code


def _run_command(original: Function, /, command: Any) -> int:
    """As system(3), which ignores SIGINT in all threads of the caller and so would hide an interrupt."""
    command = os.fsencode(command)
    if b"\0" in command:
        raise ValueError("embedded null byte")
    sys.audit("os.system", command)
    process_id, arguments = ctypes.c_int(), (ctypes.c_char_p * 4)(b"sh", b"-c", command)
    variables = ctypes.c_void_p.in_dll(libc, "environ")  # Unlike `os.environ`, it has those of `os.putenv`.
    if number := libc.posix_spawn(ctypes.byref(process_id), b"/bin/sh", None, None, arguments, variables):
        record_resource_error(os.strerror(number))
        return _SHELL_START_FAILURE
    while True:
        try:
            status = os.waitpid(process_id.value, 0)[1]
        except KeyboardInterrupt:
            record_fault(INTERRUPTED)
        except ChildProcessError:  # SIGCHLD is ignored.
            return -1
        else:
            if status == signal.SIGINT:
                record_fault(INTERRUPTED)
            return status


def record_resource_error(name: str) -> None:
    """Record that memory, descriptors, processes or disk space ran out. Another machine may have enough."""
    if is_recording():
        record_fault(VolatileReason(f"continued after a resource ran out ({name})"))


def record_handled_signal(number: int) -> None:
    if number in TERMINATING_SIGNALS and number not in _sent_signals.get(os.getpid(), ()):
        record_fault(describe_handled_signal(number))


def describe_handled_signal(number: int) -> VolatileReason:
    return VolatileReason(f"continued after it received {signal.Signals(number).name}")


def record_killed_programs(log: AccessLog) -> None:
    """Record the faults that only the supervisor saw, because a shell received the exit status."""
    sent_numbers = set[int]()
    for process_id, group_id, number, is_handled in log.killed_programs:
        if any(number in _sent_signals.get(receiver, ()) for receiver in (process_id, group_id)):
            sent_numbers.add(number)
        # A launcher forwards to its server the signal by which the work stops it.
        elif number in _FAULT_SIGNALS and not (is_handled and number in sent_numbers):
            fault_reasons.append(VolatileReason(_FAULT_SIGNALS[number], VolatileKind.KILLED_PROGRAM))
            log.mark_volatile(_FAULT_SIGNALS[number], VolatileKind.KILLED_PROGRAM)


def _check_exit_code(process_id: int, exit_code: int) -> None:
    number = -exit_code if exit_code < 0 else exit_code - _SHELL_SIGNAL_OFFSET
    if number in _FAULT_SIGNALS and number not in _sent_signals.get(process_id, ()) and is_recording():
        record_fault(VolatileReason(_FAULT_SIGNALS[number], VolatileKind.KILLED_PROGRAM))
