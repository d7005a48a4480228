"""Comparing the files that a cell read with those that the cells above it leave in a top-to-bottom run."""

import functools
from collections.abc import Callable, Iterable

from recell.formats.content import Content, ContentStore
from recell.formats.records import load_record
from recell.formats.trace import EffectKind, Effects, FileEffect, Observation, ObservationKind
from recell.notebook.cell_sequence import Step
from recell.tracing.files.checks import group_by_directory
from recell.tracing.files.states import select_listed_names
from recell.tracing.locations.paths import is_covered, split_listing_subject, strip_selector

_DELETED = FileEffect(EffectKind.DELETE, "")


class _WrittenFiles:
    """The last effect on each path, after the Effects records `contents`."""

    def __init__(self, store: ContentStore, contents: Iterable[Content]) -> None:
        self._entries: dict[str, FileEffect] = {}
        self._deleted_trees: set[str] = set()
        effects = [item for content in contents for item in load_record(store, content, Effects).files]
        for effect in reversed(effects):
            if effect.kind is EffectKind.DELETE:
                self._deleted_trees.add(effect.path)
            elif not is_covered(effect.path, self._deleted_trees):
                self._entries.setdefault(effect.path, effect)
        self.names_by_directory = group_by_directory([*self._entries, *self._deleted_trees])

    def get_effect(self, path: str) -> FileEffect | None:
        return self._entries.get(path) or (_DELETED if is_covered(path, self._deleted_trees) else None)


_load_written_files: Callable[..., _WrittenFiles] = functools.lru_cache(maxsize=4)(_WrittenFiles)


def list_rewritten_inputs(
    store: ContentStore, step: Step, steps_above: Iterable[Step], earlier_steps: Iterable[Step]
) -> list[str]:
    """Return the inputs of `step`, which ran after `earlier_steps`, that `steps_above` leave otherwise."""
    expected_contents, actual_contents = (
        tuple(filter(None, (item.cell.entry.effects for item in steps)))
        for steps in (steps_above, earlier_steps)
    )
    if expected_contents in ((), actual_contents):
        return []
    expected, actual = (_load_written_files(store, item) for item in (expected_contents, actual_contents))
    observations = load_record(store, step.cell.entry.observations, list[Observation])
    return sorted(
        {strip_selector(item.subject) for item in observations if _has_changed(item, expected, actual)}
    )


def _has_changed(observation: Observation, expected: _WrittenFiles, actual: _WrittenFiles) -> bool:
    if observation.kind is not ObservationKind.LISTING:
        return expected.get_effect(observation.subject) not in (None, actual.get_effect(observation.subject))
    directory, pattern, excluded_names = split_listing_subject(observation.subject)
    directory = directory.rstrip("/")
    names = [name for files in (expected, actual) for name in files.names_by_directory.get(directory, ())]
    for name in select_listed_names(names, pattern, excluded_names):
        effect, actual_effect = (files.get_effect(f"{directory}/{name}") for files in (expected, actual))
        if effect is not None and (actual_effect is None or actual_effect.kind is not effect.kind):
            return True
    return expected.get_effect(directory) is _DELETED and actual.get_effect(directory) is not _DELETED
