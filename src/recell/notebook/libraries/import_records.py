"""What the import of each installed package read, listed or probed, as inputs of the cells that use it.

The tracer makes the record when a cell imports the package. It is saved with that cell, because a process
that restores the cell repeats the import unobserved, or was forked after it.
"""

from collections.abc import Iterable, Set

from recell.formats.trace import Observation, ObservationKind, View
from recell.libraries.packages import DISTRIBUTION_SCANNERS
from recell.notebook.state import State
from recell.tracing.locations.paths import iterate_ancestors, strip_selector
from recell.tracing.observations.resolution import Trace, name_path
from recell.tracing.recording.access_log import AccessLog

_PATH_KINDS = (ObservationKind.FILE, ObservationKind.PROBE, ObservationKind.LISTING)


def find_import_observations(log: AccessLog, trace: Trace, view: View) -> dict[str, set[Observation]]:
    """Return the inputs of each import in `log`, except the paths at or below which the cell wrote."""
    if not log.import_paths:
        return {}
    written_paths = {path for item in trace.writes for path in (item.path, *iterate_ancestors(item.path))}
    subjects = {path: name_path(path, log, view) for path in set[str]().union(*log.import_paths.values())}
    observations = [
        item
        for item in select_observations(trace.observations, set[str]().union(*subjects.values()))
        if item.kind is ObservationKind.LISTING or item.subject not in written_paths
    ]
    return {
        owner: select_observations(observations, {item for path in paths for item in subjects[path]})
        for owner, paths in log.import_paths.items()
        if owner not in DISTRIBUTION_SCANNERS
    }


def select_observations(observations: Iterable[Observation], subjects: Set[str]) -> set[Observation]:
    """Return those of `observations` that describe the paths `subjects`."""
    subjects = set(map(_get_path, subjects))
    return {item for item in observations if item.kind in _PATH_KINDS and _get_path(item.subject) in subjects}


def _get_path(subject: str) -> str:
    """The subject of a root ends with a separator, but the directory of its listing does not."""
    return strip_selector(subject).rstrip("/")


class ImportRecords:
    """There is one per process. It has the records of executed and of restored cells."""

    def __init__(self) -> None:
        self._observations: dict[str, dict[tuple[ObservationKind, str], Observation]] = {}

    def add_observations(self, package: str, observations: Iterable[Observation]) -> None:
        for item in observations:
            self._observations.setdefault(package, {})[item.kind, item.subject] = item

    def list_observations(self, packages: Set[str]) -> list[Observation]:
        return [
            item
            for name in self._observations.keys() & packages
            for item in self._observations[name].values()
        ]

    def list_new_subjects(self, packages: Set[str], state: State) -> dict[str, list[str]]:
        """Return `CellRecord.import_subjects` for a cell that follows `state` and used `packages`."""
        new_subjects = {}
        for package in sorted(self._observations.keys() & packages):
            subjects = {_get_path(subject) for _, subject in self._observations[package]}.difference(
                *(origin.record.import_subjects.get(package, ()) for origin in state.library_origins)
            )
            if subjects:
                new_subjects[package] = sorted(subjects)
        return new_subjects
