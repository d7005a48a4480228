"""The channel between a traced process and its supervisor: a stream socket and shared memory.

The traced process writes the number of the observation in progress to shared memory. The supervisor
sends TOUCHED when it first records something, and only then is there a log to collect.
"""

import mmap
import socket

import msgspec

from recell.tracing.access_log import Note
from recell.tracing.policy import PathPolicy

# A probe of this prefix, followed by a hex-encoded Note, delivers the note in order with the other
# system calls, from forked children too.
NOTE_PREFIX = "/proc/recell-note/"
TOUCHED = b"touched"
SUCCESS = b"success"

_MAX_THREAD_ID = 1 << 22
SHARED_MEMORY_SIZE = _MAX_THREAD_ID + 8


class Configure(msgspec.Struct, tag=True):
    policy: PathPolicy
    staging_prefix: str


class Collect(msgspec.Struct, tag=True):
    """Requests the log of an observation, with the `notes` of unfiltered threads added."""

    observation_number: int
    notes: list[Note]


class Channel:
    """`thread_modes` is a sparse table by thread id. `observation_number[0]` is 0 between observations."""

    def __init__(self, connection: socket.socket, memory_descriptor: int) -> None:
        connection.setblocking(True)
        self.connection = connection
        memory = memoryview(mmap.mmap(memory_descriptor, SHARED_MEMORY_SIZE))
        self.thread_modes = memory[:_MAX_THREAD_ID]
        self.observation_number = memory[_MAX_THREAD_ID:].cast("Q")

    def send_message(self, message: bytes) -> None:
        self.connection.sendall(len(message).to_bytes(8, "little") + message)

    def receive_message(self) -> bytes:
        """Return the next message. Raises ConnectionError if the peer has exited."""
        return self._receive_bytes(int.from_bytes(self._receive_bytes(8), "little"))

    def _receive_bytes(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            part = self.connection.recv(size - len(data), socket.MSG_WAITALL)
            if not part:
                raise ConnectionResetError("the peer closed the tracing channel")
            data += part
        return data
