"""Reading the LMDB index of releases up to 0.3.0, for its migration.

A damaged page can crash LMDB, so a child process reads the file. It writes only to a pipe, and therefore
changes nothing if it outlives the node.
"""

import contextlib
import itertools
import operator
import os
import resource
import signal
import struct
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any
from zlib import crc32

import msgspec

from recell.formats.errors import CorruptDataError
from recell.storage.index import SortedRows

ROWS_PER_BATCH = 4096

# Each value ends with the CRC-32 of its key and itself, which gives the whole row this CRC.
_CRC_RESIDUE = 0x2144DF1C
_CRC_SIZE = 4
# Its value is an LMDB transaction id, and the sum of the other rows' CRCs after that transaction.
_CHECKSUM_KEY = b"s/row-checksum"
_CHECKSUM = struct.Struct("<Qq")
_CORRUPT_EXIT_CODE = 3
_CRASH_SIGNALS = (signal.SIGBUS, signal.SIGSEGV, signal.SIGABRT, signal.SIGFPE)
_FRAME_HEADER = struct.Struct("<Q")
_READ_SIZE = 1 << 20


@contextlib.contextmanager
def read_lmdb_index(directory: Path) -> Iterator[tuple[Iterator[SortedRows], int]]:
    """Yield the rows in batches, and their number. On damage, the batches end with CorruptDataError."""
    command = [sys.executable, "-P", "-m", __name__, str(directory)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            frames = _read_frames(process, directory)
            row_count = next(frames)
            yield frames, row_count
        finally:
            process.kill()


def check_file_readable(path: Path) -> None:
    """Raise OSError unless the disk returns every byte of `path`."""
    with open(path, "rb", buffering=0) as file:
        try:
            while os.read(file.fileno(), _READ_SIZE):
                pass
        except OSError as error:
            message = (
                f"The disk fails to read {path}: {error.strerror}; if that persists, see docs/storage.md"
            )
            raise OSError(error.errno, message) from error


def _read_frames(process: "subprocess.Popen[bytes]", directory: Path) -> Iterator[Any]:
    assert process.stdout is not None and process.stderr is not None
    while len(header := process.stdout.read(_FRAME_HEADER.size)) == _FRAME_HEADER.size:
        (size,) = _FRAME_HEADER.unpack(header)
        if len(data := process.stdout.read(size)) == size:
            yield msgspec.msgpack.decode(data)
    message = process.stderr.read().decode(errors="replace").strip()
    if (exit_code := process.wait()) == _CORRUPT_EXIT_CODE or -exit_code in _CRASH_SIGNALS:
        raise CorruptDataError(f"Index {directory} is corrupt: {message or 'it crashes its reader'}")
    if exit_code:
        raise OSError(f"The reader of index {directory} exited with status {exit_code}: {message}")


def _write_frame(output: IO[bytes], content: object) -> None:
    data = msgspec.msgpack.encode(content)
    output.writelines([_FRAME_HEADER.pack(len(data)), data])


def _write_rows(environment: Any, output: IO[bytes]) -> None:
    """Check what 0.3.0 checked at each start: the order, number and CRCs of the rows, and their sum."""
    expected_count, expected_checksum = environment.stat()["entries"], None
    # A damaged count must not size the Bloom filter. A row takes over 8 bytes.
    _write_frame(output, min(expected_count, os.path.getsize(Path(environment.path(), "data.mdb")) // 8))
    last_key, row_count, checksum = b"", 0, 0
    with environment.begin() as transaction:
        cursor = iter(transaction.cursor())
        while rows := list(itertools.islice(cursor, ROWS_PER_BATCH)):
            keys = [key for key, _ in rows]
            if not all(map(operator.lt, [last_key, *keys], keys)):
                raise CorruptDataError("the keys are out of order")
            if any(crc32(value, crc32(key)) != _CRC_RESIDUE for key, value in rows):
                raise CorruptDataError("a row does not match its CRC")
            last_key, row_count, values = keys[-1], row_count + len(rows), dict(rows)
            if value := values.pop(_CHECKSUM_KEY, None):
                writer_id, stored_checksum = _CHECKSUM.unpack(value[:-_CRC_SIZE])
                expected_checksum = stored_checksum if writer_id == transaction.id() else None
            checksum += sum([int.from_bytes(value[-_CRC_SIZE:], "little") for value in values.values()])
            _write_frame(output, (list(values), [value[:-_CRC_SIZE] for value in values.values()]))
    if row_count != expected_count:
        raise CorruptDataError(f"it has {row_count} rows; expected {expected_count}")
    if expected_checksum not in (None, checksum):
        raise CorruptDataError("the rows do not match their checksum")


def _run_reader(directory: str) -> None:
    import lmdb

    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    try:
        if not os.path.getsize(Path(directory, "data.mdb")):
            raise CorruptDataError("the file is empty")
        with lmdb.open(directory, readonly=True, lock=False) as environment:
            _write_rows(environment, sys.stdout.buffer)
    except (CorruptDataError, lmdb.CorruptedError, lmdb.InvalidError, lmdb.PageNotFoundError) as error:
        print(error, file=sys.stderr)
        sys.exit(_CORRUPT_EXIT_CODE)


if __name__ == "__main__":
    _run_reader(sys.argv[1])
