"""The channel between a traced process and its supervisor: a stream socket and shared memory.

The traced process writes the number of the observation in progress to shared memory. The supervisor
sends TOUCHED when it first records something, and only then is there a log to collect.
"""

import contextlib
import mmap
import select
import socket

import msgspec

from recell.tracing.recording.access_log import Note
from recell.tracing.recording.policy import PathPolicy
from recell.tracing.seccomp.transport import TransportKind

# A probe of this prefix, followed by a hex-encoded Note, delivers the note in order with the other
# system calls, from forked children too.
NOTE_PREFIX = "/proc/recell-note/"
TOUCHED = b"touched"
SUCCESS = b"success"

_MAX_THREAD_ID = 1 << 22
SHARED_MEMORY_SIZE = 9 * _MAX_THREAD_ID + 16
_HEADER_SIZE = 8
_RECEIVE_SIZE = 1 << 14
_DESCRIPTOR_CONTROL_SIZE = socket.CMSG_LEN(4)


def encode_note_path(note: Note) -> str:
    return NOTE_PREFIX + msgspec.msgpack.encode(note).hex()


class Attach(msgspec.Struct, tag=True):
    """Asks whether `kind` can serve a thread. The reply is SUCCESS or the reason why it cannot.

    The supervisor proves that it can read `address` before a filter depends on that.
    """

    kind: TransportKind
    process_id: int
    thread_id: int
    address: int


class Configure(msgspec.Struct, tag=True):
    policy: PathPolicy
    staging_prefix: str


class Collect(msgspec.Struct, tag=True):
    """Requests the log of an observation, with the `notes` of unfiltered threads added."""

    observation_number: int
    notes: list[Note]


class Pause(msgspec.Struct, tag=True):
    """Sets the observation in progress and its configuration aside. The reply is a PausedWork."""


class Resume(msgspec.Struct, tag=True):
    """Undoes the last Pause."""


Request = Attach | Configure | Collect | Pause | Resume


class _Endpoint:
    """`thread_modes` and `fork_modes` are sparse tables by thread id.

    `observation_number[0]` is 0 between observations. The supervisor sets `has_intercepted[0]` when it
    receives a call then.
    """

    def __init__(self, connection: socket.socket, memory_descriptor: int) -> None:
        connection.setblocking(True)
        self.connection = connection
        memory = memoryview(mmap.mmap(memory_descriptor, SHARED_MEMORY_SIZE))
        self.thread_modes = memory[:_MAX_THREAD_ID]
        self.fork_modes = memory[_MAX_THREAD_ID:-16].cast("Q")
        self.observation_number = memory[-16:-8].cast("Q")
        self.has_intercepted = memory[-8:]


class SupervisorChannel(_Endpoint):
    """Never blocks: the peer may be paused, or stopped by a signal until the supervisor passes it on."""

    def __init__(self, connection: socket.socket, memory_descriptor: int, poller: "select.poll") -> None:
        super().__init__(connection, memory_descriptor)
        connection.setblocking(False)
        self._poller = poller
        self._input = bytearray()
        self._output = bytearray()
        self._events = select.POLLIN
        poller.register(connection, self._events)

    def send_message(self, message: bytes) -> None:
        self._output += _frame_message(message)
        self.flush_output()

    def flush_output(self) -> None:
        """Send what fits, and poll for POLLOUT while more remains."""
        with contextlib.suppress(BlockingIOError):
            del self._output[: self.connection.send(self._output)]
        if (events := select.POLLIN | select.POLLOUT if self._output else select.POLLIN) != self._events:
            self._events = events
            self._poller.modify(self.connection, events)

    def receive_message(self) -> tuple[bytes, list[int]]:
        """Return the pending request, or b"" if it is incomplete, and the descriptors that arrived."""
        data, controls, _, _ = self.connection.recvmsg(_RECEIVE_SIZE, _DESCRIPTOR_CONTROL_SIZE)
        descriptors = [int.from_bytes(control[2], "little") for control in controls]
        if not data:
            raise ConnectionResetError("the traced process closed the tracing channel")
        if not descriptors:  # Their one byte is no part of a message.
            self._input += data
        if len(self._input) < _HEADER_SIZE + int.from_bytes(self._input[:_HEADER_SIZE], "little"):
            return b"", descriptors
        message = bytes(self._input[_HEADER_SIZE:])
        self._input.clear()
        return message, descriptors


class Channel(_Endpoint):
    """The traced process's end. It sends a request only after the reply to the previous one."""

    def send_message(self, message: bytes) -> None:
        self.connection.sendall(_frame_message(message))

    def receive_message(self) -> bytes:
        """Return the next message. Raises ConnectionError if the peer has exited."""
        return self._receive_bytes(int.from_bytes(self._receive_bytes(_HEADER_SIZE), "little"))

    def _receive_bytes(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            part = self.connection.recv(size - len(data), socket.MSG_WAITALL)
            if not part:
                raise ConnectionResetError("the peer closed the tracing channel")
            data += part
        return data


def _frame_message(message: bytes) -> bytes:
    return len(message).to_bytes(_HEADER_SIZE, "little") + message
