"""Finding subjects in a cell's record of observations, without decoding all of it."""

import bisect
import contextlib
import functools
import itertools
import threading
from collections.abc import Collection, Iterable
from concurrent.futures import Future

import msgspec

from recell.formats.cached_property import cached_property
from recell.formats.content import Content, ContentStore, get_size
from recell.formats.digest import Buffer
from recell.formats.records import decode_record
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.scope import suspend_tracing

# One binary search costs as much as indexing this many observations.
INDEXED_COUNT_PER_SEARCH = 16
# Selecting this fraction of the observations is faster in their order than through an index.
MIN_SCANNED_FRACTION = 0.5
MIN_KEPT_SIZE = 2**19
MAX_KEPT_COUNT = 4

_decode_observation = msgspec.msgpack.Decoder(Observation).decode


class ObservationTable:
    """`frame` is the record of a cell, which is sorted. Any thread may use it."""

    def __init__(self, frame: Buffer) -> None:
        self.frame = frame
        self._search_count = 0

    def decode_observations(self) -> list[Observation]:
        return decode_record([self.frame], list[Observation])

    def select_observations(
        self, subjects: Collection[str] | None, kinds: Iterable[ObservationKind] = (ObservationKind.FILE,)
    ) -> list[Observation]:
        """Return those that have one of `kinds` and one of `subjects`, or any subject if that is None."""
        kinds = sorted(kinds)
        if subjects is None:
            return [item for item in self.decode_observations() if item.kind in kinds]
        if len(subjects) > len(self._items) * MIN_SCANNED_FRACTION:
            selected = set(subjects)
            items = self.decode_observations()
            return [item for item in items if item.subject in selected and item.kind in kinds]
        self._search_count += len(subjects) * len(kinds)
        if self._search_count * INDEXED_COUNT_PER_SEARCH > len(self._items):
            index = self._by_subject
            return [item for subject in subjects for item in index.get(subject, ()) if item.kind in kinds]
        found: list[Observation] = []
        for key in itertools.product(kinds, subjects):
            start = bisect.bisect_left(self._items, Observation(*key, b""), key=_decode_observation)
            rest = (_decode_observation(self._items[index]) for index in range(start, len(self._items)))
            found += itertools.takewhile(functools.partial(_has_key, key), rest)
        return found

    @cached_property
    def _items(self) -> list[msgspec.Raw]:
        return decode_record([self.frame], list[msgspec.Raw])

    @cached_property
    def _by_subject(self) -> dict[str, tuple[Observation, ...]]:
        index: dict[str, tuple[Observation, ...]] = {}
        for item in self.decode_observations():
            index[item.subject] = (*index.get(item.subject, ()), item)
        return index


class ObservationTables:
    """Keeps the last large tables, so that a run fetches each once. Any thread may use it.

    If it `is_prefetching`, a cell is going to execute, which needs the records of the restored ones.
    """

    def __init__(self) -> None:
        self.is_prefetching = False
        self._lock = threading.Lock()
        self._tables: dict[Content, Future[ObservationTable]] = {}

    def load_tables(self, store: ContentStore, records: Iterable[Content]) -> list[ObservationTable]:
        """Return the tables of the distinct non-empty `records`, in any order. Raises ContentMissingError."""
        records = list(dict.fromkeys(filter(None, records)))
        small_records = [record for record in records if get_size(record) < MIN_KEPT_SIZE]
        tables = [
            ObservationTable(frames[0]) for frames in (store.get(small_records) if small_records else ())
        ]
        return tables + [self.load_table(store, item) for item in records if get_size(item) >= MIN_KEPT_SIZE]

    def load_table(self, store: ContentStore, record: Content) -> ObservationTable:
        """Raises ContentMissingError."""
        with self._lock:
            future = self._tables.setdefault(record, new_future := Future[ObservationTable]())
            if len(self._tables) > MAX_KEPT_COUNT:
                del self._tables[next(iter(self._tables))]
        if future is new_future:
            try:
                future.set_result(ObservationTable(store.get([record])[0][0]))
            except BaseException as error:
                with self._lock:
                    self._tables.pop(record, None)
                future.set_exception(error)
        return future.result()

    def start_prefetch(self, store: ContentStore, record: Content) -> None:
        """Load `record` on a thread if `is_prefetching`. Its next user meets any error again."""

        def prefetch_table() -> None:
            with suspend_tracing(), contextlib.suppress(Exception):
                self.load_table(store, record).select_observations(())

        if self.is_prefetching:
            with suspend_tracing():
                threading.Thread(target=prefetch_table, name="recell-record-prefetch", daemon=True).start()


def _has_key(key: tuple[ObservationKind, str], item: Observation) -> bool:
    return (item.kind, item.subject) == key
