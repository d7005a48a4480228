"""A worker's resident process that checks shards of local files, which one thread's `stat` calls would limit.

It reads pairs of messages from standard input: a ShardRequest, and the bytes of its shard or b"". It writes
a ShardResponse for each, or b"" if it needs those bytes.
"""

import contextlib
import gc
import itertools
import struct
import sys
from typing import IO

import msgspec

from recell.formats.digest import Buffer
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.files.checks import UNAVAILABLE, check_paths
from recell.tracing.files.mounts import get_mount_table
from recell.tracing.files.record_shards import (
    Group,
    ShardCache,
    ShardRequest,
    ShardResponse,
    select_unproven,
)
from recell.tracing.files.states import get_directory_signature
from recell.tracing.files.status import StatusReader

_LENGTH = struct.Struct("<Q")


def write_messages(file: IO[bytes], *messages: Buffer) -> None:
    for message in messages:
        file.write(_LENGTH.pack(len(message)))
        file.write(message)
    file.flush()


def read_message(file: IO[bytes]) -> bytes:
    """Raises EOFError if the other process has exited."""
    header = file.read(_LENGTH.size)
    if len(header) == _LENGTH.size and len(data := file.read(size := _LENGTH.unpack(header)[0])) == size:
        return data
    raise EOFError("The other end of a record process's pipe is closed")


def _check_shard(request: ShardRequest, shard: list[Group]) -> ShardResponse:
    """A directory that leads to a shared mount needs the rules of that mount, so it stays unproven."""
    has_shared_mounts, locator = get_mount_table(0).has_shared_mounts, StatusReader()
    reader = StatusReader(refreshes_fuse_names=has_shared_mounts)
    observations, paths, skipped = [], list[str](), []
    for anchor, suffix, names, items in shard:
        directory = request.locations.get(anchor, "") + suffix
        if anchor not in request.locations or (has_shared_mounts and locator.locate_directory(directory)[1]):
            skipped += [(item, UNAVAILABLE) for item in items]
        else:
            if request.shard.layout.has_listings:
                names, items = _omit_unchanged_listings(directory, names, items, reader)
            observations += items
            paths += map(f"{directory}/".__add__, names)
    stamps = check_paths(paths, reader)
    return ShardResponse(select_unproven(observations, stamps) + skipped)


def _omit_unchanged_listings(
    directory: str, names: list[str], items: list[Observation], reader: StatusReader
) -> tuple[list[str], list[Observation]]:
    """A directory that has its recorded signature need not be listed."""
    if any(item.kind is ObservationKind.LISTING and item.signature for item in items):
        with contextlib.suppress(OSError):
            if signature := get_directory_signature(directory or "/", reader):
                are_kept = [
                    item.kind is not ObservationKind.LISTING or item.signature != signature for item in items
                ]
                return list(itertools.compress(names, are_kept)), list(itertools.compress(items, are_kept))
    return names, items


def _serve_request(shards: ShardCache, request: ShardRequest, data: bytes) -> bytes:
    def load_data() -> bytes:
        if not data:
            raise KeyError(request.shard)
        return data

    try:
        groups = shards.get_groups(request.shard, load_data)
    except KeyError:
        return b""
    return msgspec.msgpack.encode(_check_shard(request, groups))


def main() -> None:
    gc.set_threshold(100_000)
    shards = ShardCache()
    with contextlib.suppress(EOFError):
        while True:
            request = msgspec.msgpack.decode(read_message(sys.stdin.buffer), type=ShardRequest)
            write_messages(sys.stdout.buffer, _serve_request(shards, request, read_message(sys.stdin.buffer)))


if __name__ == "__main__":
    main()
