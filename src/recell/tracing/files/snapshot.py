"""The one owner of "what is this path now", for cell lookup, task matching and the serializer.

On a local disk a `stat` takes a microsecond, so every question is put to the kernel. On a shared file system
it is a round trip, and a run asks about each of 40,000 inputs many times. There a path is checked once per
*period*, which is a whole `recell run` or one cell in Jupyter, and large sets are checked by the workers. An
answer always comes from a check that began within the period, and after any change that the run itself made
to that path.

journal/shared-file-checks.md compares the alternatives.
"""

import collections
import contextlib
import functools
import itertools
import os
import posix
import threading
import time
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import Future

from recell.formats.command_start import take_command_start
from recell.formats.content import Content, ContentStore
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.files.activity import report_activity
from recell.tracing.files.change_feed import ChangeFeed
from recell.tracing.files.checks import (
    LISTING_SEPARATOR,
    UNAVAILABLE,
    check_path,
    check_paths,
    check_shared_directories,
    group_by_directory,
    is_signature,
)
from recell.tracing.files.delegation import MAX_SHARD_LENGTH, MIN_SHARD_LENGTH, FileWorkers, check_on_workers
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.hashing import FileVersion, estimate_cost
from recell.tracing.files.mounts import Mount, find_device_mount, get_mount_table
from recell.tracing.files.observation_tables import ObservationTables
from recell.tracing.files.record_checks import (
    MIN_REHEARSAL_TIME,
    CheckedRecord,
    PostponedCheckError,
    RecordPlan,
    check_record_shards,
    fetch_difference,
    plan_record_check,
    select_proven_stamps,
    start_rehearsal,
)
from recell.tracing.files.record_shards import ShardResponse
from recell.tracing.files.signatures import UNVERIFIABLE_SIGNATURE_SIZE, is_verifiable, mark_unverifiable
from recell.tracing.files.stamp_cache import DeferredStamps, StampCache
from recell.tracing.files.status import StatusReader
from recell.tracing.locations.paths import PathMapper, is_utf8
from recell.tracing.scope import state, suspend_tracing

# Once separate calls have asked about this many names of a directory, and that is at least this fraction of
# its entries, the others are checked too. Tasks finish a few at a time, and their inputs are then known.
MIN_READ_AHEAD_COUNT = 64
MIN_READ_AHEAD_FRACTION = 1 / 200
MAX_EARLY_FILE_COUNT = 32
MAX_EARLY_READ_SIZE = 16 * 2**20


class FileSnapshot:
    """Blocking and batched. Any thread may use it. It remembers nothing until the first `begin_period`.

    If `awaits_timestamps`, it also notices a finished write whose times have not reached the server yet. That
    may take a second, which a worker saves, because a client checks its observations.
    """

    def __init__(self, digests: FileDigests, awaits_timestamps: bool = True) -> None:
        self._awaits_timestamps = awaits_timestamps
        self.digests = digests
        self.tables = ObservationTables()
        # For the lookups of cells, until a period begins or a cell executes (LibraryInputs).
        self.package_edits: dict[str, bytes] = {}
        # By record and roots, until then or until the run changes a file.
        self._early_checks: dict[tuple[object, ...], Future[list[Observation] | None]] = {}
        self._early_checked_records: list[CheckedRecord] = []
        self._cache: StampCache | None = None
        self._check_lock, self._record_lock = threading.RLock(), threading.RLock()
        # The generation of the cache, the time at which it began, and the reader for its checks.
        self._generation = (-1, 0.0, StatusReader())
        self._requested_counts = collections.Counter[str]()
        self._listings: dict[str, list[str]] = {}
        self._disagreements: set[Observation] = set()

    def begin_period(self) -> None:
        """Forget every stamp, and remember those on shared mounts from now on. No cell may be running."""
        self.discard_lookup_results()
        self._reset_stamps()

    def renew_shared_stamps(self) -> None:
        """As `begin_period`, but only for the files on shared mounts."""
        if get_mount_table().has_shared_mounts:
            self._discard_early_checks()
            self._reset_stamps()

    def _reset_stamps(self) -> None:
        if get_mount_table(0).by_path:
            self._cache = self._cache or StampCache(_open_change_feed())
            self._cache.reset(start_time := take_command_start())
            self._requested_counts, self._listings, self._disagreements = collections.Counter(), {}, set()
            self._generation = (
                self._cache.generation,
                start_time,
                StatusReader(refreshes_fuse_names=True),
            )

    def discard_lookup_results(self) -> None:
        """Call this when a cell has executed, which may have changed any local file."""
        self.package_edits.clear()
        self._discard_early_checks()

    def invalidate(self, changed_paths: Iterable[str]) -> None:
        """Report paths that were created, replaced or removed other than by a traced call of this process."""
        self._discard_early_checks()
        if self._cache:
            self._cache.invalidate(changed_paths)

    def record_overwrites(self, statuses: Mapping[str, os.stat_result | None]) -> None:
        """Report untraced writes to the files that had `statuses`. Their new times may show late."""
        if self._cache:
            self._cache.record_overwrites(
                path
                for path, status in statuses.items()
                if status and find_device_mount(status.st_dev).timestamp_delay
            )

    def invalidate_all(self) -> None:
        """Report work that may have changed any file."""
        self._discard_early_checks()
        if self._cache:
            self._cache.invalidate_all()

    def discard_stamps(self, paths: Iterable[str]) -> None:
        """Check `paths` again when they are next needed."""
        if self._cache:
            self._cache.discard_stamps(paths)

    def select_remembered(self, paths: Iterable[str]) -> set[str]:
        """Return those of `paths` for which `get_stamps` would repeat an earlier answer."""
        stamps = self._cache.get_stamps() if self._cache else {}
        return set(filter(stamps.__contains__, paths)) if stamps else set()

    def select_new_disagreements(self, changes: Iterable[Observation]) -> list[Observation]:
        """Return those of `changes` that no earlier call of this period has passed."""
        if self._cache is None:
            return []
        new_changes = [item for item in changes if item not in self._disagreements]
        self._disagreements.update(new_changes)
        return new_changes

    def get_reader(self) -> StatusReader:
        """Return a reader whose directories are as fresh as the stamps."""
        return self._get_generation()[2]

    def get_stamps(self, paths: Sequence[str]) -> list[bytes]:
        """Return the stamp (checks.py) of each of the absolute `paths`."""
        with suspend_tracing():
            if not get_mount_table().has_shared_mounts:
                return check_paths(paths, StatusReader())
            stamps = self._find_remembered(paths)
            if len(stamps) < len(paths):
                missed = [path for path in paths if path not in stamps]
                # The check of a record may cover these paths, but a few are not worth its wait.
                record_lock = (
                    self._record_lock if len(missed) >= MIN_SHARD_LENGTH else contextlib.nullcontext()
                )
                with report_activity("checking", len(missed)), record_lock, self._check_lock:
                    if self._cache:
                        self._cache.load_deferred_stamps(missed)
                    stamps = self._find_remembered(paths)  # Another thread may have checked the same paths.
                    checked = self._check_paths([path for path in paths if path not in stamps], self._cache)
                    stamps = stamps | checked if stamps else checked
            return list(map(stamps.__getitem__, paths))

    def start_record_checks(
        self, records: Iterable[Content], mapper: PathMapper, store: ContentStore
    ) -> None:
        """Begin the work of the next `find_unproven_observations` of each of `records` on a thread.

        One that shares directories with an earlier one waits for its lookup, because it may be a wrong guess.
        """
        futures, checked_records = {}, self._early_checked_records
        for record in records:
            if (key := (record, *mapper.root_directories.items())) not in self._early_checks:
                futures[record] = self._early_checks[key] = Future[list[Observation] | None]()

        def check_records() -> None:
            for record, future in futures.items():
                try:
                    future.set_result(
                        self._check_record(record, mapper, store, checked_records, is_early=True)
                    )
                except BaseException as error:
                    future.set_exception(error)

        if futures:
            with suspend_tracing():  # An exit must not wait for a check that no cell needed.
                threading.Thread(target=check_records, name="recell-early-check", daemon=True).start()

    def find_unproven_observations(
        self, record: Content, mapper: PathMapper, store: ContentStore
    ) -> list[Observation] | None:
        """Return the observations of `record`, without the files that workers find unchanged.

        Return None if they cannot check it.
        """
        if future := self._early_checks.pop((record, *mapper.root_directories.items()), None):
            with contextlib.suppress(PostponedCheckError):
                return future.result()
        # Nothing reports a running cell's local writes, so any later lookup must check those files again.
        local_records = self._early_checked_records if future else []
        return self._check_record(record, mapper, store, local_records, is_early=False)

    def _check_record(
        self,
        record: Content,
        mapper: PathMapper,
        store: ContentStore,
        local_records: list[CheckedRecord],
        is_early: bool,
    ) -> list[Observation] | None:
        """The proofs of `local_records` may be used. An early check of local files adds to them."""
        with suspend_tracing(), contextlib.suppress(OSError):
            workers = self.digests.workers
            if not (workers and (plan := plan_record_check(workers, record, mapper))):
                return None
            if plan.summary.layout.has_listings and state.assumed_entries:  # Workers do not know those.
                return None
            if not plan.mount and plan.lacks_most_files():  # The workers would send all of them back.
                if is_early:
                    raise PostponedCheckError
                return self.tables.load_table(store, record).decode_observations()
            if not is_early:
                self.tables.start_prefetch(store, record)
            lock = self._record_lock if plan.mount else contextlib.nullcontext()
            with report_activity("checking", plan.file_count), lock:
                for base, changed_names in self._list_checked_records(plan, local_records):
                    if base.overlaps_plan(plan, mapper):
                        if is_early:
                            raise PostponedCheckError
                        difference = (
                            None
                            if changed_names is None
                            else fetch_difference(workers, record, base, changed_names)
                        )
                        if difference is not None or plan.mount:
                            return difference
                if is_early:
                    self.tables.start_prefetch(store, record)
                if plan.mount:
                    return self._check_shared_record(workers, plan, mapper, store, is_early)
                if response := check_record_shards(
                    workers, plan, time.monotonic(), lambda _: UNAVAILABLE, is_early
                ):
                    checked = _create_checked_record(plan, mapper, response)
                    if is_early:
                        local_records.append(checked)
                    return checked.unproven
        return None

    def _list_checked_records(
        self, plan: RecordPlan, local_records: list[CheckedRecord]
    ) -> list[tuple[CheckedRecord, set[str] | None]]:
        if plan.mount:
            return self._cache.list_checked_records() if self._cache else []
        return [(item, set()) for item in local_records]

    def _discard_early_checks(self) -> None:
        self._early_checks.clear()
        self._early_checked_records = []  # A running check adds to the previous list.

    def check_listings(self, listing_paths: list[str]) -> dict[str, bytes]:
        """Return the stamps of `listing_paths` (checks.py). They are not remembered."""
        with suspend_tracing(), report_activity("checking", len(listing_paths)):
            return self._check_paths(listing_paths, None)

    def get_versions(self, paths: Sequence[str]) -> list[FileVersion | None]:
        """Return each file's version, or None if it is absent, unreadable, irregular or being written."""
        return self.find_versions(paths, self.get_stamps(paths))

    def find_versions(self, paths: Sequence[str], stamps: Sequence[bytes]) -> list[FileVersion | None]:
        """As `get_versions`, for a caller that has the `stamps` of `paths`."""
        signatures = {path: stamp for path, stamp in zip(paths, stamps, strict=True) if is_signature(stamp)}
        versions = self.digests.find_versions(signatures)
        if changed_paths := [path for path in signatures if versions[path] is None]:
            self.discard_stamps(changed_paths)
            versions.update(zip(changed_paths, self.digests.get_versions(changed_paths), strict=True))
        return list(map(versions.get, paths))

    def _check_shared_record(
        self, workers: FileWorkers, plan: RecordPlan, mapper: PathMapper, store: ContentStore, is_early: bool
    ) -> list[Observation] | None:
        (generation, start_time, reader), cache = self._get_generation(), self._cache
        change_time = cache.get_unwritten_start_time() if cache else start_time
        if change_time is None:
            return None
        if plan.mount and plan.mount.timestamp_delay and self._awaits_timestamps:
            start_time = max(start_time, change_time + plan.mount.timestamp_delay)
            if start_time - time.monotonic() > MIN_REHEARSAL_TIME:
                start_rehearsal(workers, plan)
            time.sleep(max(start_time - time.monotonic(), 0))
        response = check_record_shards(
            workers, plan, start_time, functools.partial(check_path, reader=reader), is_early
        )
        if response is None:
            return None
        checked = _create_checked_record(plan, mapper, response)
        if cache:
            link_components = response.link_components | reader.link_components
            stamps = _select_available(
                {
                    mapper.to_path(item.subject) or "": stamp
                    for item, stamp in response.unproven
                    if item.kind is not ObservationKind.LISTING
                }
            )
            directories = {*group_by_directory(stamps), *plan.locations.values()}
            cache.add_stamps(stamps, directories, link_components, generation)
            load_table = functools.partial(self.tables.load_table, store, plan.record)
            load_stamps = functools.partial(select_proven_stamps, checked, load_table)
            cache.defer_stamps(DeferredStamps(checked, load_stamps, link_components), generation)
        return checked.unproven

    def _find_remembered(self, paths: Sequence[str]) -> dict[str, bytes]:
        stamps = self._cache.get_stamps() if self._cache else {}
        return {path: stamp for path in paths if (stamp := stamps.get(path)) is not None} if stamps else {}

    def _get_generation(self) -> tuple[int, float, StatusReader]:
        if self._cache is None:
            return -1, time.monotonic(), StatusReader(refreshes_fuse_names=True)
        self._cache.get_stamps()
        if self._generation[0] != (generation := self._cache.generation):
            self._generation = (generation, time.monotonic(), StatusReader(refreshes_fuse_names=True))
        return self._generation

    def _check_paths(self, paths: list[str], cache: StampCache | None) -> dict[str, bytes]:
        generation, start_time, reader = self._get_generation()
        locator = StatusReader()
        local_paths = [path for path in paths if not path.startswith("/")]
        requests: dict[Mount, dict[str, list[str]]] = {}
        aliases: dict[str, str] = {}
        directories: set[str] = set()
        for directory, names in group_by_directory(paths).items():
            location, mount = locator.locate_directory(directory)
            if mount is None:
                local_paths += [f"{directory}/{name}" for name in names]
                continue
            names += self._list_read_ahead(directory, names, cache) if cache else []
            requests.setdefault(mount, {}).setdefault(location, []).extend(names)
            directories.update((directory, location))
            if location != directory:
                aliases.update((f"{directory}/{name}", f"{location}/{name}") for name in names)
        stamps: dict[str, bytes] = {}
        for mount, names_by_directory in requests.items():
            is_delayed = (
                mount.timestamp_delay and self._awaits_timestamps and LISTING_SEPARATOR not in paths[0]
            )
            check = self._check_after_delay if is_delayed else self._check_shared_paths
            stamps |= check(mount, names_by_directory, start_time, reader)
        stamps |= {alias: stamps[path] for alias, path in aliases.items()}
        if cache and stamps:
            link_components = reader.link_components | locator.link_components
            cache.add_stamps(_select_available(stamps), directories, link_components, generation)
        local_stamps = check_paths(local_paths, StatusReader(refreshes_fuse_names=True))
        stamps.update(zip(local_paths, local_stamps, strict=True))
        return stamps

    def _check_after_delay(
        self, mount: Mount, names_by_directory: dict[str, list[str]], start_time: float, reader: StatusReader
    ) -> dict[str, bytes]:
        """Wait until every earlier write shows in the signatures, unless hashing the files is faster."""
        names = list(itertools.chain.from_iterable(names_by_directory.values()))
        change_time = self._cache.get_last_change_time(names) if self._cache else start_time
        reliable_time = change_time + mount.timestamp_delay
        if time.monotonic() < reliable_time and len(names) < MIN_SHARD_LENGTH:
            stamps = self._check_shared_paths(mount, names_by_directory, start_time, reader)
            signatures = {path: stamp for path, stamp in stamps.items() if is_signature(stamp)}
            if (
                len(signatures) <= MAX_EARLY_FILE_COUNT
                and estimate_cost(signatures.values()) <= MAX_EARLY_READ_SIZE
            ):
                return stamps | {path: mark_unverifiable(stamp) for path, stamp in signatures.items()}
        time.sleep(max(reliable_time - time.monotonic(), 0))
        return self._check_shared_paths(mount, names_by_directory, max(start_time, reliable_time), reader)

    def _check_shared_paths(
        self, mount: Mount, names_by_directory: dict[str, list[str]], start_time: float, reader: StatusReader
    ) -> dict[str, bytes]:
        check_here = functools.partial(check_path, reader=reader)
        stamps: dict[str, bytes] = {}
        path_count = sum(map(len, names_by_directory.values()))
        if (workers := self.digests.workers) and path_count >= MIN_SHARD_LENGTH:
            stamps = check_on_workers(
                workers, mount, names_by_directory, start_time, check_here, reader.link_components
            )
        if len(stamps) < path_count:
            paths = (
                f"{directory}/{name}" for directory, names in names_by_directory.items() for name in names
            )
            remaining = [path for path in dict.fromkeys(paths) if path not in stamps]
            own_stamps = check_shared_directories(mount, group_by_directory(remaining), check_here)
            stamps.update(zip(remaining, own_stamps, strict=True))
        return stamps

    def _list_read_ahead(self, directory: str, names: list[str], cache: StampCache) -> list[str]:
        """Return the other names of `directory` that are worth checking together with `names`."""
        earlier_count = self._requested_counts[directory]
        count = self._requested_counts[directory] = earlier_count + len(names)
        if not earlier_count or count < MIN_READ_AHEAD_COUNT or len(names) > MAX_SHARD_LENGTH:
            return []
        if directory not in self._listings:
            self._listings[directory] = []
            with contextlib.suppress(OSError):
                self._listings[directory] = list(filter(is_utf8, posix.listdir(directory)))
        if count < len(entries := self._listings[directory]) * MIN_READ_AHEAD_FRACTION:
            return []
        self._listings[directory], stamps = [], cache.get_stamps()
        return [name for name in set(entries).difference(names) if f"{directory}/{name}" not in stamps]


def _select_available(stamps: dict[str, bytes]) -> dict[str, bytes]:
    if {len(UNAVAILABLE), UNVERIFIABLE_SIGNATURE_SIZE}.isdisjoint(map(len, stamps.values())):
        return stamps
    return {path: stamp for path, stamp in stamps.items() if stamp != UNAVAILABLE and is_verifiable(stamp)}


def _create_checked_record(plan: RecordPlan, mapper: PathMapper, response: ShardResponse) -> CheckedRecord:
    unproven = [item for item, _ in response.unproven] + plan.summary.others
    return CheckedRecord(plan, mapper, unproven, {item.subject for item in unproven})


@functools.cache
def _open_change_feed() -> ChangeFeed:
    feed = ChangeFeed()
    state.change_feed_path = feed.path
    return feed
