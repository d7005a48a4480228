"""Captures what a task, its C libraries and its subprocesses print."""

import ctypes
import io
import os
import sys

MAX_OUTPUT_SIZE = 1024 * 1024

_flush_c_streams = ctypes.CDLL(None).fflush


def read_output(descriptor: int) -> str:
    """Return the text in a capture file, without its middle if it exceeds MAX_OUTPUT_SIZE bytes."""
    size = os.fstat(descriptor).st_size
    if size <= MAX_OUTPUT_SIZE:
        data = os.pread(descriptor, size, 0)
    else:
        half = MAX_OUTPUT_SIZE // 2
        marker = f"\n[{size - 2 * half} bytes of output omitted]\n".encode()
        data = os.pread(descriptor, half, 0) + marker + os.pread(descriptor, half, size - half)
    return data.decode(errors="replace")


class OutputCapture:
    """Redirects descriptors 1 and 2 to the given files for the life of the process."""

    def __init__(self, stdout: int, stderr: int) -> None:
        os.dup2(stdout, 1)
        os.dup2(stderr, 2)
        self._descriptors = (stdout, stderr)
        self._streams = (sys.stdout, sys.stderr)
        if isinstance(sys.stdout, io.TextIOWrapper):  # `recell logs` reads the files while a task runs.
            sys.stdout.reconfigure(line_buffering=True)

    def take_output(self) -> tuple[str, str, tuple[int, int]]:
        """Return and discard the standard output and standard error since the last call, and their sizes."""
        for stream in self._streams:
            if not stream.closed:
                stream.flush()
        _flush_c_streams(None)
        stdout, stderr = self._descriptors
        sizes = os.lseek(stdout, 0, io.SEEK_END), os.lseek(stderr, 0, io.SEEK_END)
        return _take_text(stdout) if sizes[0] else "", _take_text(stderr) if sizes[1] else "", sizes


def _take_text(descriptor: int) -> str:
    text = read_output(descriptor)
    os.ftruncate(descriptor, 0)
    os.lseek(descriptor, 0, io.SEEK_SET)
    return text
