"""A record of observations as workers hold it, and the messages by which a client has them check it.

The files of a record lie below a few *anchors*, which are subjects of directories. A client resolves only
those, so its work does not grow with the files. journal/record-checks.md has the measurements.
"""

import collections
import os
import posix
import threading
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec

from recell.formats.content import Content
from recell.formats.digest import Buffer, hash_parts
from recell.formats.records import decode_record
from recell.formats.trace import Observation, ObservationKind
from recell.formats.untraced_files import UNTRACED_DESCRIPTOR, read_directly
from recell.tracing.files.checks import UNAVAILABLE, convert_to_probe_state
from recell.tracing.files.mounts import Mount
from recell.tracing.files.states import matches_probe_state

MAX_ANCHOR_COUNT = 64
MAX_CACHED_FILE_COUNT = 500_000

_SPECIAL_NAMES = frozenset({"", ".", ".."})


class SummaryRequest(msgspec.Struct, array_like=True, tag=2):
    record: Content


class RecordSummary(msgspec.Struct, array_like=True):
    """`file_counts` is by anchor. `others` are the observations that are in no shard."""

    file_counts: dict[str, int]
    others: list[Observation]


class ShardRequest(msgspec.Struct, array_like=True, tag=3):
    """Asks for part `index` of `shard_count` of the files below the anchors that `locations` maps to paths.

    They are on `mount`, with the `nested_paths` of a CheckRequest. If that is None, they are local, and only
    a process with the same `context` (`hash_process_context`) may answer.
    """

    record: Content
    index: int
    shard_count: int
    locations: dict[str, str]
    mount: Mount | None
    nested_paths: list[str]
    context: bytes


class ShardResponse(msgspec.Struct, array_like=True):
    """`unproven` pairs each observation that may not hold with its stamp. The rest is as in CheckResponse."""

    unproven: list[tuple[Observation, bytes]]
    examples: dict[bytes, tuple[str, bytes]] = {}
    link_components: set[str] = set()


class Group(NamedTuple):
    """The `observations` of the files `names`, in the directory `anchor + suffix`."""

    anchor: str
    suffix: str
    names: list[str]
    observations: list[Observation]


class DecodedRecord:
    def __init__(self, frames: Sequence[Buffer]) -> None:
        self.others: list[Observation] = []
        by_directory = collections.defaultdict[str, list[Observation]](list)
        for item in decode_record(frames, list[Observation]):
            directory, separator, name = item.subject.rpartition("/")
            is_file = item.kind is ObservationKind.PROBE or (
                item.kind is ObservationKind.FILE and item.signature
            )
            is_sharded = is_file and separator and name not in _SPECIAL_NAMES
            (by_directory[directory] if is_sharded else self.others).append(item)
        anchors = _choose_anchors(list(by_directory))
        self._directories: list[tuple[str, str, list[Observation]]] = []
        for (directory, items), anchor in zip(by_directory.items(), anchors, strict=True):
            suffix = directory[len(anchor) :]
            if _SPECIAL_NAMES.isdisjoint(suffix.split("/")[1:]):
                self._directories.append((anchor, suffix, items))
            else:
                self.others += items

    def summarize(self) -> RecordSummary:
        file_counts = collections.Counter[str]()
        for anchor, _, items in self._directories:
            file_counts[anchor] += len(items)
        return RecordSummary(dict(file_counts), self.others)

    def select_shard(self, index: int, shard_count: int) -> list[Group]:
        file_count = sum(len(items) for _, _, items in self._directories)
        start, end = (file_count * number // shard_count for number in (index, index + 1))
        groups = []
        for anchor, suffix, items in self._directories:
            if selected := items[max(start, 0) : max(end, 0)]:
                names = [item.subject.rpartition("/")[2] for item in selected]
                groups.append(Group(anchor, suffix, names, selected))
            start, end = start - len(items), end - len(items)
        return groups


class ShardCache:
    """The most recently used shards. Any thread may use it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._shards: dict[tuple[Content, int, int], list[Group]] = {}

    def get_shard(self, request: ShardRequest, load_record: Callable[[], DecodedRecord]) -> list[Group]:
        key = (request.record, request.index, request.shard_count)
        if (shard := self._shards.get(key)) is None:
            shard = load_record().select_shard(request.index, request.shard_count)
        with self._lock:
            is_new = self._shards.pop(key, None) is None
            self._shards[key] = shard
            while is_new and len(self._shards) > 1 and self._count_files() > MAX_CACHED_FILE_COUNT:
                del self._shards[next(iter(self._shards))]
        return shard

    def _count_files(self) -> int:
        return sum(len(group.names) for shard in self._shards.values() for group in shard)


def select_unproven(observations: list[Observation], stamps: list[bytes]) -> list[tuple[Observation, bytes]]:
    """Return those of `observations` that their `stamps` do not prove, with these stamps."""
    return [
        (item, stamp)
        for item, stamp in zip(observations, stamps, strict=True)
        if (not stamp or stamp != item.signature)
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


def _choose_anchors(directories: list[str]) -> list[str]:
    """Return the anchor of each of `directories`: its ancestor at the greatest depth that has few."""
    parts = [directory.split("/") for directory in directories]
    anchors = [item[0] for item in parts]
    for depth in range(2, max(map(len, parts), default=0) + 1):
        deeper_anchors = ["/".join(item[:depth]) for item in parts]
        if len(set(deeper_anchors)) > MAX_ANCHOR_COUNT:
            break
        anchors = deeper_anchors
    return anchors
