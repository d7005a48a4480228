"""Giving a forked cell process what a child of the command would have inherited."""

import fcntl
import io
import logging
import os
import posix
import sys
import threading
import time
from typing import Any

from recell.formats.stopwatch import preparation_time
from recell.tracing.files.signatures import renew_process_token


def install_descriptors(received: list[int], targets: list[int]) -> list[int]:
    """Give the first of `received` the numbers `targets`. Return the new numbers of the others."""
    moved = [fcntl.fcntl(descriptor, fcntl.F_DUPFD_CLOEXEC, max(targets) + 1) for descriptor in received]
    for descriptor in received:
        os.close(descriptor)
    for descriptor, target in zip(moved, targets, strict=False):
        os.dup2(descriptor, target)
        os.close(descriptor)
    for descriptor, stream in enumerate((sys.__stdin__, sys.__stdout__, sys.__stderr__)):
        _reopen_stream(stream, descriptor)
    return moved[len(targets) :]


def replace_variables(variables: dict[bytes, bytes]) -> None:
    """Make `variables` the environment. The hooks of `os.environ` would attribute that to the notebook."""
    data = vars(os.environb)["_data"]
    for name in data.keys() - variables.keys():
        posix.unsetenv(name)
        del data[name]
    for name, value in variables.items() - data.items():
        posix.putenv(name, value)
        data[name] = value


def copy_variables() -> dict[bytes, bytes]:
    return dict(vars(os.environb)["_data"])


def reset_module_state() -> None:
    """Renew what modules derive from the process, entropy or the clock at import."""
    renew_process_token()
    preparation_time.open_statistics()
    vars(threading.main_thread())["_native_id"] = threading.get_native_id()
    module: Any = logging
    module._startTime = time.time_ns() if isinstance(module._startTime, int) else time.time()


def _reopen_stream(stream: Any, descriptor: int) -> None:
    """Each layer has cached facts about the previous file. Modules may refer to `stream` and its buffer."""
    buffer, file = stream.buffer, io.FileIO(descriptor, "w" if descriptor else "r", closefd=False)
    file.name = stream.name
    if isinstance(buffer, io.FileIO):  # Python is unbuffered.
        buffer = file
    else:
        type(buffer).__init__(buffer, file)
    is_line_buffered = not stream.write_through and (descriptor == 2 or file.isatty())
    options = (stream.encoding, stream.errors, "\n", is_line_buffered, stream.write_through)
    io.TextIOWrapper.__init__(stream, buffer, *options)
