"""Counts the graphs in which each function drew unseeded random numbers, so that the next one draws again.

The count is part of the identity of the function's calls. A notebook saves it as a setting, like the state of
a seeded generator, so an edited cell keeps its sample and another cell gets a new one.

The draws of a subprocess cannot be observed. A delayed call that ran one is therefore counted by itself, so
that an equal call of a later graph executes again, as it would in Dask, and no other call does.
"""

import contextlib
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Protocol, cast

from recell.formats.digest import Digest
from recell.formats.trace import ObservationKind

if TYPE_CHECKING:
    from recell.client.batch import Batch
    from recell.client.refs import Ref

_SETTING_PREFIX = "sample count of Dask function "
# Each counted call is a setting of the notebook, so the calls of a larger graph are not counted.
MAX_COUNTED_CALLS = 256


class GlobalGenerator(Protocol):
    setting: str

    def is_seeded(self) -> bool: ...


class SampleCounts:
    """`generators` are the kernel's global generators, from which Dask's in-process tasks would draw."""

    def __init__(self) -> None:
        self.generators: Sequence[GlobalGenerator] = ()
        self._pending: dict[Digest, list[tuple[Digest, Ref]]] = {}
        self.apply_settings({})

    def has_seeded_generator(self) -> bool:
        return any(generator.is_seeded() for generator in self.generators)

    def get_count(self, digest: Digest) -> int:
        """Return the count of a function or call. This waits for one earlier call of a running function."""
        if digest in self._pending:
            ref = self._pending[digest][0][1]
            ref.column.wait(range(ref.index, ref.index + 1))
            self._count_calls(digest)
        name = _get_setting_name(digest)
        return int(self._changes.get(name) or self._settings.get(name, b"0"))

    def add_calls(self, function: Digest, calls: list[tuple[Digest, "Ref"]]) -> None:
        """Count the `calls` of one graph, each a digest and a Ref, once the first shows what they do."""
        self._pending[function] = calls
        self._count_finished_calls()

    def _count_finished_calls(self) -> None:
        for function, ((_, ref), *_) in list(self._pending.items()):
            if ref.column.results[ref.index] is not None:
                self._count_calls(function)

    def _count_calls(self, function: Digest) -> None:
        calls = self._pending.pop(function)
        batches = {cast("Batch", ref.column) for _, ref in calls}
        digests = set()
        if any(batch.samples and batch.samples.random_indices for batch in batches):
            digests = {function}
        elif len(calls) <= MAX_COUNTED_CALLS and any(map(_has_run_program, batches)):
            digests = {digest for digest, _ in calls if digest}
        for digest in digests:
            self._changes[_get_setting_name(digest)] = b"%d" % (self.get_count(digest) + 1)

    def apply_settings(self, settings: dict[str, bytes]) -> None:
        self._settings = settings
        self._changes: dict[str, bytes] = {}

    @contextlib.contextmanager
    def use_settings(self, settings: dict[str, bytes]) -> Iterator[None]:
        """Apply `settings` temporarily, leaving no trace in what is captured."""
        previous = self._settings, self._changes
        self.apply_settings(settings)
        try:
            yield
        finally:
            self._settings, self._changes = previous

    def capture_changes(self) -> tuple[dict[str, bytes], set[str]]:
        """Return the changed settings, and the names of those whose earlier value had an effect."""
        self._count_finished_calls()
        generator_settings = [generator.setting for generator in self.generators if self._changes]
        return dict(self._changes), {*self._changes, *generator_settings}


def _has_run_program(batch: "Batch") -> bool:
    return any(item.kind is ObservationKind.PROGRAM for item in batch.observations.copy())


def _get_setting_name(function: Digest) -> str:
    return _SETTING_PREFIX + function[:8].hex()


sample_counts = SampleCounts()
