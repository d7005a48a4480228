"""The paths whose state one cell or task has determined, and their final changes."""

import contextlib
import os
import posix
import shutil
import stat
import time
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from recell.formats.trace import EffectKind
from recell.tracing.files.states import get_status, read_link
from recell.tracing.locations.paths import is_covered, is_utf8, iterate_ancestors
from recell.tracing.outputs.aliases import iterate_components
from recell.tracing.outputs.foreign_entries import ForeignEntries
from recell.tracing.outputs.free_space import may_be_truncated
from recell.tracing.outputs.overlay import Overlay
from recell.tracing.outputs.permissions import (
    EXACT_MODE,
    FILE_ONLY,
    HAS_HARD_LINKS,
    KEEPS_MODE,
    ORIGINAL_MODE_SHIFT,
    REPLACES_ENTRY,
    REPLACES_INPUT,
    infer_creation_mode,
)
from recell.tracing.outputs.previous_entries import MAX_CONTENT_SIZE, PreviousEntries
from recell.tracing.recording.access_log import PreviousEntry, Write


class _Output(NamedTuple):
    path: str
    is_new: bool


class OutputSet:
    """Outputs are keyed by physical path, so that aliases through linked directories agree.

    An output is saved under the path that the work used, unless two of its accesses meet through a link, or
    it changes a link that it has followed. Then all outputs are saved under their physical paths, and
    `on_link_use` is called with each path whose links must be inputs, and with its physical path.
    `link_change_times` has the monotonic time at which each link was last replaced or removed.

    `change_times` has the monotonic time of the last change of each, by the path that the work used.
    `creation_times` has that of the first change of those that did not exist.
    `copy_destinations` says where to copy a physical path before it first becomes an output.
    `on_change` is called with each path that is about to change, or with "" if any may.
    `list_writes` puts a directory of each file system that has written files in `directories_by_device`,
    and one that has a file which a quota may have truncated in `suspect_directories`. It puts the sizes and
    permissions of the written files in `file_sizes` and `file_modes`.
    """

    def __init__(
        self, overlay: Overlay, temporary_prefix: str, previous_entries: PreviousEntries | None
    ) -> None:
        self._previous_entries = previous_entries
        self.change_times: dict[str, float] = {}
        self.creation_times: dict[str, float] = {}
        self.on_change: Callable[[str], None] = lambda path: None
        self.on_link_use: Callable[[str, str], None] = lambda path, physical_path: None
        self.link_change_times: dict[str, float] = {}
        self.directories_by_device: dict[int, str] = {}
        self.suspect_directories: dict[int, str] = {}
        self.copy_destinations: dict[str, str] = {}
        self.file_sizes: set[int] = set()
        self.file_modes: set[int] = set()
        self.has_made_hard_links = False
        self._assigned_modes: set[tuple[int, int]] = set()
        self._temporary_prefix = temporary_prefix
        self._overlay = overlay
        self.foreign_entries = ForeignEntries(overlay.locate)
        self._outputs: dict[str, _Output] = {}
        self._names: dict[str, set[str]] = {}
        self._cleared_trees: set[str] = set()
        self._untraced_removals: set[str] = set()
        self._physical_directories: dict[str, str] = {}
        self._link_targets: dict[str, str] = {}  # Of the links that lead to the resolved directories.
        self._parent_paths: dict[str, set[str]] = {}  # How the work named each parent of an output.
        self._uses_physical_paths = False
        # The paths that were removed, or were the destination of a rename or link, with the types they had.
        self._replaced_types: dict[str, set[int]] = {}

    def __bool__(self) -> bool:
        return bool(self._outputs)

    def resolve_directory(self, path: str) -> str:
        """Return the physical path of the directory `path`."""
        if not self._physical_directories and _is_physical(path) and path not in self._overlay:
            # This is the only directory of most tasks, and costs three system calls whatever its depth.
            self._physical_directories = {item: item for item in (path, *iterate_ancestors(path), "/")}
        if path not in self._physical_directories:
            physical_path = self.resolve_parents(path) if path.strip("/") else path
            if os.path.islink(self._overlay.locate(physical_path)):
                links = {link: target for link, target in iterate_components(physical_path) if target}
                self._link_targets, physical_path = links | self._link_targets, os.path.realpath(path)
            if not os.path.isdir(self._overlay.locate(physical_path)):
                return physical_path
            self._physical_directories[path] = physical_path
        return self._physical_directories[path]

    def resolve_parents(self, path: str) -> str:
        """Return the physical path of `path`, without following its last component."""
        directory, _, name = path.rpartition("/")
        return f"{self.resolve_directory(directory or '/').rstrip('/')}/{name}"

    def locate(self, path: str) -> str:
        """Return the real path that holds the state of `path`."""
        return self._overlay.locate(self.resolve_parents(path)) if self._outputs else path

    def add_untraced_removal(self, path: str) -> None:
        """Capture the entries below `path`, which are about to be removed by calls that are not observed."""
        for link in [link for link in self._link_targets if is_covered(link, {self.resolve_parents(path)})]:
            self._prepare_link_change(link)
        root = self.resolve_parents(path)
        for physical_path in [item for item in self._outputs if item.startswith(root + "/")]:
            self.foreign_entries.add_removal(physical_path, get_status(physical_path, follow_symlinks=False))
        if self._previous_entries:
            from recell.tracing.outputs.trees import list_removals, map_requests

            paths = list(list_removals([self.resolve_parents(path)], ()))
            self._untraced_removals.update(paths)
            map_requests(self._previous_entries.capture_entry, paths)

    def add_update(self, path: str, status: os.stat_result) -> None:
        """Capture `path`, which is about to be opened for an update. It may only be read, so not if large."""
        if self._previous_entries and status.st_size <= MAX_CONTENT_SIZE:
            self._previous_entries.capture_entry(self.resolve_parents(path))

    def get_previous_entries(self, updated_paths: Iterable[str]) -> dict[str, PreviousEntry]:
        """Return what the outputs and the updates of `updated_paths` replaced."""
        entries = self._previous_entries.entries if self._previous_entries else {}
        paths = entries.keys() & self._outputs.keys() | entries.keys() & self._untraced_removals
        paths |= entries.keys() & map(self.resolve_parents, updated_paths)
        return {path: entries[path] for path in filter(is_utf8, paths)}

    def add_entry(self, path: str, is_new: bool | None = None) -> None:
        """Record that `path` is about to be replaced by another entry, or opened if `is_new` is given."""
        self.on_change(path)
        self._add_output(path, not self._add_replacement(path) if is_new is None else is_new)
        self.foreign_entries.add_entry(self.resolve_parents(path))

    def add_directory(self, path: str) -> None:
        """Record that `path` is about to be a directory, whether or not it is one now."""
        status = get_status(self.locate(path), follow_symlinks=False)
        if status is None:
            self.add_entry(path, is_new=True)
        elif not stat.S_ISLNK(status.st_mode):
            self._add_output(path, is_new=False)
            self.foreign_entries.add_entry(self.resolve_parents(path))

    def add_removal(self, path: str) -> None:
        self.on_change(path)
        status = self._add_replacement(path)
        self._add_output(path, is_new=False)
        self.foreign_entries.add_removal(self.resolve_parents(path), status)

    def add_mode_change(self, status: os.stat_result, mode: int) -> None:
        """Record that the output with `status` is about to get the permissions `mode`."""
        self._assigned_modes.add((status.st_ino, mode))

    def clear_tree(self, path: str) -> None:
        """Record the removal of the directory `path`, which determines everything below it."""
        self.add_removal(path)
        self._cleared_trees.add(self.resolve_parents(path))

    def discard_tree_removals(self) -> None:
        """Do not repeat the removals so far, which took effect: other work may fill those trees again."""
        self._cleared_trees.clear()

    def has_visible_changes(self) -> bool:
        """Return whether there are outputs, other than in temporary trees that were removed again."""
        return not all(self.is_temporary(item.path) for item in self._outputs.values())

    def is_determined(self, path: str) -> bool:
        if not self._outputs:
            return False
        output = self._outputs.get(physical_path := self.resolve_parents(path))
        if output and output.path != path:
            self._add_alias(path, physical_path)
        if is_determined := self.is_cleared(path) or output is not None:
            self.foreign_entries.check_entry(physical_path, is_output=output is not None)
        return is_determined

    def check_entries(self, directory: str, names: Iterable[str]) -> None:
        """The work has found `names` in the physical `directory`, which is in a tree that it has cleared."""
        for name in names:
            path = f"{directory}/{name}"
            self.foreign_entries.check_entry(path, is_output=path in self._outputs)

    def is_cleared(self, path: str) -> bool:
        if not self._cleared_trees:
            return False
        physical_path = self.resolve_parents(path)
        trees = self._cleared_trees.intersection((physical_path, *iterate_ancestors(physical_path)))
        if any(self._outputs[tree].path + physical_path.removeprefix(tree) != path for tree in trees):
            self._add_alias(path, physical_path)
        return bool(trees)

    def is_temporary(self, path: str) -> bool:
        """Return whether `path` is in a tree that the work created in TMPDIR and removed again."""
        tree = self.find_temporary_tree(self.resolve_parents(path)) if self._outputs else None
        return tree is not None and not os.path.lexists(self._overlay.locate(tree))

    def find_temporary_tree(self, path: str) -> str | None:
        """Return the entry of TMPDIR that the work created and that holds the physical `path`, if any."""
        if not path.startswith(self._temporary_prefix):
            return None
        tree = self._temporary_prefix + path.removeprefix(self._temporary_prefix).partition("/")[0]
        return tree if tree in self._outputs and self._outputs[tree].is_new else None

    def list_new_paths(self) -> list[str]:
        """Return the outputs that did not exist before, except those inside another such output."""
        paths = {path for path, is_new in self._outputs.values() if is_new}
        return [path for path in paths if os.path.dirname(path) not in paths]

    def list_created_paths(self) -> set[str]:
        """Return the physical paths of the outputs that did not exist before."""
        return {path for path, output in self._outputs.items() if output.is_new}

    def list_hard_links(self) -> dict[str, os.stat_result]:
        """If the work made hard links, return its files that have several names. No effect describes that."""
        return {
            self._get_saved_path(path): status
            for path in (self._outputs if self.has_made_hard_links else ())
            if (status := get_status(self._overlay.locate(path), follow_symlinks=False))
            if stat.S_ISREG(status.st_mode) and status.st_nlink > 1
        }

    def get_names(self, directory: str) -> set[str]:
        """Return the names of the outputs in `directory`."""
        if not self._outputs:
            return set()
        physical_path = self.resolve_directory(directory)
        if self._parent_paths.get(physical_path, set()) - {directory}:
            self._add_alias(directory + "/", physical_path + "/")
        return self._names.get(physical_path, set())

    def list_retargeted_links(self) -> list[str]:
        """Return the links that other processes have changed since the work followed them."""
        return [
            link
            for link, target in self._link_targets.items()
            if read_link(self._overlay.locate(link)) != os.fsencode(target)
        ]

    def list_writes(
        self, consumed_paths: Sequence[str] = (), has_set_attributes: bool = False
    ) -> list[Write]:
        """Return the changes that lead to the present state, parents first.

        The files at the physical `consumed_paths`, which replace inputs, come last and in that order.
        If the work `has_set_attributes` through a descriptor, any file's mode may be its choice.
        """
        replacements: dict[str, Write | None] = dict.fromkeys(consumed_paths)
        writes, links = [], set[str]()
        for output in self._outputs.values() if self._link_targets and not self._uses_physical_paths else ():
            self.is_cleared(output.path)  # Its tree may have been removed under another path since.
        for physical_path, (_, is_new) in sorted(self._outputs.items()):
            if links and is_covered(physical_path, links):  # A link has replaced its directory.
                continue
            path = self._get_saved_path(physical_path)
            self.foreign_entries.check_entry(physical_path, is_output=True)
            location = self._overlay.locate(physical_path)
            status = get_status(location, follow_symlinks=False)
            types = self._replaced_types.get(physical_path, set())
            is_deleted = physical_path in self._cleared_trees if status else not self.is_temporary(path)
            if status and any(stat.S_ISDIR(item) != stat.S_ISDIR(status.st_mode) for item in types):
                is_deleted = True
            if is_deleted and self._cleared_trees.isdisjoint(iterate_ancestors(physical_path)):
                is_tree = physical_path in self._cleared_trees or stat.S_IFDIR in types
                writes.append(Write(EffectKind.DELETE, path, mode=0 if is_tree else FILE_ONLY))
            if status and stat.S_ISDIR(status.st_mode):
                mode = self._get_mode(status, location != physical_path)
                is_default = not (is_new or mode & EXACT_MODE) or mode == 0o777
                writes.append(Write(EffectKind.MAKE_DIRECTORY, path, mode=0 if is_default else mode))
            elif status and stat.S_ISLNK(status.st_mode):
                links.add(physical_path)
                writes.append(Write(EffectKind.SYMLINK, path, os.readlink(location)))
            elif status and stat.S_ISREG(status.st_mode):
                mode = self._get_mode(status, location != physical_path)
                if physical_path in self._replaced_types:
                    mode |= REPLACES_ENTRY | (status.st_mode & 0o777) << ORIGINAL_MODE_SHIFT
                elif not (mode & EXACT_MODE or mode == 0o666 or has_set_attributes):
                    mode |= KEEPS_MODE
                if self.has_made_hard_links and status.st_nlink > 1:
                    mode |= HAS_HARD_LINKS
                self.file_sizes.add(status.st_size)
                self.file_modes.add(stat.S_IMODE(status.st_mode))
                self.directories_by_device[status.st_dev] = os.path.dirname(path)
                if may_be_truncated(status.st_size):
                    self.suspect_directories[status.st_dev] = os.path.dirname(path)
                if physical_path in replacements:
                    replacements[physical_path] = Write(
                        EffectKind.WRITE, path, location, mode | REPLACES_INPUT
                    )
                else:
                    writes.append(Write(EffectKind.WRITE, path, location, mode))
        return [*writes, *filter(None, replacements.values())]

    def _get_mode(self, status: os.stat_result, is_staged: bool) -> int:
        if (status.st_ino, stat.S_IMODE(status.st_mode)) in self._assigned_modes:
            return EXACT_MODE | stat.S_IMODE(status.st_mode)
        return (is_staged and self._overlay.get_mode(status)) or infer_creation_mode(status)

    def _add_replacement(self, path: str) -> os.stat_result | None:
        """Record the type of the entry that is about to leave `path`, and return its status."""
        types = self._replaced_types.setdefault(self.resolve_parents(path), set())
        if status := get_status(self.locate(path), follow_symlinks=False):
            types.add(stat.S_IFMT(status.st_mode))
            if stat.S_ISLNK(status.st_mode):
                self._prepare_link_change(self.resolve_parents(path))
        return status

    def _prepare_link_change(self, link: str) -> None:
        self.link_change_times[link] = time.monotonic()
        if link in self._link_targets and any(path != item.path for path, item in self._outputs.items()):
            self._use_physical_paths()
        self._link_targets.pop(link, None)
        self._physical_directories.clear()

    def _add_alias(self, path: str, physical_path: str) -> None:
        """Record that `path` leads to an output which the work has named by another path."""
        self._use_physical_paths()
        if path != physical_path:
            self.on_link_use(path, physical_path)

    def _use_physical_paths(self) -> None:
        if not self._uses_physical_paths:
            self._uses_physical_paths = True
            for physical_path, output in list(self._outputs.items()):
                self._add_alias(output.path, physical_path)

    def _get_saved_path(self, physical_path: str) -> str:
        is_physical = self._uses_physical_paths and is_utf8(physical_path)
        return physical_path if is_physical else self._outputs[physical_path].path

    def _add_output(self, path: str, is_new: bool) -> None:
        physical_path = self.resolve_parents(path)
        if self._uses_physical_paths:
            self._add_alias(path, physical_path)
        elif self._link_targets:
            self.is_determined(path)  # It may be an alias.
        if self._previous_entries:
            self._previous_entries.capture_entry(physical_path)
        if destination := self.copy_destinations.pop(physical_path, ""):
            with contextlib.suppress(OSError):  # The reader checks the copy's digest.
                os.makedirs(os.path.dirname(destination), 0o700, exist_ok=True)
                shutil.copyfile(physical_path, destination)
        self.change_times[path] = time.monotonic()
        if is_new:
            self.creation_times.setdefault(path, self.change_times[path])
        self._outputs.setdefault(physical_path, _Output(path, is_new))
        directory, name = os.path.split(physical_path)
        self._names.setdefault(directory, set()).add(name)
        self._parent_paths.setdefault(directory, set()).add(os.path.dirname(path))


def _is_physical(directory: str) -> bool:
    """Return whether Linux confirms that `directory` exists and has no symbolic link in its path."""
    try:
        descriptor = posix.open(directory, os.O_PATH | os.O_DIRECTORY)
        try:
            return posix.readlink(f"/proc/self/fd/{descriptor}") == directory
        finally:
            os.close(descriptor)
    except (AttributeError, OSError):
        return False
