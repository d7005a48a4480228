"""Counts the graphs in which each function drew unseeded random numbers, so that the next one draws again.

The count is part of the identity of the function's calls. A notebook saves it as a setting, like the state of
a seeded generator, so an edited cell keeps its sample and another cell gets a new one.

The draws of a subprocess cannot be observed. A call that ran one is therefore counted by itself, so
that an equal call of a later graph executes again, as it would in Dask, and no other call does. One setting
for each function lists the digests of such calls. It also lists their fingerprints, which equal those of
calls whose other ancestors return equal values.

Graphs that overlap in time can have one count. The ranks of a SampleSequence then keep their calls apart.

A Jupyter cell can end before its calls show whether they draw. It then marks the counts as undecided, so that
no later cell is restored with a sample that these calls may take. If they do draw, the cell is volatile,
because restoring it would not count them.
"""

import contextlib
import functools
import threading
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, Protocol, cast

from recell.client.dask.recorded_calls import computed_checkpoints
from recell.client.dask.settings import SavedSettings
from recell.client.samples import SampleSequence
from recell.formats.digest import Digest

if TYPE_CHECKING:
    from recell.client.batch import Batch
    from recell.client.refs import Ref

# The digest and the Ref of each call of a function in one graph.
_Calls = list[tuple[Digest, "Ref"]]

_SETTING_PREFIX = "sample count of Dask function "
_CALLS_SUFFIX = " by call"
_UNDECIDED_TAG = b"?"
_CALL_DIGEST_SIZE = 8


class GlobalGenerator(Protocol):
    setting: str

    def is_seeded(self) -> bool: ...


class SampleCounts(SavedSettings):
    """`generators` are the kernel's global generators, from which Dask's in-process tasks would draw."""

    def __init__(self) -> None:
        self.generators: Sequence[GlobalGenerator] = ()
        # The graphs that have not drawn so far, and have unfinished calls.
        self._pending: dict[Digest, list[_Calls]] = {}
        self._awaited_refs: dict[Digest, Ref] = {}
        self._sequences: dict[Digest, SampleSequence] = {}
        # Those of the graph in progress, for the functions that repeat the sample of a checkpoint.
        self._recorded_sequences: dict[Digest, SampleSequence] = {}
        self._lock = threading.RLock()
        super().__init__()

    def apply_settings(self, settings: dict[str, bytes]) -> None:
        super().apply_settings(settings)
        self._sequences = {key: item for key, item in self._sequences.items() if key in self._pending}

    @contextlib.contextmanager
    def use_settings(self, settings: dict[str, bytes]) -> Iterator[None]:
        sequences, self._sequences = self._sequences, {}
        try:
            with super().use_settings(settings):
                yield
        finally:
            self._sequences = sequences

    def get_sequence(self, function: Digest) -> SampleSequence:
        if _is_recorded(function):
            return self._recorded_sequences.setdefault(function, SampleSequence())
        counts = _decode_call_counts(self._get_setting(_get_setting_name(function) + _CALLS_SUFFIX))
        return self._sequences.setdefault(
            function, SampleSequence(lambda item: counts[item[:_CALL_DIGEST_SIZE]])
        )

    def has_seeded_generator(self) -> bool:
        return any(generator.is_seeded() for generator in self.generators)

    def get_count(self, function: Digest, call: Digest = b"") -> int:
        """Return the count of `function` plus that of its `call`. This waits for one earlier call."""
        if _is_recorded(function):
            return 0
        if (ref := self._awaited_refs.pop(function, None)) is not None:
            ref.column.wait(range(ref.index, ref.index + 1))
            self._count_finished_calls()
        name = _get_setting_name(function)
        call_counts = _decode_call_counts(self._get_setting(name + _CALLS_SUFFIX))
        return int(self._get_setting(name) or b"0") + call_counts[call[:_CALL_DIGEST_SIZE]]

    def _get_setting(self, name: str) -> bytes:
        return super()._get_setting(name).removesuffix(_UNDECIDED_TAG)

    def add_calls(self, function: Digest, calls: _Calls) -> None:
        """Count the `calls` of one graph once one of them draws, or all have finished."""
        if _is_recorded(function):
            self._recorded_sequences.pop(function, None)
            return
        with self._lock:
            self._pending.setdefault(function, []).append(calls)
        self._awaited_refs[function] = calls[0][1]
        self._count_finished_calls()

    def _count_finished_calls(self) -> None:
        with self._lock:
            for function in list(self._pending):
                for calls in self._pending.pop(function):
                    if _is_decided(calls):
                        self._count_calls(function, calls)
                    else:
                        self._pending.setdefault(function, []).append(calls)

    def _count_calls(self, function: Digest, calls: _Calls) -> None:
        name, batches = _get_setting_name(function), _list_batches(calls)
        if any(batch.samples and batch.samples.random_indices for batch in batches):
            self._changes[name] = b"%d" % (int(self._get_setting(name) or b"0") + 1)
        elif any(batch.has_run_program() for batch in batches):
            name += _CALLS_SUFFIX
            fingerprints = [
                samples.get_unranked_fingerprint(ref.index)
                for digest, ref in calls
                if digest and (samples := cast("Batch", ref.column).samples)
            ]
            items = [*{digest for digest, _ in calls}, *fingerprints]
            if digests := b"".join(sorted(item[:_CALL_DIGEST_SIZE] for item in items)):
                self._changes[name] = self._get_setting(name) + digests.hex().encode()

    def _mark_undecided_counts(self) -> None:
        for function, graphs in list(self._pending.items()):
            for batch in _list_batches([call for calls in graphs for call in calls]):
                if batch.samples and not batch.samples.is_uncounted:
                    batch.samples.is_uncounted = True
                    for name in (_get_setting_name(function) + suffix for suffix in ("", _CALLS_SUFFIX)):
                        self._changes[name] = self._get_setting(name) + _UNDECIDED_TAG

    def has_marks(self) -> bool:
        return any(name.startswith(_SETTING_PREFIX) for name in self._settings)

    def release_marks(self, settings: Iterable[str]) -> bool:
        """Remove the undecided marks among a cell's `settings` whose calls have since finished.

        Return whether any setting has changed.
        """
        self._count_finished_calls()
        pending_names = tuple(map(_get_setting_name, list(self._pending)))
        names = [
            name
            for name in settings
            if name.startswith(_SETTING_PREFIX)
            and not name.startswith(pending_names)
            and self._settings.get(name, b"").endswith(_UNDECIDED_TAG)
        ]
        self._changes |= {name: self._get_setting(name) for name in names}
        return bool(self._changes)

    def release_call_counts(self, before: dict[str, bytes], after: dict[str, bytes]) -> None:
        """Uncount the subprocess calls of a replaced cell, which changed the settings `before` to `after`.

        A function stays counted if a later cell called it, whose ranks would otherwise be taken again.
        """
        for name, value in after.items():
            is_call_count = name.startswith(_SETTING_PREFIX) and name.endswith(_CALLS_SUFFIX)
            if is_call_count and value == self._settings.get(name) and not value.endswith(_UNDECIDED_TAG):
                self._changes[name] = before.get(name, b"")

    def capture_changes(self) -> tuple[dict[str, bytes], set[str]]:
        """Return the changed settings, and the names of those whose earlier value had an effect."""
        self._count_finished_calls()
        generator_settings = [generator.setting for generator in self.generators if self._changes]
        self._mark_undecided_counts()
        return dict(self._changes), {*self._changes, *generator_settings}


def list_counted_functions(settings: Iterable[str]) -> frozenset[str]:
    """Return the first 16 hexadecimal digits of each function that `settings` count."""
    return frozenset(
        name.removeprefix(_SETTING_PREFIX)[:16] for name in settings if name.startswith(_SETTING_PREFIX)
    )


def _is_recorded(function: Digest) -> bool:
    """A graph from `load_checkpoint` repeats the first sample of each function that drew in its run."""
    return any(item.has_drawn(function) for item in computed_checkpoints.get())


def _is_decided(calls: _Calls) -> bool:
    return all(ref.column.results[ref.index] is not None for _, ref in reversed(calls)) or any(
        batch.samples and batch.samples.random_indices for batch in _list_batches(calls)
    )


def _list_batches(calls: _Calls) -> "set[Batch]":
    return {cast("Batch", ref.column) for _, ref in calls}


@functools.lru_cache(maxsize=16)
def _decode_call_counts(setting: bytes) -> Counter[bytes]:
    data = bytes.fromhex(setting.decode())
    return Counter(
        data[start : start + _CALL_DIGEST_SIZE] for start in range(0, len(data), _CALL_DIGEST_SIZE)
    )


def _get_setting_name(function: Digest) -> str:
    return _SETTING_PREFIX + function[:8].hex()


sample_counts = SampleCounts()
