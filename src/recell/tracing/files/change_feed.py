"""Tells a kernel, while a cell is still running, which files the cell has changed or read.

The access log reaches the kernel only when the cell ends, but a cell may write a file and submit a task that
reads it. The recorder therefore appends each event to a file in memory before the system call proceeds, and
the kernel reads the new events before it uses what it remembers of a file.
"""

import os
import struct

import msgspec

from recell.formats.system_calls import create_anonymous_file
from recell.formats.untraced_files import UNTRACED_DESCRIPTOR

_LENGTH = struct.Struct("<I")


class PathChanging(msgspec.Struct, array_like=True, tag=0):
    """The work is about to write, create, remove or rename `path`, and may write to it until it ends."""

    path: str


class FileOpened(msgspec.Struct, array_like=True, tag=1):
    path: str
    signature: bytes


class PeerContacted(msgspec.Struct, array_like=True, tag=2):
    """The work has connected to a server, which may change any file."""


class WorkEnded(msgspec.Struct, array_like=True, tag=3):
    is_volatile: bool


Event = PathChanging | FileOpened | PeerContacted | WorkEnded


def append_event(feed_path: str, event: Event) -> None:
    """Raises OSError."""
    data = msgspec.msgpack.encode(event)
    descriptor = os.open(feed_path, os.O_WRONLY | os.O_APPEND, dir_fd=UNTRACED_DESCRIPTOR)
    try:
        os.write(descriptor, _LENGTH.pack(len(data)) + data)
    finally:
        os.close(descriptor)


class ChangeFeed:
    """The reading end. Other processes append to `path`."""

    def __init__(self) -> None:
        self._descriptor = create_anonymous_file("recell-changes")
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"
        self._offset = 0

    def take_events(self) -> list[Event]:
        size = os.lseek(self._descriptor, 0, os.SEEK_END) - self._offset
        data = memoryview(os.pread(self._descriptor, size, self._offset) if size > 0 else b"")
        events = []
        while len(data) >= _LENGTH.size and (end := _LENGTH.size + _LENGTH.unpack_from(data)[0]) <= len(data):
            events.append(msgspec.msgpack.decode(data[_LENGTH.size : end], type=Event))
            data, self._offset = data[end:], self._offset + end
        return events

    def truncate(self) -> None:
        """Free the memory of the events. No work may be running."""
        os.ftruncate(self._descriptor, 0)
        self._offset = 0
