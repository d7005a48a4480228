"""Counts the graphs in which each function drew unseeded random numbers, so that the next one draws again.

The count is part of the identity of the function's calls. A notebook saves it as a setting, like the state of
a seeded generator, so an edited cell keeps its sample and another cell gets a new one.
"""

import contextlib
from collections.abc import Iterable, Iterator, Sequence
from typing import Protocol

from recell.formats.digest import Digest

_SETTING_PREFIX = "sample count of Dask function "


class GlobalGenerator(Protocol):
    setting: str

    def is_seeded(self) -> bool: ...


class SampleCounts:
    """`generators` are the kernel's global generators, from which Dask's in-process tasks would draw."""

    def __init__(self) -> None:
        self.generators: Sequence[GlobalGenerator] = ()
        self.apply_settings({})

    def has_seeded_generator(self) -> bool:
        return any(generator.is_seeded() for generator in self.generators)

    def get_count(self, function: Digest) -> int:
        name = _get_setting_name(function)
        return int(self._changes.get(name) or self._settings.get(name, b"0"))

    def increment_counts(self, functions: Iterable[Digest]) -> None:
        for function in functions:
            self._changes[_get_setting_name(function)] = b"%d" % (self.get_count(function) + 1)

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
        generator_settings = [generator.setting for generator in self.generators if self._changes]
        return dict(self._changes), {*self._changes, *generator_settings}


def _get_setting_name(function: Digest) -> str:
    return _SETTING_PREFIX + function[:8].hex()


sample_counts = SampleCounts()
