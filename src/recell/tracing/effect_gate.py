"""Keeping speculative work from having an effect outside its process (notebook/speculation.py).

While the gate is closed, the supervisor lets a process read, and holds every other intercepted system call:
opening a file for writing, changing a directory, starting a program, connecting. Ignored paths and suspended
threads are no exception. The call proceeds when the gate opens.

The thread that opens the gate needs the GIL, which a C library may keep during the call. That thread
therefore sends heartbeats. If they stop, the supervisor fails the call and all later ones, and the work has
to be repeated in another process. Nobody can open the gate of a task, so its calls fail at once.
"""

import enum
import errno
import os
import posix
import re
import stat
import sys
import time
from typing import TYPE_CHECKING

from recell.formats.untraced_files import UNTRACED_DESCRIPTOR

if TYPE_CHECKING:
    from recell.tracing.seccomp.call import Call

GATE_SIZE = 3
HEARTBEAT_INTERVAL = 0.02
HEARTBEAT_TIMEOUT = 0.5
# The held thread may own a lock that the check of the inputs needs.
MAX_HOLD_DURATION = 120.0

_POLL_INTERVAL = 0.002
# The process writes the first two bytes of the shared memory, and the supervisor the third.
_CLOSED_INDEX, _HEARTBEAT_INDEX, _STATUS_INDEX = range(GATE_SIZE)
_READ_OPERATIONS = frozenset({"chdir", "getcwd", "list", "probe", "readlink"})
_WRITE_FLAGS = os.O_ACCMODE | os.O_CREAT | os.O_TRUNC
_OWN_DESCRIPTORS = re.compile("^/(dev|proc/self)/fd/")


class GateStatus(enum.IntEnum):
    IDLE = 0
    HOLDING = 1
    DENIED = 2


class EffectGate:
    """One end of the gate, whose state is the GATE_SIZE bytes of the shared `memory`. It starts open."""

    def __init__(self, memory: memoryview) -> None:
        self._memory = memory

    def get_status(self) -> GateStatus:
        return GateStatus(self._memory[_STATUS_INDEX])

    def close(self) -> None:
        self._memory[_CLOSED_INDEX] = True

    def open(self) -> bool:
        """Let calls proceed. Return False if one was denied, in which case all later ones are too."""
        self._memory[_CLOSED_INDEX] = False
        while self.get_status() is GateStatus.HOLDING:
            time.sleep(_POLL_INTERVAL)
        return self.get_status() is GateStatus.IDLE

    def send_heartbeat(self) -> None:
        self._memory[_HEARTBEAT_INDEX] = (self._memory[_HEARTBEAT_INDEX] + 1) % 256

    def is_active(self) -> bool:
        """Return whether the supervisor has to pass each call with an effect to `hold_call`."""
        return bool(self._memory[_CLOSED_INDEX] or self._memory[_STATUS_INDEX])

    def hold_call(self) -> bool:
        """Block the supervisor while the gate is closed. Return whether the call may proceed."""
        memory = self._memory
        if self.get_status() is GateStatus.DENIED:
            return False
        memory[_STATUS_INDEX] = GateStatus.HOLDING
        start_time = heartbeat_time = time.monotonic()
        heartbeat = memory[_HEARTBEAT_INDEX]
        while memory[_CLOSED_INDEX]:
            now = time.monotonic()
            if heartbeat != memory[_HEARTBEAT_INDEX]:
                heartbeat, heartbeat_time = memory[_HEARTBEAT_INDEX], now
            if now - heartbeat_time > HEARTBEAT_TIMEOUT or now - start_time > MAX_HOLD_DURATION:
                memory[_STATUS_INDEX] = GateStatus.DENIED
                return False
            time.sleep(_POLL_INTERVAL)
        memory[_STATUS_INDEX] = GateStatus.IDLE
        return True


def has_effect(call: "Call") -> bool:
    """Return whether `call` may change anything outside its process, except Python's bytecode cache."""
    operation = call.syscall.operation
    if operation in _READ_OPERATIONS:
        return False
    if operation == "open" and not call.options[0] & _WRITE_FLAGS:
        return _opens_pipe(call)
    if operation == "link":  # files/status.py refreshes a name with a link that cannot succeed.
        return not (call.syscall.is_at and (call.arguments[0] - UNTRACED_DESCRIPTOR) % 2**32 == 0)
    if operation not in ("mkdir", "open", "rename"):
        return True
    indexes = (0, 1 + call.syscall.is_at) if operation == "rename" else (0,)
    try:
        paths = [os.path.join(*call.read_path(index)[::-1]) for index in indexes]
    except OSError:
        return True
    if os.path.isdir(paths[0]) if operation == "mkdir" else paths == [os.devnull]:
        return False
    return not all("/__pycache__/" in f"{os.path.normpath(path)}/" for path in paths)


def _opens_pipe(call: "Call") -> bool:
    """Reading consumes the data of a pipe, which a repetition of the work would then lack."""
    try:
        path = os.path.join(*call.read_path(0)[::-1])
        return stat.S_ISFIFO(os.stat(_OWN_DESCRIPTORS.sub(f"/proc/{call.thread_id}/fd/", path)).st_mode)
    except OSError:
        return False


def pass_effect_gate() -> None:
    """Call this before an effect that needs no intercepted call. Raises PermissionError if it is denied."""
    while sys.platform == "linux":
        try:
            posix.listxattr("")  # `has_effect` accepts no call on extended attributes.
        except InterruptedError:
            continue
        except OSError as error:
            if error.errno == errno.EACCES:
                raise
        return
