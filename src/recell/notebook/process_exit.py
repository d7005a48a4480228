"""The exit of a cell process."""

import atexit
import contextlib
import ctypes
import fcntl
import gc
import io
import os
import stat
import sys
import threading


def exit_without_finalizing() -> None:
    """Join the threads, run the exit handlers and exit with status 0, without destroying the modules.

    Returns instead if a file is open for writing, because a C library may flush it in its own exit handler.
    journal/edit-latency.md has the gain.
    """
    if _list_writable_descriptors():
        return
    threading._shutdown()  # type: ignore[attr-defined]
    gc.freeze()  # The exit handler of IPython would scan the objects of every library.
    atexit._run_exitfuncs()
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(OSError, ValueError):
            stream.flush()
    ctypes.CDLL(None).fflush(None)
    os._exit(0)


def close_writable_files() -> None:
    """Close the file objects that are open for writing, wrappers first.

    Python would not finalize those of modules, because the engine's audit hooks keep them alive.
    """
    descriptors, files = _list_writable_descriptors(), []
    if not descriptors:
        return
    gc.unfreeze()  # `get_objects` omits frozen objects.
    for item in gc.get_objects():
        with contextlib.suppress(Exception):  # `fileno` runs the code of arbitrary types.
            if issubclass(type(item), io.IOBase) and item.fileno() in descriptors:
                files.append(item)
    for file in sorted(files, key=_get_nesting_depth):
        with contextlib.suppress(OSError, ValueError):
            file.close()


def _get_nesting_depth(file: io.IOBase) -> int:
    """A compressor such as GzipFile lies between the text layer and the buffer."""
    depths: dict[type, int] = {io.TextIOWrapper: 0, io.BufferedWriter: 2, io.BufferedRandom: 2, io.FileIO: 3}
    return depths.get(type(file), 1)


def _list_writable_descriptors() -> set[int]:
    """Return the descriptors that write to a named regular file other than a standard stream."""
    descriptors = set()
    for descriptor in map(int, os.listdir("/proc/self/fd" if sys.platform == "linux" else "/dev/fd")):
        with contextlib.suppress(OSError):
            status = os.fstat(descriptor)
            if (
                stat.S_ISREG(status.st_mode)
                and status.st_nlink > 0
                and fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY
                and not any(os.path.sameopenfile(descriptor, standard) for standard in (1, 2))
            ):
                descriptors.add(descriptor)
    return descriptors
