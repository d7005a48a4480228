"""Proving that many files are untouched, with one `stat` each (journal/edit-latency.md)."""

import os
import sys
import tempfile
from collections.abc import Callable, Iterable, Mapping
from subprocess import DEVNULL, PIPE, Popen

import msgspec

from recell.formats.digest import Buffer
from recell.formats.records import decode_record
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.file_digests import map_file_operation
from recell.tracing.file_states import get_signature
from recell.tracing.scope import state
from recell.tracing.unfiltered_thread import call_unfiltered

# The size of a record of about 10,000 files. Fewer are checked before a subprocess would have started.
MIN_PARALLEL_RECORD_SIZE = 2**20
PROCESS_COUNT = 8

_PROGRAM_PATH = os.path.join(os.path.dirname(__file__), "signature_process.py")


def skip_untouched_files(
    observations: Iterable[Observation], root_directories: Mapping[str, str]
) -> list[Observation]:
    """Return the `observations` that are not proven by a file's unchanged signature."""
    unproven, files, paths, file_kind = [], [], [], ObservationKind.FILE
    for item in observations:
        # PathMapper.to_path is inlined: this loop runs once per input file.
        root, _, relative_path = item.subject.partition("/")
        if item.signature and item.kind is file_kind and root in root_directories:
            files.append(item)
            paths.append(f"{root_directories[root]}/{relative_path}")
        else:
            unproven.append(item)
    signatures = call_unfiltered(map_file_operation, _read_signature, paths) if paths else []
    return unproven + [
        item for item, present in zip(files, signatures, strict=True) if item.signature != present
    ]


def decode_unproven_observations(
    frames: list[Buffer], root_directories: Mapping[str, str], on_wait: Callable[[], object]
) -> list[Observation]:
    """Decode a record of observations. If it is large, omit those that `skip_untouched_files` would.

    Subprocesses decode and check a large record while this thread calls `on_wait`.
    """
    if (
        len(frames[0]) >= MIN_PARALLEL_RECORD_SIZE and state.view is None
    ):  # An observation would record the program.
        version, observations = bytes(frames[0][:1]), msgspec.Raw(memoryview(frames[0])[1:])
        if output := _run_program(msgspec.msgpack.encode((root_directories, observations)), on_wait):
            frames = [version + output]
    return decode_record(frames, list[Observation])


def _run_program(request: bytes, on_wait: Callable[[], object]) -> bytes:
    """Return the output of signature_process.py, or b"" if it fails, for example at the process limit."""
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


def _read_signature(path: str) -> bytes:
    try:
        return get_signature(os.stat(path))
    except OSError:
        return b""
