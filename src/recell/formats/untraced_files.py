"""Access to the installation's own files, which are never inputs, without waiting for the supervisor."""

import os
import posix

# The filter passes a call with this directory descriptor. No process can have it, so the path is absolute.
UNTRACED_DESCRIPTOR = 0x7FFFFFF1


def stat_untraced(absolute_path: str) -> os.stat_result:
    return posix.stat(absolute_path, dir_fd=UNTRACED_DESCRIPTOR)


def read_untraced(absolute_path: str) -> bytes:
    descriptor = posix.open(absolute_path, os.O_RDONLY, dir_fd=UNTRACED_DESCRIPTOR)
    try:
        return open(descriptor, "rb", buffering=0, closefd=False).readall()
    finally:
        posix.close(descriptor)
