"""Proving that many files are untouched, with one `stat` each (journal/edit-latency.md)."""

import contextlib
import os
import sys
import time
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from subprocess import DEVNULL, PIPE, Popen

from recell.formats.batches import split_by_length
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.file_digests import map_file_operation
from recell.tracing.file_states import get_signature
from recell.tracing.scope import state
from recell.tracing.unfiltered_thread import call_unfiltered

MIN_FILES_PER_PROCESS = 5000
MAX_PROCESS_COUNT = 8

_SAMPLE_SIZE = 256
_SLOW_STAT_SECONDS = 200e-6
_NO_SIGNATURE = bytes(32)
# `_read_signatures` as a program that imports nothing, so that it starts in a few milliseconds.
_STAT_PROGRAM = r"""
import _struct, posix, sys
pack, stat, signatures = _struct.Struct("<qqqQ").pack, posix.stat, bytearray()
for path in sys.stdin.buffer.read().split(b"\0"):
    try:
        status = stat(path)
        signatures += pack(status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_ino)
    except OSError:
        signatures += bytes(32)
sys.stdout.buffer.write(signatures)
"""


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
    is_small = len(paths) <= _SAMPLE_SIZE
    signatures = _read_signatures(paths) if is_small else call_unfiltered(_read_signatures_in_parallel, paths)
    if signatures == b"".join([item.signature for item in files]):
        return unproven
    return unproven + [
        item
        for item, present in zip(files, split_by_length(signatures, len(_NO_SIGNATURE)), strict=True)
        if item.signature != present
    ]


def _read_signatures_in_parallel(paths: list[str]) -> bytes:
    """A slow file system gets threads. A fast one is bound by the interpreter, and gets processes."""
    start_time = time.monotonic()
    signatures, remaining = _read_signatures(paths[:_SAMPLE_SIZE]), paths[_SAMPLE_SIZE:]
    process_count = min(len(paths) // MIN_FILES_PER_PROCESS, MAX_PROCESS_COUNT, os.cpu_count() or 1)
    if time.monotonic() - start_time > _SAMPLE_SIZE * _SLOW_STAT_SECONDS:
        parts = map_file_operation(_read_signatures, split_by_length(remaining, _SAMPLE_SIZE))
    elif process_count > 1 and state.view is None:  # An observation would record the programs.
        batches = split_by_length(remaining, len(remaining) // process_count + 1)
        with ThreadPoolExecutor(process_count) as pool:
            parts = list(pool.map(_read_signatures_in_subprocess, batches))
    else:
        parts = [_read_signatures(remaining)]
    return b"".join([signatures, *parts])


def _read_signatures_in_subprocess(paths: list[str]) -> bytes:
    command, signatures = [sys.executable, "-I", "-S", "-c", _STAT_PROGRAM], b""
    with contextlib.suppress(OSError), Popen(command, stdin=PIPE, stdout=PIPE, stderr=DEVNULL) as process:
        assert process.stdin and process.stdout
        with process.stdin:  # `communicate` writes only 4 KiB at a time.
            process.stdin.write(os.fsencode("\0".join(paths)))
        signatures = process.stdout.read()
    # The program may have failed to start, for example at the process limit.
    return signatures if len(signatures) == len(paths) * len(_NO_SIGNATURE) else _read_signatures(paths)


def _read_signatures(paths: list[str]) -> bytes:
    signatures = []
    for path in paths:
        try:
            signatures.append(get_signature(os.stat(path)))
        except OSError:
            signatures.append(_NO_SIGNATURE)
    return b"".join(signatures)
