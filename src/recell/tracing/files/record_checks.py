"""A client's side of having workers check the files of a record that they hold (record_shards.py).

The response has only what may have changed. On a shared mount, it is accepted under the rules of
delegation.py. Local files are checked by the workers of this machine that have the client's account.
"""

import collections
import contextlib
import itertools
import math
import os
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import CancelledError
from typing import NamedTuple

import msgspec

from recell.formats.content import Content
from recell.formats.errors import ContentMissingError, RecellError
from recell.formats.trace import Observation
from recell.tracing.files.checks import group_by_directory
from recell.tracing.files.delegation import FileWorkers, confirm_access_classes, plan_record_shards
from recell.tracing.files.mounts import Mount, get_mount_table
from recell.tracing.files.observation_tables import ObservationTable
from recell.tracing.files.record_shards import (
    DifferenceRequest,
    RecordSummary,
    ShardRequest,
    ShardResponse,
    SummaryRequest,
    hash_process_context,
)
from recell.tracing.files.status import StatusReader
from recell.tracing.locations.paths import PathMapper, is_utf8
from recell.tracing.scope import suspend_tracing

# The size of a record of about 5,000 files. A client checks fewer local ones within two round trips.
MIN_DELEGATED_RECORD_SIZE = 2**19
LOCAL_SHARD_LENGTH = 2500
MAX_LOCAL_SHARD_COUNT = 16
MAX_SENT_UNPROVEN_COUNT = 5000
# In seconds. A rehearsal needs this much idle time, and an execution of this age makes it unnecessary:
# workers keep what it has cached, and each rehearsal costs the file system as much as a check.
MIN_REHEARSAL_TIME = 0.5
MAX_REHEARSAL_AGE = 1800.0


class PostponedCheckError(Exception):
    """An early check, which may be a wrong guess, leaves its record to the lookup that needs it."""


class RecordPlan(NamedTuple):
    """`locations` has the path of each anchor of `record` that is on `mount`, or local if that is None.

    That is the file system with most of the files. `link_components` are those on the way to the anchors.
    """

    record: Content
    summary: RecordSummary
    mount: Mount | None
    locations: dict[str, str]
    link_components: set[str]

    @property
    def file_count(self) -> int:
        return sum(self.summary.file_counts.values())

    def lacks_most_files(self) -> bool:
        absent_anchors = (
            anchor for anchor, path in self.locations.items() if not os.path.exists(path or "/")
        )
        return 2 * sum(map(self.summary.file_counts.__getitem__, absent_anchors)) > self.file_count


class CheckedRecord(NamedTuple):
    """Under `mapper`, workers have proven the observations of `plan` other than `unproven`."""

    plan: RecordPlan
    mapper: PathMapper
    unproven: list[Observation]
    unproven_subjects: set[str]

    def overlaps_plan(self, plan: RecordPlan, mapper: PathMapper) -> bool:
        is_disjoint = set(plan.locations.values()).isdisjoint(self.plan.locations.values())
        return not is_disjoint and mapper.root_directories == self.mapper.root_directories


def fetch_difference(
    workers: FileWorkers, record: Content, base: CheckedRecord, changed_names: set[str]
) -> list[Observation] | None:
    """Return the response to a DifferenceRequest. It checks no file, so a store node answers from memory."""
    directories = [*base.mapper.root_directories.values(), *base.plan.locations.values()]
    if (
        len(base.unproven) > MAX_SENT_UNPROVEN_COUNT
        or not changed_names.isdisjoint("/".join(directories).split("/"))
        or not all(map(is_utf8, changed_names))
    ):
        return None
    request = DifferenceRequest(record, base.plan.record, base.unproven, sorted(changed_names))
    (data,) = workers.send_checks([msgspec.msgpack.encode(request)], -math.inf)
    difference: list[Observation] | None = (
        msgspec.msgpack.decode(data, type=list[Observation] | None) if data else None
    )
    return difference


def select_proven_stamps(
    checked: CheckedRecord, load_table: Callable[[], ObservationTable], paths: Iterable[str]
) -> dict[str, bytes]:
    """Return the signatures of those `paths` that `checked` has proven."""
    prefixes = {
        anchor: checked.mapper.require_path(f"{anchor}/").rstrip("/") for anchor in checked.plan.locations
    }
    paths_by_subject = {
        f"{anchor}{directory.removeprefix(prefix)}/{name}": f"{directory}/{name}"
        for directory, names in group_by_directory(paths).items()
        for anchor, prefix in prefixes.items()
        if f"{directory}/".startswith(f"{prefix}/")
        for name in names
    }
    subjects = set(itertools.filterfalse(checked.unproven_subjects.__contains__, paths_by_subject))
    try:
        files = load_table().select_observations(subjects) if subjects else []
    except ContentMissingError:
        return {}
    return {paths_by_subject[item.subject]: item.signature for item in files}


def plan_record_check(workers: FileWorkers, record: Content, mapper: PathMapper) -> RecordPlan | None:
    """Return None if no worker answers, or if `record` has no file that one could check."""
    (data,) = workers.send_checks([msgspec.msgpack.encode(SummaryRequest(record))], -math.inf)
    if not data:
        return None
    summary, locator = msgspec.msgpack.decode(data, type=RecordSummary), StatusReader()
    locations = collections.defaultdict[Mount | None, dict[str, str]](dict)
    for anchor in summary.file_counts:
        if path := mapper.to_path(f"{anchor}/"):
            location, mount = locator.locate_directory(path.rstrip("/"))
            # Users whose links lead to the same directories then share a check.
            is_equivalent = mount or (os.path.exists(path) and os.path.realpath(path) == location)
            if is_utf8(location := location if is_equivalent else path.rstrip("/")):
                locations[mount][anchor] = location
    if not locations:
        return None
    mount = max(locations, key=lambda item: sum(map(summary.file_counts.__getitem__, locations[item])))
    return RecordPlan(record, summary, mount, locations[mount], locator.link_components)


def preload_record(workers: FileWorkers, record: Content, mapper: PathMapper) -> None:
    """Have the workers decode a new `record` of local files, so that its first check need not wait for that.

    On a shared mount, decoding is a small part of a check, which this would add.
    """
    with suspend_tracing():
        if (plan := plan_record_check(workers, record, mapper)) and not plan.mount:
            check_record_shards(workers, plan, -math.inf, lambda _: b"", is_early=False)


def start_rehearsal(workers: FileWorkers, plan: RecordPlan) -> None:
    """Have the workers check `plan` on a thread and ignore the outcome, unless they did so recently.

    That fills their caches and replaces the slow ones, while the real check has to wait for file times.
    """

    def rehearse_check() -> None:
        with (
            suspend_tracing(),
            contextlib.suppress(OSError, PostponedCheckError, RecellError, CancelledError, RuntimeError),
        ):
            check_record_shards(
                workers, plan, time.monotonic() - MAX_REHEARSAL_AGE, lambda _: b"", is_early=True
            )

    threading.Thread(target=rehearse_check, name="recell-check-rehearsal", daemon=True).start()


def check_record_shards(
    workers: FileWorkers,
    plan: RecordPlan,
    start_time: float,
    check_here: Callable[[str], bytes],
    is_early: bool,
) -> ShardResponse | None:
    """Return the merged responses, or None unless each shard was checked in a way that holds here too.

    If it `is_early`, it raises PostponedCheckError instead of decoding large responses.
    """
    if mount := plan.mount:
        shard_count, max_listing_count = plan_record_shards(
            mount, plan.file_count, plan.summary.max_directory_length
        )
        nested_paths, context = get_mount_table().list_nested_paths(mount), b""
    else:
        shard_count = min(-(-plan.file_count // LOCAL_SHARD_LENGTH), MAX_LOCAL_SHARD_COUNT)
        nested_paths, context = [], hash_process_context()
        max_listing_count = 0
    requests = [
        msgspec.msgpack.encode(
            ShardRequest(shard, plan.locations, mount, nested_paths, context, max_listing_count)
        )
        for shard in plan.summary.split_record(plan.record, shard_count)
    ]
    host, shared_count = ("", plan.file_count) if mount else (os.uname().nodename, 0)
    encoded_responses = workers.send_checks(requests, start_time, host, shared_count)
    if is_early and sum(map(len, filter(None, encoded_responses))) > MIN_DELEGATED_RECORD_SIZE:
        raise PostponedCheckError
    responses = [msgspec.msgpack.decode(data, type=ShardResponse) for data in encoded_responses if data]
    examples = {key: example for response in responses for key, example in response.examples.items()}
    if len(responses) < len(requests) or len(confirm_access_classes(examples, check_here)) < len(examples):
        return None
    unproven: list[tuple[Observation, bytes]] = [pair for response in responses for pair in response.unproven]
    return ShardResponse(
        unproven, {}, plan.link_components.union(*(item.link_components for item in responses))
    )
