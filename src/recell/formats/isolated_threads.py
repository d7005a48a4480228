"""Threads with descriptor tables of their own (journal/bugs/hashing-released-posix-locks.md).

POSIX record locks belong to a descriptor table, so such a thread closes a file without releasing the locks of
the other threads. The process's descriptors above 2 are invalid on it, so it runs neither signal handlers,
which write to the wakeup descriptor, nor the garbage collector's finalizers, which flush and close files.
"""

import _thread
import contextlib
import ctypes
import functools
import gc
import operator
import os
import posix
import signal
import threading
from collections.abc import Callable
from queue import Empty, SimpleQueue
from typing import Any, TypeVar, cast

from recell.formats import untraced_files
from recell.formats.system_calls import HAS_SYSCALL_NUMBERS, check_result, invoke_syscall, libc

THREAD_NAME = b"recell-isolated"
# In seconds. Starting a thread costs as much as ten calls, so a series of files shares one.
IDLE_TIMEOUT = 0.02
_CLOSE_RANGE, _CLOSE_RANGE_UNSHARE, _CLONE_FILES, _PR_SET_NAME = 436, 2, 0x400, 15
# CLONE_VM, CLONE_FS, CLONE_SIGHAND, CLONE_VFORK, CLONE_THREAD and CLONE_SYSVSEM, but not CLONE_FILES
_CLONE_FLAGS = 0x100 | 0x200 | 0x800 | 0x4000 | 0x10000 | 0x40000
_THREAD_ATTRIBUTES_SIZE = 256  # At least that of pthread_attr_t
_FIRST_DESCRIPTOR, _LAST_DESCRIPTOR = 3, 2**32 - 1
_ALL_SIGNALS = frozenset(map(int, signal.valid_signals()))

T = TypeVar("T")


class _FinalizerGuard:
    """A callback of the collector, which keeps all objects reachable during a collection on `thread_ids`.

    No other thread may run meanwhile: it could create garbage, or fail to resize a tuple that is referenced
    here. So no call instruction follows the listing, and a callback without bytecode drops it.
    """

    def __init__(self) -> None:
        self.thread_ids: set[int] = set()
        self._values_by_phase: dict[str, object] = {}
        self._drop_objects = functools.partial(operator.setitem, self._values_by_phase)
        self._lock = threading.RLock()

    def __call__(self, phase: str, info: dict[str, int]) -> None:
        if phase == "start" and _thread.get_ident() in self.thread_ids:
            (self._values_by_phase["stop"],) = map(gc.get_objects, [None if info["generation"] else 0])

    def add_thread(self) -> None:
        with self._lock:
            self.thread_ids.add(_thread.get_ident())
            if self not in gc.callbacks:
                gc.callbacks.insert(0, self._drop_objects)
                gc.callbacks.append(self)

    def remove_thread(self) -> None:
        """The callback does not stay installed, because it would swallow a KeyboardInterrupt."""
        with self._lock:
            self.thread_ids.discard(_thread.get_ident())
            if not self.thread_ids and self in gc.callbacks:
                gc.callbacks.remove(self)
                gc.callbacks.remove(self._drop_objects)

    def reset(self) -> None:
        self.thread_ids, self._lock = set(), threading.RLock()
        self.remove_thread()


_guard, _thread_data = _FinalizerGuard(), threading.local()
os.register_at_fork(after_in_child=_guard.reset)


class IsolatedThread:
    """Has the creating thread's seccomp filter. It exits IDLE_TIMEOUT after `close`, unless it is reused."""

    def __init__(self) -> None:
        self._requests: SimpleQueue[tuple[Callable[[], Any], int, SimpleQueue[Any]]] = SimpleQueue()
        self._use_lock = threading.Lock()  # Its user holds it, and so does the thread once it has exited.
        self._use_lock.acquire()
        _thread.start_new_thread(self._serve_requests, ())

    def call_function(self, function: Callable[..., T], *arguments: Any) -> T:
        """Call `function` on the thread, in the caller's tracing mode."""
        responses: SimpleQueue[tuple[T, BaseException | None]] = SimpleQueue()
        self._requests.put((functools.partial(function, *arguments), threading.get_native_id(), responses))
        result, error = responses.get()
        if error:
            try:
                raise error
            finally:
                del error  # The traceback refers to this frame.
        return result

    def acquire(self) -> bool:
        return self._use_lock.acquire(blocking=False)

    def close(self) -> None:
        self._use_lock.release()

    def _serve_requests(self) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, _ALL_SIGNALS)
        libc.prctl(_PR_SET_NAME, THREAD_NAME, 0, 0, 0)
        _guard.add_thread()
        while self._serve_request() or not self.acquire():
            pass
        _guard.remove_thread()

    def _serve_request(self) -> bool:
        """Return False if none arrived within IDLE_TIMEOUT."""
        try:
            function, caller_id, responses = self._requests.get(timeout=IDLE_TIMEOUT)
        except Empty:
            return False
        try:
            with untraced_files.inherit_tracing_mode(caller_id):
                result = function()
            responses.put((result, None))
        except BaseException as error:
            responses.put((None, error))
        return True


def acquire_isolated_thread() -> IsolatedThread | None:
    """Return None if the process has no other thread, or if the system refuses a thread or a table."""
    if (thread := getattr(_thread_data, "last_thread", None)) and thread.acquire():
        return cast(IsolatedThread, thread)
    if not HAS_SYSCALL_NUMBERS or is_isolated_thread() or not has_other_threads():
        return None
    with contextlib.ExitStack() as stack, contextlib.suppress(OSError, RuntimeError):
        stack.callback((new_thread := IsolatedThread()).close)
        try:
            new_thread.call_function(_unshare_descriptors)
        except OSError:  # A container refuses `unshare`, and its kernel may lack `close_range`.
            new_thread = new_thread.call_function(_start_thread_with_copied_table)
            stack.close()
            stack.callback(new_thread.close)
            new_thread.call_function(_close_copied_descriptors)
        stack.pop_all()
        _thread_data.last_thread = new_thread
        return new_thread
    return None


def call_isolated(function: Callable[..., T], *arguments: Any) -> T:
    """Call `function` on an isolated thread, or on this one if `acquire_isolated_thread` gives none."""
    if (thread := acquire_isolated_thread()) is None:
        return function(*arguments)
    with contextlib.closing(thread):
        return thread.call_function(function, *arguments)


def discard_idle_thread() -> None:
    """Call this when the calling thread gets a seccomp filter, which its earlier isolated thread lacks."""
    _thread_data.last_thread = None


os.register_at_fork(after_in_child=discard_idle_thread)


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
        _close_copied_descriptors()


def _close_copied_descriptors() -> None:
    os.closerange(_FIRST_DESCRIPTOR, max(map(int, os.listdir("/proc/thread-self/fd"))) + 1)


def _start_thread_with_copied_table() -> IsolatedThread:
    """A thread shares the table of its creator, so its creator is a short-lived clone that has a copy.

    As after `vfork`, the clone has this thread's thread-local storage while this thread is suspended. It runs
    on the unused half of this thread's stack, because Python 3.14 compares the stack pointer with its bounds.
    """
    threads: list[IsolatedThread] = []

    @ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)  # type: ignore[untyped-decorator]
    def start_thread(argument: object) -> int:
        with contextlib.suppress(RuntimeError):
            threads.append(IsolatedThread())
        return 0

    attributes = ctypes.create_string_buffer(_THREAD_ATTRIBUTES_SIZE)
    address, size = ctypes.c_size_t(), ctypes.c_size_t()
    if error_number := libc.pthread_getattr_np(ctypes.c_ulong(_thread.get_ident()), attributes):
        raise OSError(error_number, os.strerror(error_number))
    libc.pthread_attr_getstack(attributes, ctypes.byref(address), ctypes.byref(size))
    libc.pthread_attr_destroy(attributes)
    stack_pointer = ctypes.c_void_p((address.value + size.value // 2) & ~15)
    check_result(libc.clone(start_thread, stack_pointer, _CLONE_FLAGS, None))
    if not threads:
        raise RuntimeError("can't start new thread")
    return threads[0]
