"""The inputs that a checkpoint recorded, and the one rule for whether a lazy value may read an input now.

An input that the run observed must have the observed state. Any other must be provably older than the commit
(file_ages.py). These classes need no session, so a pickle can carry them to any process.
"""

import bisect
import itertools
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, fields
from typing import NamedTuple

from recell.client.file_ages import has_recorded_file, is_unchanged_path
from recell.client.hdf5_links import list_linked_files
from recell.cluster.process_store import get_process_store
from recell.fingerprint.files import get_file_states, has_file_resolver
from recell.formats.cached_property import cached_property
from recell.formats.content import NO_CONTENT, Content
from recell.formats.errors import InputChangedError
from recell.formats.trace import Observation, ObservationKind
from recell.formats.volatility import VolatileKind
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.states import ABSENT, ABSENT_OR_DIRECTORY, ABSENT_OR_FILE, DIRECTORY
from recell.tracing.locations.paths import (
    MODULE_SEARCH_PATTERNS,
    PathMapper,
    is_covered,
    split_listing_subject,
)
from recell.tracing.scope import mark_volatile, suspend_tracing

SAVED_VERSION_REASON = "read a saved version of "
PATH_KINDS = (ObservationKind.FILE, ObservationKind.PROBE, ObservationKind.LINK, ObservationKind.METADATA)
URL_KINDS = (ObservationKind.URL, ObservationKind.URL_LISTING)

_digests = FileDigests()


class Version(NamedTuple):
    """`state` is a digest or ABSENT. `content` is set if the notebook wrote the file.

    `signature` is that of the file that the run read.
    """

    state: bytes
    content: Content = NO_CONTENT
    signature: bytes = b""


UNKNOWN_VERSION = Version(b"unknown")


class Input(NamedTuple):
    """What an observation is about. `name` is an absolute path, a URL or the name of a variable.

    `selector` is the pattern of a listing, or the field of a METADATA observation.
    """

    kind: ObservationKind
    name: str
    selector: str = ""


def identify_input(item: Observation, mapper: PathMapper) -> Input | None:
    """Return None for what identifies code or libraries, which have checks of their own."""
    if item.kind in PATH_KINDS:
        field_name = item.state.partition(b"=")[0].decode() if item.kind is ObservationKind.METADATA else ""
        return Input(item.kind, mapper.to_path(item.subject) or item.subject, field_name)
    if item.kind is ObservationKind.LISTING:
        subject, pattern, excluded_names = split_listing_subject(item.subject)
        if pattern not in MODULE_SEARCH_PATTERNS:
            return Input(item.kind, mapper.to_path(subject) or subject, "/".join([pattern, *excluded_names]))
    elif item.kind in URL_KINDS or item.kind is ObservationKind.ENVIRONMENT_VARIABLE:
        return Input(item.kind, item.subject)
    return None


def read_file_states(paths: Sequence[str]) -> list[bytes]:
    """Return the digest of each regular file among `paths`, and otherwise ABSENT, whatever is assumed."""
    with suspend_tracing():
        files = list(filter(os.path.isfile, paths))
        if has_file_resolver():  # It shares digests among processes.
            states = get_file_states(files)
        else:
            states = [item.digest if item else ABSENT for item in _digests.get_versions(files)]
    found = dict(zip(files, states, strict=True))
    return [found.get(path, ABSENT) for path in paths]


@dataclass(eq=False)
class RecordedFiles:
    """`versions` is by absolute path, and `states` has the other observations.

    `commit_time` is 0 if the times of this site's files say nothing about the run, as for an import.
    `other_roots` stand for other directories than in the run, such as a colleague's copy of the project. An
    old file in one is the run's only beside a file that the run read, as behind a link to shared data.
    """

    versions: dict[str, Version]
    commit_time: float
    notebook_directory: str = ""
    other_roots: tuple[str, ...] = ()
    states: dict[Input, bytes] = field(default_factory=dict)

    __recell_immutable__ = True

    def __reduce__(self) -> tuple[object, ...]:
        return RecordedFiles, tuple(getattr(self, item.name) for item in fields(self))

    @cached_property
    def _sorted_paths(self) -> list[str]:
        return sorted(path for path, version in self.versions.items() if version.state)

    def iterate_files(self, directory: str) -> Iterator[str]:
        """Yield the recorded files under `directory` that existed."""
        paths, prefix = self._sorted_paths, f"{directory}/"
        following = map(paths.__getitem__, range(bisect.bisect_left(paths, prefix), len(paths)))
        return itertools.takewhile(lambda path: path.startswith(prefix), following)

    def find_version(self, path: str) -> Version | None:
        return self.versions.get(path) or self.versions.get(self.resolve_links(path))

    def resolve_links(self, path: str) -> str:
        """Return the real path of `path` if its links led there in the run too, and otherwise `path`."""
        with suspend_tracing():
            if (real_path := os.path.realpath(path)) == path:
                return path
            return real_path if is_unchanged_path(path, self.commit_time, "", None) else path

    def is_old(self, path: str) -> bool:
        def list_signatures(directory: str) -> Iterable[tuple[str, bytes]]:
            pairs = ((item, self.versions[item].signature) for item in self.iterate_files(directory))
            return (pair for pair in pairs if pair[1])

        with suspend_tracing():
            if is_covered(path, self.other_roots):
                directory = path if os.path.isdir(path) else os.path.dirname(path)
                if directory in self.other_roots or not has_recorded_file(directory, list_signatures):
                    return False
            return is_unchanged_path(path, self.commit_time, self.notebook_directory, list_signatures)

    def check_files(self, paths: Sequence[str]) -> None:
        """Raise InputChangedError unless each of `paths` may be read now."""
        versions = {path: self.find_version(path) for path in paths}
        recorded = [path for path, version in versions.items() if version]
        states = dict(zip(recorded, read_file_states(recorded), strict=True))
        for path, version in versions.items():
            if not _accepts_file(version, states.get(path, ABSENT), lambda: self.is_old(path)):  # noqa: B023
                raise InputChangedError(path)

    def accepts_input(self, item: Input, state: bytes) -> bool:
        """Return whether a task may have found `state`. The task must have ended."""
        kind, name, _ = item
        if kind is ObservationKind.FILE:
            return _accepts_file(self.find_version(name), state, lambda: self.is_old(name))
        if kind is ObservationKind.ENVIRONMENT_VARIABLE:
            return self.states.get(item, state) == state
        if kind in URL_KINDS:  # Nothing proves the age of an object that the run never read.
            return self.states.get(item) == state
        if kind is ObservationKind.PROBE:
            if state in (ABSENT_OR_FILE, ABSENT_OR_DIRECTORY):  # The task was about to create it.
                return True
            if state == DIRECTORY and any(self.iterate_files(name)):
                return True
            if version := self.find_version(name):
                return _accepts_file(
                    version, state and read_file_states([name])[0], lambda: self.is_old(name)
                )
        return self.states.get(item) == state or self.is_old(name)


def _accepts_file(version: Version | None, state: bytes, is_old: Callable[[], bool]) -> bool:
    """A file that the run found absent may have been written afterwards, by work that has no record."""
    if version and version.state == state:
        return True
    return (version is None or version.state == ABSENT) and is_old()


@dataclass
class RecordedFile:
    """One file that a value opens by itself. It has no `version` if the run never read it."""

    path: str
    files: RecordedFiles

    def check_file(self) -> None:
        self.files.check_files([self.path])
        with suspend_tracing():
            linked_paths = list_linked_files(self.path)
        self.files.check_files(linked_paths)


@dataclass
class RecordedDirectory:
    """As RecordedFiles, for one Zarr store. The paths are relative to its root, and begin with "./"."""

    versions: dict[str, Version]
    commit_time: float
    notebook_directory: str = ""
    is_in_other_root: bool = False

    def get_replacement(self, root: str, relative_path: str) -> bytes | None:
        def list_signatures(directory: str) -> Iterable[tuple[str, bytes]]:
            pairs = ((root + name[1:], item.signature) for name, item in self.versions.items())
            return (pair for pair in pairs if pair[1] and pair[0].startswith(f"{directory}/"))

        def is_old() -> bool:
            if self.is_in_other_root and not has_recorded_file(root, list_signatures):
                return False
            return is_unchanged_path(path, self.commit_time, self.notebook_directory, list_signatures)

        version = self.versions.get(f"./{relative_path}")
        with suspend_tracing():
            root = os.path.abspath(root)
            path = os.path.join(root, relative_path)
            state = read_file_states([path])[0] if version else ABSENT
            if _accepts_file(version, state, is_old):
                return b"" if version and not state else None
        if not (version and version.content):
            raise InputChangedError(path)
        mark_volatile(SAVED_VERSION_REASON + root, VolatileKind.EXTERNAL_ACCESS)
        return bytes(get_process_store().get([version.content])[0][0])
