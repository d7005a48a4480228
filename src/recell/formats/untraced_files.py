"""Access to the installation's own files, which are never inputs, without waiting for the supervisor."""

import contextlib
import errno
import os
import posix
from collections.abc import Callable

# The filter passes a call with this directory descriptor. No process can have it, so the path is absolute.
UNTRACED_DESCRIPTOR = 0x7FFFFFF1
# Returns a context that gives the calling thread the mode of a native thread id. tracing/scope.py sets it.
inherit_tracing_mode: Callable[[int], contextlib.AbstractContextManager[object]] = contextlib.nullcontext


# A path, and whether it is read instead of examined.
Request = tuple[str, bool]


class Prefetch:
    """The `requests` so far, in order, and the `results` that client/import_prefetch.py has ready.

    The result for an absent file is None.
    """

    def __init__(self) -> None:
        self.requests: dict[Request, None] = {}
        self.results: dict[Request, os.stat_result | bytes | None] = {}

    def find_result(self, request: Request) -> os.stat_result | bytes | None:
        self.requests[request] = None
        results = self.results
        if request in results and results[request] is None:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), request[0])
        return results.get(request)


prefetch: Prefetch | None = None


def stat_untraced(absolute_path: str) -> os.stat_result:
    if prefetch and isinstance(status := prefetch.find_result((absolute_path, False)), os.stat_result):
        return status
    return posix.stat(absolute_path, dir_fd=UNTRACED_DESCRIPTOR)


def read_untraced(absolute_path: str) -> bytes:
    if prefetch and isinstance(data := prefetch.find_result((absolute_path, True)), bytes):
        return data
    return read_directly(absolute_path)


def read_directly(absolute_path: str, max_size: int = -1) -> bytes:
    descriptor = posix.open(absolute_path, os.O_RDONLY, dir_fd=UNTRACED_DESCRIPTOR)
    try:
        return open(descriptor, "rb", buffering=0, closefd=False).read(max_size)
    finally:
        posix.close(descriptor)
