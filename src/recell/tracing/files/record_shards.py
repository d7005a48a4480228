"""A record of observations as workers hold it, and the messages by which a client has them check it.

The files of a record lie below a few *anchors*, which are subjects of directories. A client resolves only
those, so its work does not grow with the files. A shard is a range of the record's bytes, so a worker
fetches and decodes only its own. journal/record-checks.md has the measurements.
"""

import collections
import functools
import itertools
import os
import posix
import struct
import threading
from collections.abc import Callable, Iterable
from typing import NamedTuple

import msgspec

from recell.formats.content import Content
from recell.formats.digest import Buffer, hash_parts
from recell.formats.records import RECORD_VERSION, decode_record
from recell.formats.trace import Observation, ObservationKind
from recell.formats.untraced_files import UNTRACED_DESCRIPTOR, read_directly
from recell.tracing.files.checks import (
    LISTING_SEPARATOR,
    MAX_LISTINGS_PER_DIRECTORY,
    UNAVAILABLE,
    convert_to_probe_state,
)
from recell.tracing.files.mounts import Mount
from recell.tracing.files.states import matches_probe_state
from recell.tracing.locations.paths import split_listing_subject

MAX_ANCHOR_COUNT = 64
MAX_SEGMENT_COUNT = 512
MAX_DIFFERENCE_FRACTION = 1 / 4
# Fewer listings stay with the client. Most are searches for modules, whose directories would use up anchors.
MIN_SHARDED_LISTING_COUNT = 200
MAX_CACHED_FILE_COUNT = 500_000

_SPECIAL_NAMES = frozenset({"", ".", ".."})
# The start of a record that is a MessagePack array of a given length.
_pack_header = functools.partial(struct.Struct(">BBI").pack, RECORD_VERSION, 0xDD)


class SummaryRequest(msgspec.Struct, array_like=True, tag=2):
    record: Content


class Layout(msgspec.Struct, array_like=True, frozen=True):
    """An anchor has at most `anchor_depth` components. If `has_listings`, shards include the listings."""

    anchor_depth: int
    has_listings: bool


class Shard(msgspec.Struct, array_like=True, frozen=True):
    """Bytes `start` to `end` of `record` encode `observation_count` observations."""

    record: Content
    layout: Layout
    start: int
    end: int
    observation_count: int


class RecordSummary(msgspec.Struct, array_like=True):
    """`file_counts` is by anchor. `others` are the observations that are in no shard.

    `boundaries` are where shards may start and end: the index of an observation, and its offset.
    `max_directory_length` is the number of files in the directory that has most.
    """

    file_counts: dict[str, int]
    others: list[Observation]
    layout: Layout
    boundaries: list[tuple[int, int]]
    max_directory_length: int

    def split_record(self, record: Content, shard_count: int) -> list[Shard]:
        segment_count = len(self.boundaries) - 1
        indexes = dict.fromkeys(segment_count * number // shard_count for number in range(shard_count + 1))
        pairs = itertools.pairwise(map(self.boundaries.__getitem__, indexes))
        return [Shard(record, self.layout, start, end, last - first) for (first, start), (last, end) in pairs]


class ShardRequest(msgspec.Struct, array_like=True, tag=3):
    """Asks for the files of `shard` below the anchors that `locations` maps to paths.

    They are on `mount`, with the `nested_paths` of a CheckRequest. If that is None, they are local, and only
    a process with the same `context` (`hash_process_context`) may answer. `max_listing_count` is that of
    `check_shared_directories`.
    """

    shard: Shard
    locations: dict[str, str]
    mount: Mount | None
    nested_paths: list[str]
    context: bytes
    max_listing_count: int = MAX_LISTINGS_PER_DIRECTORY


class DifferenceRequest(msgspec.Struct, array_like=True, tag=4):
    """Asks for the observations of `record` that a check of `base` has not proven, or None if most are such.

    That check left `unproven`, and paths with a component among `changed_names` have changed since.
    """

    record: Content
    base: Content
    unproven: list[Observation]
    changed_names: list[str]


class ShardResponse(msgspec.Struct, array_like=True):
    """`unproven` pairs each observation that may not hold with its stamp. The rest is as in CheckResponse."""

    unproven: list[tuple[Observation, bytes]]
    examples: dict[bytes, tuple[str, bytes]] = {}
    link_components: set[str] = set()


class Group(NamedTuple):
    """The `observations` of the files `names`, in the directory `anchor + suffix`.

    The name of a listing is that of its pseudo-path (checks.py).
    """

    anchor: str
    suffix: str
    names: list[str]
    observations: list[Observation]


def summarize_record(frame: Buffer) -> RecordSummary:
    observations = decode_record([frame], list[Observation])
    listing_count = sum(item.kind is ObservationKind.LISTING for item in observations)
    has_listings = listing_count >= MIN_SHARDED_LISTING_COUNT
    by_directory, others = _group_by_directory(observations, has_listings)
    layout, file_counts = Layout(_choose_anchor_depth(by_directory), has_listings), collections.Counter[str]()
    for directory, (_, items) in by_directory.items():
        if (anchor := _find_anchor(directory, layout)) is None:
            others += items
        else:
            file_counts[anchor] += len(items)
    sizes = list(map(len, decode_record([frame], list[msgspec.Raw])))
    offsets = list(itertools.accumulate(sizes, initial=len(frame) - sum(sizes)))
    indexes = {len(sizes) * number // MAX_SEGMENT_COUNT for number in range(MAX_SEGMENT_COUNT + 1)}
    boundaries = [(index, offsets[index]) for index in sorted(indexes)]
    max_directory_length = max((len(names) for names, _ in by_directory.values()), default=0)
    return RecordSummary(dict(file_counts), others, layout, boundaries, max_directory_length)


def subtract_record(
    request: DifferenceRequest, frame: Buffer, base_frame: Buffer
) -> list[Observation] | None:
    """Return the response to `request`, whose records are `frame` and `base_frame`."""
    proven = set(decode_record([base_frame], list[Observation])).difference(request.unproven)
    if names := set(request.changed_names):
        proven = {
            item
            for item in proven
            if item.kind is not ObservationKind.LISTING and names.isdisjoint(item.subject.split("/"))
        }
    observations = decode_record([frame], list[Observation])
    difference = list(itertools.filterfalse(proven.__contains__, observations))
    return difference if len(difference) <= len(observations) * MAX_DIFFERENCE_FRACTION else None


def decode_shard(shard: Shard, data: bytes) -> list[Group]:
    """`data` is the range of `shard`. The result omits the `others` of the record's summary."""
    observations = decode_record([_pack_header(shard.observation_count) + data], list[Observation])
    return [
        Group(anchor, directory[len(anchor) :], names, items)
        for directory, (names, items) in _group_by_directory(observations, shard.layout.has_listings)[
            0
        ].items()
        if (anchor := _find_anchor(directory, shard.layout)) is not None
    ]


class ShardCache:
    """The most recently used shards. Any thread may use it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._shards: dict[Shard, list[Group]] = {}

    def get_groups(self, shard: Shard, load_data: Callable[[], bytes]) -> list[Group]:
        if (groups := self._shards.get(shard)) is None:
            groups = decode_shard(shard, load_data())
        with self._lock:
            is_new = self._shards.pop(shard, None) is None
            self._shards[shard] = groups
            while is_new and len(self._shards) > 1 and self._count_files() > MAX_CACHED_FILE_COUNT:
                del self._shards[next(iter(self._shards))]
        return groups

    def _count_files(self) -> int:
        return sum(shard.observation_count for shard in self._shards)


def select_unproven(observations: list[Observation], stamps: list[bytes]) -> list[tuple[Observation, bytes]]:
    """Return those of `observations` that their `stamps` do not prove, with these stamps."""
    return [
        (item, stamp)
        for item, stamp in zip(observations, stamps, strict=True)
        if (not stamp or stamp != item.signature)
        and not (item.kind is ObservationKind.LISTING and stamp == item.state)
        and not (
            item.kind is ObservationKind.PROBE
            and stamp != UNAVAILABLE
            and matches_probe_state(item.state, convert_to_probe_state(stamp))
        )
    ]


def hash_process_context() -> bytes:
    """Return a digest that two processes share only if each path gives them the same file and access.

    Raises OSError.
    """
    status_lines = read_directly("/proc/self/status").splitlines()
    root_status = posix.stat("/", dir_fd=UNTRACED_DESCRIPTOR)
    return hash_parts(
        read_directly("/proc/sys/kernel/random/boot_id"),
        *(os.fsencode(posix.readlink(f"/proc/self/ns/{name}")) for name in ("mnt", "user")),
        b"%d %d" % (root_status.st_dev, root_status.st_ino),
        *(line for line in status_lines if line.startswith((b"Uid:", b"Gid:", b"Groups:", b"CapEff:"))),
    )


def _group_by_directory(
    observations: list[Observation], has_listings: bool
) -> tuple[dict[str, tuple[list[str], list[Observation]]], list[Observation]]:
    """Return the names and observations of each directory, and the observations that workers cannot check."""
    by_directory = collections.defaultdict[str, tuple[list[str], list[Observation]]](lambda: ([], []))
    others = []
    for item in observations:
        directory, separator, name = item.subject.rpartition("/")
        if has_listings and item.kind is ObservationKind.LISTING:
            directory, pattern, excluded_names = split_listing_subject(item.subject)
            directory, name = (
                directory.removesuffix("/"),
                LISTING_SEPARATOR.join(["", pattern, *excluded_names]),
            )
        elif not (
            (item.kind is ObservationKind.PROBE or (item.kind is ObservationKind.FILE and item.signature))
            and separator
            and name not in _SPECIAL_NAMES
        ):
            others.append(item)
            continue
        names, items = by_directory[directory]
        names.append(name)
        items.append(item)
    return by_directory, others


def _find_anchor(directory: str, layout: Layout) -> str | None:
    """Return None if the rest of `directory` needs normalizing, which only a client does."""
    parts = directory.split("/")
    is_normal = _SPECIAL_NAMES.isdisjoint(parts[layout.anchor_depth :])
    return "/".join(parts[: layout.anchor_depth]) if is_normal else None


def _choose_anchor_depth(directories: Iterable[str]) -> int:
    """Return the greatest depth at which `directories` have few ancestors."""
    parts = [directory.split("/") for directory in directories]
    max_depth = max(map(len, parts), default=1)
    for depth in range(1, max_depth):
        if len({tuple(item[: depth + 1]) for item in parts}) > MAX_ANCHOR_COUNT:
            return depth
    return max_depth
