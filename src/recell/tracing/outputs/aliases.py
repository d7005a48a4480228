"""Finds the paths that are one entry, because symbolic links to directories make them so.

Work whose own accesses meet through a link has that link as an input (output_set.py). Otherwise a link on
the way to an output is no input, so that colleagues whose output directories are links share results. Saved
work is therefore checked before it is reused: its accesses must not meet through the present links either.
"""

import functools
import os
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence

from recell.formats.content import get_digest, get_size
from recell.formats.trace import EffectKind, FileEffect, Observation, ObservationKind
from recell.tracing.files.states import ABSENT, DIRECTORY, matches_probe_state, read_link
from recell.tracing.locations.paths import PathMapper, is_covered, iterate_ancestors, strip_selector
from recell.tracing.outputs.errors import OutputConflictError
from recell.tracing.outputs.permissions import FILE_ONLY
from recell.tracing.outputs.trees import list_kept_paths, map_requests
from recell.tracing.recording.access_log import Write

MAX_LINK_COUNT = 40  # MAXSYMLINKS of Linux
_ENTRY_KINDS = (ObservationKind.FILE, ObservationKind.PROBE, ObservationKind.METADATA)


def iterate_components(path: str) -> Iterator[tuple[str, str]]:
    """Yield each entry that the kernel looks up for the absolute `path`, with its link target or ""."""
    names, directory, link_count = path.split("/")[::-1], "/", 0
    while names and link_count <= MAX_LINK_COUNT:
        name = names.pop()
        if name == "..":
            directory = os.path.dirname(directory)
        elif name not in ("", "."):
            component = os.path.join(directory, name)
            target = os.fsdecode(read_link(component))
            yield component, target
            if target:
                link_count += 1
                names += target.split("/")[::-1]
                directory = "/" if target.startswith("/") else directory
            else:
                directory = component


class LinkResolver:
    """Resolves the directories of `mapper`'s subjects, with one system call for each.

    It makes none in a tree that `changes` remove, unless they create a link.
    """

    def __init__(self, mapper: PathMapper, changes: Sequence[FileEffect | Write] = ()) -> None:
        self._mapper = mapper
        has_links = any(item.kind is EffectKind.SYMLINK for item in changes)
        trees = (item.path for item in changes if item.kind is EffectKind.DELETE and not has_links)
        self._removed_trees = set(filter(None, map(mapper.to_path, trees)))
        self._prefixes = [os.path.realpath(path or "/") + "/" for path in mapper.root_directories.values()]
        self._directories: dict[str, tuple[str, str]] = {"": ("", "")}
        self._is_link: dict[str, bool] = {}
        self._subjects: dict[str, tuple[str, str]] = {}

    def prefetch_parents(self, subjects: Iterable[str]) -> None:
        """Examine the directories of `subjects` with many requests in flight."""
        parents = {
            self._mapper.to_path(item + "/") for item in {item.rpartition("/")[0] for item in subjects}
        }
        paths = list_kept_paths([path for path in parents if path]) - self._is_link.keys()
        directories = [path for path in paths if not is_covered(path, self._removed_trees)]
        self._is_link.update(zip(directories, map(bool, map_requests(read_link, directories)), strict=True))

    def resolve_directory(self, subject: str) -> tuple[str, str]:
        """Return the path of `subject` with only the links to roots resolved, and its physical path."""
        if subject not in self._subjects:
            self._subjects[subject] = self._resolve_path((self._mapper.to_path(subject) or "").rstrip("/"))
        return self._subjects[subject]

    def resolve_entry(self, subject: str) -> tuple[str, str]:
        """As `resolve_directory`, without following the last component."""
        parent, _, name = subject.rpartition("/")
        if name in ("", ".", ".."):
            return self.resolve_directory(subject)
        path, physical_path = self.resolve_directory(parent + "/")
        return f"{path}/{name}", f"{physical_path}/{name}"

    def _resolve_path(self, directory: str) -> tuple[str, str]:
        if directory not in self._directories:
            parent, _, name = directory.rpartition("/")
            path, physical_path = (f"{item}/{name}" for item in self._resolve_path(parent))
            if directory not in self._is_link:
                self._is_link[directory] = not is_covered(directory, self._removed_trees) and bool(
                    read_link(physical_path)
                )
            if self._is_link[directory]:
                physical_path = os.path.realpath(physical_path).rstrip("/")
                if any(prefix.startswith(physical_path + "/") for prefix in self._prefixes):
                    path = physical_path
            self._directories[directory] = path, physical_path
        return self._directories[directory]


def changes_existence(path: str, effect: FileEffect) -> bool:
    return os.path.lexists(path) == (effect.kind is EffectKind.DELETE)


def check_aliases(
    effects: Sequence[FileEffect], observations: Iterable[Observation], resolver: LinkResolver
) -> None:
    """Raise OutputConflictError if one of `effects` changes what its work used under another path."""
    entries = [(*resolver.resolve_entry(effect.path), effect) for effect in effects]
    has_linked_outputs = any(path != physical_path for path, physical_path, _ in entries)
    outputs = {physical_path: (path, effect) for path, physical_path, effect in entries}
    trees = {item: path for path, item, effect in entries if effect.kind is EffectKind.DELETE}
    has_trees = any(not effect.mode & FILE_ONLY for effect in effects if effect.kind is EffectKind.DELETE)
    names = {os.path.basename(path) for path in outputs}
    children = defaultdict[str, list[tuple[str, FileEffect]]](list)

    def check_entry(path: str, physical_path: str, agrees_with: Callable[[FileEffect], bool]) -> None:
        if (output := outputs.get(physical_path)) and output[0] != path and not agrees_with(output[1]):
            raise OutputConflictError(output[0])
        for tree in trees.keys() & iterate_ancestors(physical_path) if trees else ():
            if not is_covered(path, {trees[tree]}):
                raise OutputConflictError(trees[tree])

    for path, physical_path, effect in entries:
        if has_linked_outputs:
            check_entry(path, physical_path, functools.partial(_is_same_entry, effect))
        children[os.path.dirname(physical_path)].append((path, effect))
    for item in observations:
        if item.kind is ObservationKind.LISTING:
            path, physical_path = resolver.resolve_directory(strip_selector(item.subject) + "/")
            check_entry(path, physical_path, lambda other: other.kind is EffectKind.MAKE_DIRECTORY)
            for output_path, effect in children.get(physical_path, ()):
                if os.path.dirname(output_path) != path and changes_existence(output_path, effect):
                    raise OutputConflictError(output_path)
        # Resolving the directory of every input would cost a request for each.
        elif item.kind in _ENTRY_KINDS and (has_trees or item.subject.rpartition("/")[2] in names):
            check_entry(*resolver.resolve_entry(item.subject), functools.partial(_holds_after, item))


def _is_same_entry(first: FileEffect, second: FileEffect) -> bool:
    return (first.kind, first.content) == (second.kind, second.content)


def _holds_after(observation: Observation, effect: FileEffect) -> bool:
    """Return whether `observation` describes the entry that `effect` leaves."""
    if observation.kind is ObservationKind.FILE:
        return effect.kind is EffectKind.WRITE and observation.state == get_digest(effect.content)
    if observation.kind is not ObservationKind.PROBE or effect.kind is EffectKind.SYMLINK:
        return False
    if effect.kind is EffectKind.WRITE:
        return matches_probe_state(observation.state, b"f%d" % get_size(effect.content))
    return matches_probe_state(observation.state, ABSENT if effect.kind is EffectKind.DELETE else DIRECTORY)
