"""Proving on several cores that many local files are untouched (journal/edit-latency.md)."""

import os
import sys
import tempfile
from collections.abc import Callable, Mapping
from subprocess import DEVNULL, PIPE, Popen

import msgspec

from recell.formats.digest import Buffer
from recell.formats.records import decode_record
from recell.formats.trace import Observation
from recell.tracing.files.mounts import get_mount_table
from recell.tracing.scope import state
from recell.tracing.unfiltered_thread import call_unfiltered

# The size of a record of about 10,000 files. Fewer are checked before a subprocess would have started.
MIN_PARALLEL_RECORD_SIZE = 2**20
PROCESS_COUNT = 8

_PROGRAM_PATH = os.path.join(os.path.dirname(__file__), "local_record_process.py")


def decode_unproven_observations(
    frames: list[Buffer], root_directories: Mapping[str, str], on_wait: Callable[[], object]
) -> list[Observation]:
    """Decode a large record of observations, without the local files that have their recorded signatures.

    Subprocesses decode and check the record while this thread calls `on_wait`.
    """
    if state.view is None:  # An observation would record the program.
        version, observations = bytes(frames[0][:1]), msgspec.Raw(memoryview(frames[0])[1:])
        request = (root_directories, get_mount_table().disk_devices, observations)
        if output := _run_program(msgspec.msgpack.encode(request), on_wait):
            frames = [version + output]
    return decode_record(frames, list[Observation])


def _run_program(request: bytes, on_wait: Callable[[], object]) -> bytes:
    """Return the output of local_record_process.py, or b"" if it fails, for example at the process limit."""
    try:
        process = call_unfiltered(_start_program, request)
    except OSError:
        return b""
    with process:
        on_wait()
        output, _ = process.communicate()
    return b"" if process.returncode else output


def _start_program(request: bytes) -> "Popen[bytes]":
    arguments = (os.path.dirname(msgspec.__path__[0]), str(PROCESS_COUNT))
    command = [sys.executable, "-I", "-S", f"-Xutf8={sys.flags.utf8_mode}", _PROGRAM_PATH, *arguments]
    with tempfile.TemporaryFile() as file:  # Writing to a pipe would wait for the program to start.
        file.write(request)
        file.seek(0)
        return Popen(command, stdin=file, stdout=PIPE, stderr=DEVNULL)
