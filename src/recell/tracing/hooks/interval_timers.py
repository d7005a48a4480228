"""Keeps a periodic timer from failing the file operations of native code.

A signal interrupts a call that waits for the supervisor, and native code takes that EINTR for an ordinary
error. So the timer's signal gets SA_RESTART while the timer runs. That also restarts a blocked `read`, `wait`
or lock, which the Python handler may be meant to end. So a thread interrupts those with another signal.
"""

import contextlib
import os
import signal
import threading
import time

from recell.formats.system_calls import select_by_machine
from recell.formats.untraced_files import read_untraced
from recell.tracing.hooks.patching import Function
from recell.tracing.scope import suspend_thread
from recell.tracing.seccomp.syscalls import SYSCALLS

_CHECK_INTERVAL = 0.02
_FUTEX = select_by_machine(202, 98)
_TIMER_SIGNALS = {
    signal.ITIMER_REAL: signal.SIGALRM,
    signal.ITIMER_VIRTUAL: signal.SIGVTALRM,
    signal.ITIMER_PROF: signal.SIGPROF,
}


class RestartingTimers:
    """`_restarting_timers` are those whose signal has SA_RESTART on the engine's behalf."""

    def __init__(self) -> None:
        self._restarting_timers: set[int] = set()

    def set_timer(self, original: Function, which: int, seconds: float, interval: float = 0.0, /) -> object:
        """Wraps `signal.setitimer`."""
        is_main_thread = threading.current_thread() is threading.main_thread()
        if (
            seconds
            and interval
            and is_main_thread
            and which in _TIMER_SIGNALS.keys() - self._restarting_timers
        ):
            self._restarting_timers.add(which)
            self.restore_flags()
            signal.signal(signal.SIGRTMAX, ignore_signal)
            previous = original(which, seconds, interval)
            threading.Thread(
                target=self._interrupt_waits, args=[which], name="recell-timer", daemon=True
            ).start()
            return previous
        return original(which, seconds, interval)

    def restore_flags(self) -> None:
        """Call this after `signal.signal`, which clears SA_RESTART."""
        for which in self._restarting_timers.copy():
            signal.siginterrupt(_TIMER_SIGNALS[which], False)

    def _interrupt_waits(self, which: int) -> None:
        suspend_thread()
        thread, previous_call = threading.main_thread(), b""
        while signal.getitimer(which)[1] and thread.ident:
            time.sleep(_CHECK_INTERVAL)
            with contextlib.suppress(OSError):
                # The main thread has the id of the process. In a fork, its `native_id` is the parent's.
                call = read_untraced(f"/proc/self/task/{os.getpid()}/syscall")
                if call == previous_call and _is_restarted_wait(call):
                    signal.pthread_kill(thread.ident, signal.SIGRTMAX)
                previous_call = call
        self._restarting_timers.discard(which)
        signal.siginterrupt(_TIMER_SIGNALS[which], True)


def ignore_signal(*_: object) -> None:
    """The interpreter runs every pending handler when a call fails with EINTR."""


def _is_restarted_wait(call: bytes) -> bool:
    """`call` has a system call's number and arguments. A timed futex, as the GIL's, never restarts."""
    number, *arguments = call.split()
    if not number.isdigit() or int(number) in SYSCALLS:
        return False
    return int(number) != _FUTEX or not int(arguments[3], 16)
