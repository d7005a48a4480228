"""Threads with descriptor tables of their own (journal/bugs/hashing-released-posix-locks.md).

POSIX record locks belong to a descriptor table, so such a thread closes a file without releasing the locks of
the other threads. The process's descriptors above 2 are invalid on it, so it runs neither signal handlers,
which write to the wakeup descriptor, nor the garbage collector's finalizers, which flush and close files.
"""

import _thread
import contextlib
import functools
import gc
import os
import posix
import signal
import threading
from collections.abc import Callable
from queue import SimpleQueue
from typing import Any, TypeVar

from recell.formats import untraced_files
from recell.formats.system_calls import HAS_SYSCALL_NUMBERS, check_result, invoke_syscall, libc

_CLOSE_RANGE, _CLOSE_RANGE_UNSHARE, _CLONE_FILES = 436, 2, 0x400
_FIRST_DESCRIPTOR, _LAST_DESCRIPTOR = 3, 2**32 - 1
_ALL_SIGNALS = frozenset(map(int, signal.valid_signals()))

T = TypeVar("T")


class _FinalizerGuard:
    """A callback of the collector, which keeps all objects reachable during a collection on `thread_ids`."""

    def __init__(self) -> None:
        self.thread_ids: set[int] = set()
        self._objects: list[list[object]] = []
        self._lock = threading.RLock()

    def __call__(self, phase: str, info: dict[str, int]) -> None:
        if phase == "start" and _thread.get_ident() in self.thread_ids:
            # No call instruction may follow the listing: another thread could run there, and create garbage.
            self._objects = [*map(gc.get_objects, [None if info["generation"] else 0])]
        else:
            self._objects = []

    def add_thread(self) -> None:
        with self._lock:
            self.thread_ids.add(_thread.get_ident())
            if self not in gc.callbacks:
                gc.callbacks.append(self)

    def remove_thread(self) -> None:
        """The callback does not stay installed, because it would swallow a KeyboardInterrupt."""
        with self._lock:
            self.thread_ids.discard(_thread.get_ident())
            if not self.thread_ids and self in gc.callbacks:
                gc.callbacks.remove(self)

    def reset(self) -> None:
        self.thread_ids, self._lock = set(), threading.RLock()
        self.remove_thread()


_guard = _FinalizerGuard()
os.register_at_fork(after_in_child=_guard.reset)


class IsolatedThread:
    """Inherits the creating thread's seccomp filter and tracing mode. See `start_isolated_thread`."""

    def __init__(self) -> None:
        self._requests: SimpleQueue[tuple[Callable[[], Any], SimpleQueue[Any]] | None] = SimpleQueue()
        _thread.start_new_thread(self._serve_requests, (threading.get_native_id(),))

    def call_function(self, function: Callable[..., T], *arguments: Any) -> T:
        responses: SimpleQueue[tuple[T, BaseException | None]] = SimpleQueue()
        self._requests.put((functools.partial(function, *arguments), responses))
        result, error = responses.get()
        if error:
            try:
                raise error
            finally:
                del error  # The traceback refers to this frame.
        return result

    def close(self) -> None:
        self._requests.put(None)

    def _serve_requests(self, creator_id: int) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, _ALL_SIGNALS)
        _guard.add_thread()
        with untraced_files.inherit_tracing_mode(creator_id):
            while request := self._requests.get():
                try:
                    request[1].put((request[0](), None))
                except BaseException as error:
                    request[1].put((None, error))
                request = None
        _guard.remove_thread()


class IsolatedThreadPool:
    """Starts an isolated thread for each concurrent call, if the process needs one."""

    def __init__(self) -> None:
        self._idle_threads: list[IsolatedThread] = []

    def call_function(self, function: Callable[..., T], *arguments: Any) -> T:
        try:
            thread: IsolatedThread | None = self._idle_threads.pop()
        except IndexError:
            thread = start_isolated_thread()
        if thread is None:
            return function(*arguments)
        try:
            return thread.call_function(function, *arguments)
        finally:
            self._idle_threads.append(thread)

    def close(self) -> None:
        while self._idle_threads:
            self._idle_threads.pop().close()


def start_isolated_thread() -> IsolatedThread | None:
    """Return None if the process has no other thread, or if the system refuses a thread or a table."""
    if not HAS_SYSCALL_NUMBERS or is_isolated_thread() or not has_other_threads():
        return None
    with contextlib.ExitStack() as stack, contextlib.suppress(OSError, RuntimeError):
        stack.callback((thread := IsolatedThread()).close)
        thread.call_function(_unshare_descriptors)
        stack.pop_all()
        return thread
    return None


def is_isolated_thread() -> bool:
    return _thread.get_ident() in _guard.thread_ids


def has_other_threads() -> bool:
    """Return whether the process may have another thread, of Python or of native code."""
    with contextlib.suppress(OSError):
        return posix.stat("/proc/self/task", dir_fd=untraced_files.UNTRACED_DESCRIPTOR).st_nlink != 3
    return True


def _unshare_descriptors() -> None:
    try:
        invoke_syscall(_CLOSE_RANGE, _FIRST_DESCRIPTOR, _LAST_DESCRIPTOR, _CLOSE_RANGE_UNSHARE)
    except OSError:  # Linux before 5.9
        check_result(libc.unshare(_CLONE_FILES))
        os.closerange(_FIRST_DESCRIPTOR, max(map(int, os.listdir("/proc/thread-self/fd"))) + 1)
