"""Having workers check and hash files: the requests, and how the one who asks uses the responses.

One machine gets a few thousand `stat` calls a second from a shared file system, and many machines together
get far more. But a worker's answer is about what *it* sees, under *its* account. A check is therefore
accepted only if the worker has the same mount as the client, and the client has itself checked one path of
each *access class*: the paths that have the same owner, group, mode and access control list, below
directories that do too. Whatever a worker does not answer, the caller does itself.
"""

import itertools
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Protocol

import msgspec

from recell.formats.batches import split_by_length, split_by_size
from recell.tracing.files.checks import MAX_LISTINGS_PER_DIRECTORY, NAMES_PER_LISTING, UNAVAILABLE
from recell.tracing.files.hashing import OPEN_COST, RANGE_SIZE, FileRange, FileVersion, estimate_cost
from recell.tracing.files.mounts import Mount, get_mount_table
from recell.tracing.files.signatures import get_file_size, is_verifiable
from recell.tracing.files.threads import map_on_threads

# The client checks fewer paths than this in less time than it takes to ask.
MIN_SHARD_LENGTH = 200
MAX_SHARD_LENGTH = 10_000
SHARD_COUNT = 64
MAX_RECORD_SHARD_COUNT = 256
# Each shard of a MooseFS directory fetches the whole listing from the one metadata server.
MOOSEFS_SHARD_COUNT = 32
# Sending more listings of a directory of any size takes longer than their shards save
# (journal/file-system-requests.md).
MAX_LISTINGS_PER_CHECK = 64
MIN_LARGE_FILE_SIZE = 16 * 2**20
MIN_LOCAL_BATCH_SIZE = 2**30


class CheckRequest(msgspec.Struct, array_like=True, tag=0):
    """`nested_paths` are the mount points that hide a part of `mount` on the client."""

    mount: Mount
    nested_paths: list[str]
    names_by_directory: dict[str, list[str]]


class CheckResponse(msgspec.Struct, array_like=True):
    """`stamps` follow the order of the request. `examples` has a path of each access class, and its stamp."""

    stamps: list[bytes]
    examples: dict[bytes, tuple[str, bytes]]
    link_components: set[str]


class HashRequest(msgspec.Struct, array_like=True, tag=1):
    """The response is a list with the digests of each range, or b"" where the worker sees another file."""

    ranges: list[FileRange]


class FileWorkers(Protocol):
    """Sends encoded requests to workers, and returns each response, or None if no worker gave one."""

    is_worker: bool

    def send_checks(
        self, requests: list[bytes], start_time: float, host: str = "", path_count: int = 0
    ) -> list[bytes | None]:
        """Each check begins after `start_time` on this process's monotonic clock, on `host` if set.

        The timeout grows with the number of `requests`, and with the `path_count` of all of them.
        """

    def send_hashes(self, requests: list[bytes]) -> list[bytes | None]:
        """Equal requests from the whole cluster are computed once."""


def check_on_workers(
    workers: FileWorkers,
    mount: Mount,
    names_by_directory: Mapping[str, Sequence[str]],
    start_time: float,
    check_here: Callable[[str], bytes],
    link_components: set[str],
) -> dict[str, bytes]:
    """Return the stamps that the workers found and that hold here too, and add to `link_components`."""
    nested_paths = get_mount_table().list_nested_paths(mount)
    shards = list(_split_into_shards(names_by_directory, _get_max_shard_count(mount)))
    try:
        requests = [msgspec.msgpack.encode(CheckRequest(mount, nested_paths, shard)) for shard in shards]
    except UnicodeEncodeError:
        return {}
    responses = [
        (shard, msgspec.msgpack.decode(data, type=CheckResponse))
        for shard, data in zip(shards, workers.send_checks(requests, start_time), strict=True)
        if data
    ]
    examples = {key: example for _, response in responses for key, example in response.examples.items()}
    confirmed = confirm_access_classes(examples, check_here)
    stamps: dict[str, bytes] = {}
    for shard, response in responses:
        if confirmed.issuperset(response.examples):
            paths = [f"{directory}/{name}" for directory, names in shard.items() for name in names]
            link_components.update(response.link_components)
            stamps.update(zip(paths, response.stamps, strict=True))
    if UNAVAILABLE in stamps.values():
        return {path: stamp for path, stamp in stamps.items() if stamp != UNAVAILABLE}
    return stamps


def confirm_access_classes(
    examples: Mapping[bytes, tuple[str, bytes]], check_here: Callable[[str], bytes]
) -> set[bytes]:
    """Return the keys of those `examples` whose paths have the same stamps for this process."""
    own_stamps = map_on_threads(check_here, [path for path, _ in examples.values()])
    return {key for key, stamp in zip(examples, own_stamps, strict=True) if stamp == examples[key][1]}


def plan_record_shards(mount: Mount, path_count: int, max_directory_length: int) -> tuple[int, int]:
    """Return the number of shards of a record, and how often each may list a directory.

    `max_directory_length` of the record's `path_count` paths are in one directory.
    """
    shard_length, max_listing_count = NAMES_PER_LISTING, MAX_LISTINGS_PER_DIRECTORY
    if mount.is_moosefs and max_directory_length > MAX_LISTINGS_PER_CHECK * NAMES_PER_LISTING:
        shard_length = min(-(-max_directory_length // MAX_LISTINGS_PER_CHECK), MAX_SHARD_LENGTH)
        max_listing_count = 1
    preferred_count = min(path_count // MIN_SHARD_LENGTH, _get_max_shard_count(mount))
    return max(
        preferred_count, min(-(-path_count // shard_length), MAX_RECORD_SHARD_COUNT)
    ), max_listing_count


def _get_max_shard_count(mount: Mount) -> int:
    return MOOSEFS_SHARD_COUNT if mount.is_moosefs else SHARD_COUNT


def hash_on_workers(workers: FileWorkers, ranges: Sequence[FileRange]) -> dict[FileRange, FileVersion | None]:
    """Return the results for those `ranges` that a worker hashed.

    A large range is a request of its own, so that it equals the request of anyone else who needs that file.
    """
    ranges = [item for item in ranges if is_verifiable(item.signature)]
    batches = [[item] for item in ranges if get_file_size(item.signature) >= MIN_LARGE_FILE_SIZE]
    small_files = [item for item in ranges if get_file_size(item.signature) < MIN_LARGE_FILE_SIZE]
    is_worth_asking = sum(item.size for item in small_files) >= MIN_LOCAL_BATCH_SIZE or (
        get_mount_table().has_shared_mounts
        and estimate_cost(item.signature for item in small_files) >= RANGE_SIZE
    )
    if is_worth_asking and not workers.is_worker:
        batches += split_by_size(small_files, lambda item: item.size + OPEN_COST, RANGE_SIZE // 2)
    try:
        requests = [msgspec.msgpack.encode(HashRequest(batch)) for batch in batches]
    except UnicodeEncodeError:
        return {}
    return {
        item: FileVersion(digests, item.signature, True)
        for batch, data in zip(batches, workers.send_hashes(requests), strict=True)
        if data
        for item, digests in zip(batch, msgspec.msgpack.decode(data, type=list[bytes]), strict=True)
        if digests
    }


def _split_into_shards(
    names_by_directory: Mapping[str, Sequence[str]], shard_count: int
) -> Iterator[dict[str, list[str]]]:
    """The shards depend only on the set of paths, so the checks of different users can be merged."""
    path_count = sum(map(len, names_by_directory.values()))
    shard_length = min(max(-(-path_count // shard_count), MIN_SHARD_LENGTH), MAX_SHARD_LENGTH)
    parts = itertools.chain.from_iterable(
        zip(itertools.repeat(directory), split_by_length(sorted(dict.fromkeys(names)), shard_length))
        for directory, names in sorted(names_by_directory.items())
    )
    return map(dict, split_by_size(parts, lambda part: len(part[1]), shard_length))
