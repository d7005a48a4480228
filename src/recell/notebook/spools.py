"""The files that receive what native code and subprocesses write to the standard streams during a cell.

The controller opens them too, because the last lines before a crash usually explain it.
"""

import os
import tempfile
from collections.abc import Callable, Iterator
from typing import IO

STREAM_NAMES = ("stdout", "stderr")

_READ_SIZE = 2**16


class Spool:
    """`file` is open for appending, and has been read up to `offset`. `on_read` receives each new offset."""

    def __init__(self, file: IO[bytes], on_read: Callable[[int], None] = lambda offset: None) -> None:
        self.file, self.offset, self._on_read = file, 0, on_read

    @classmethod
    def create(cls) -> "Spool":
        return cls(tempfile.TemporaryFile("a+b", buffering=0))

    def read_new_data(self) -> Iterator[bytes]:
        while data := os.pread(self.file.fileno(), _READ_SIZE, self.offset):
            self.offset += len(data)
            yield data
            self._on_read(self.offset)
