"""Describes the entries beside a run's inputs that it never saw, so that a partner's wider pattern fails.

Their names may be private. A description shows only the suffix, and a prefix that the bundle has anyway.
"""

import bisect
import contextlib
import functools
import itertools
import os
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from recell.formats.assumptions import UnusedEntries, get_entry_type
from recell.tracing.files.states import list_directory
from recell.tracing.locations.paths import NOTEBOOK_ROOT, PathMapper, is_inside_root, is_utf8
from recell.tracing.observations.assumptions import group_by_directory


@dataclass
class UnusedFileFinder:
    """`known_names` and `output_names` are results of `group_by_directory`."""

    known_names: dict[str, set[str]]
    output_names: dict[str, set[str]]
    listed_directories: set[str]
    is_excluded: Callable[[str], bool]

    def describe_entries(self, input_paths: Iterable[str], mapper: PathMapper) -> list[UnusedEntries]:
        found = set[UnusedEntries]()
        for directory, input_names in group_by_directory(filter(is_inside_root, input_paths)).items():
            with contextlib.suppress(OSError):
                entries = list_directory(mapper.to_path(f"{directory}/") or "")
                found.update(self._describe_directory(directory, entries, input_names))
        return sorted(found)

    def _describe_directory(
        self, directory: str, entries: dict[str, bool], input_names: set[str]
    ) -> Iterator[UnusedEntries]:
        types = {name: get_entry_type(name, is_directory) for name, is_directory in entries.items()}
        input_types = set(map(types.get, input_names))
        # The outputs of earlier runs are no missing inputs.
        output_types = set(map(types.get, self.output_names.get(directory, ()))) - input_types
        known_names = sorted(self.known_names.get(directory, ()))

        @functools.cache
        def list_next_characters(prefix: str) -> str:
            indices = range(bisect.bisect(known_names, prefix), len(known_names))
            names = map(known_names.__getitem__, indices)
            matches = itertools.takewhile(lambda item: item.startswith(prefix), names)
            return "".join(sorted({item[len(prefix)] for item in matches}))

        for name in filter(is_utf8, entries.keys() - known_names):
            if name[0] == "." or types[name] in output_types or self.is_excluded(f"{directory}/{name}"):
                continue
            index = bisect.bisect(known_names, name)
            neighbors = known_names[max(index - 1, 0) : index + 1]
            prefixes = (os.path.commonprefix([name, item]) for item in neighbors)  # noqa: RUF071
            prefix = max(prefixes, default="")
            is_data = types[name] in input_types or directory in self.listed_directories
            is_project_directory = entries[name] and directory == NOTEBOOK_ROOT  # Such as docs beside data.
            yield UnusedEntries(
                f"{directory}/",
                prefix,
                list_next_characters(prefix),
                types[name],
                affects_full_listing=is_data and directory != NOTEBOOK_ROOT,
                has_input_type=types[name] in input_types and not is_project_directory,
            )
