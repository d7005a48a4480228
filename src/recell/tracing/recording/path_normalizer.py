"""Normalizing the paths of one cell or task, and telling literal absolute paths from relative ones."""

import os
import re
from collections.abc import Callable

from recell.tracing.files.states import read_link
from recell.tracing.locations.paths import (
    NOTEBOOK_ROOT,
    find_named_ancestors,
    is_notebook_relative,
    is_utf8,
    iterate_ancestors,
)
from recell.tracing.observations.identity import DIRECTORY_NAME
from recell.tracing.outputs.accounts import UNREACHABLE_ROOT_NAME
from recell.tracing.outputs.aliases import MAX_LINK_COUNT, iterate_components
from recell.tracing.outputs.output_set import OutputSet
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind
from recell.tracing.recording.policy import PathPolicy

_INSTALLED_MODULE = re.compile(r"/(?:site|dist)-packages/(?!recell/)([A-Za-z]\w*)(?:/__init__)?\.py$")


class PathNormalizer:
    """Adds to `log` how the work spelled its paths, which decides what they name in a notebook's copy.

    A normalized path omits the components before "..". `on_component` is called with each of them, since
    the path names another file if one becomes a link or gets another target. While `is_suspended`, how a
    path reaches its file is not recorded.
    """

    def __init__(
        self, policy: PathPolicy, outputs: OutputSet, log: AccessLog, on_component: Callable[[str], None]
    ) -> None:
        self.is_suspended = False
        self.on_library_file: Callable[[str], None] = lambda path: None
        self.on_library_directory: Callable[[str], None] = lambda path: None
        self._on_component = on_component
        self._literal_components: set[str] = set()
        self._relative_components: set[str] = set()
        self.has_made_symlinks = False
        # The real path for each use of a substitute working directory (view.py).
        self.unreachable_paths: list[str] = []
        self._policy, self._outputs, self._log = policy, outputs, log
        self._absolute_paths: set[str] = set()
        self._relative_paths: set[str] = set()
        self._absolute_links: dict[tuple[str, bool], bool] = {}
        self._latest_literal = ""
        self._literal_inputs: set[str] = set()
        self._natively_opened_paths: set[str] = set()

    def normalize_path(self, path: str, working_directory: str = "") -> str | None:
        """Return the normalized absolute form of `path`, or None if it is not tracked."""
        normalized = self._normalize_path(path, working_directory)
        if normalized and self.has_made_symlinks:
            return self.follow_own_links(normalized, follows_last=False)
        return normalized

    def normalize_link_target(self, path: str) -> str | None:
        """As `normalize_path`, for the target of the link `path`, which was just normalized.

        A relative target of a relative `path` stays relative, since it is another file in a notebook's copy.
        """
        if os.path.islink(physical_path := os.path.realpath(path)):  # The links form a loop.
            return None
        prefix, directory = self._policy.notebook_prefix, os.path.dirname(path)
        if path != self._latest_literal and (path.startswith(prefix) or path in self._log.anchors):
            directory = os.path.relpath(directory, prefix)
        target = os.path.join(directory, os.fsdecode(read_link(self._outputs.locate(path))))
        normalized = self.normalize_path(target, prefix[:-1])
        return normalized if normalized not in (None, path) else self.normalize_path(physical_path)

    def follow_own_links(self, path: str, follows_last: bool = True) -> str:
        """Replace the symbolic links in `path` that the work made. They may not exist before its next run."""
        for _ in range(MAX_LINK_COUNT * self.has_made_symlinks):
            own_paths = filter(
                self._outputs.is_determined, (*[path] * follows_last, *iterate_ancestors(path))
            )
            if not (
                link := next((item for item in own_paths if os.path.islink(self._outputs.locate(item))), "")
            ):
                break
            target = os.readlink(self._outputs.locate(link)) + path.removeprefix(link)
            if not (target_path := self._normalize_path(target, os.path.dirname(link))):
                break
            path = target_path
        return path

    def add_directory_change(self, path: str, working_directory: str) -> None:
        """Record the links in `path`, which the work enters: later paths start from the physical one."""
        if self._add_components(path, working_directory):
            physical_path = os.path.realpath(os.path.join(working_directory, path))
            if f"{physical_path}/".startswith(self._policy.notebook_prefix):
                self._log.notes.add(Note(NoteKind.LOCATION))

    def add_followed_links(self, path: str, physical_path: str) -> None:
        """Report the components of the parent of `path`, through which it names `physical_path`."""
        directory, working_directory = os.path.dirname(path), self._policy.notebook_prefix[:-1]
        key = directory, is_relative = directory, path in self._relative_paths
        if key not in self._absolute_links:
            self._absolute_links[key] = False  # Reporting a component may lead here again.
            self._absolute_links[key] = self._report_components(
                os.path.relpath(directory, working_directory or "/") if is_relative else directory,
                working_directory,
            )
        if self._absolute_links[key] or (not is_relative and path in self._absolute_paths):
            self._absolute_paths.add(physical_path)
        elif is_relative:
            self._relative_paths.add(physical_path)
            self._anchor_path(physical_path, working_directory)

    def add_input(self, path: str) -> None:
        """Record that `path`, which was just normalized, may be an input under that spelling."""
        if path == self._latest_literal:
            self._literal_inputs.add(path)

    def add_open(self, path: str, flags: int) -> None:
        self.add_input(path)
        if not flags & os.O_CLOEXEC:  # Python always sets it.
            self._natively_opened_paths.update([path], iterate_ancestors(path))

    def add_probe(self, path: str) -> None:
        # HDF5 examines the absolute form of the relative path that it opened, and of its parents.
        if path not in self._natively_opened_paths:
            self.add_input(path)

    def complete_log(self) -> None:
        self._log.denied_path = self._log.denied_path or next(iter(self.unreachable_paths), "")
        components = self._literal_components - self._relative_components
        paths = (self._absolute_paths | components) - self._relative_paths
        self._log.literal_paths = {path for path in paths if path.startswith(self._policy.notebook_prefix)}
        self._log.dual_paths = self._literal_inputs & self._relative_paths

    def _normalize_path(self, path: str, working_directory: str) -> str | None:
        is_relative = not path.startswith("/")
        if is_relative:
            self._add_named_ancestors(path, working_directory)
        prefix, separator, _ = f"/{path}/".rpartition("/../")
        has_absolute_link = bool(separator) and self._add_components(f"{prefix}/.."[1:], working_directory)
        if is_relative:
            path = f"{working_directory}/{path}"
        if "/.." in path:
            prefix, separator, suffix = (path + "/").rpartition("/../")
            path = f"{os.path.realpath(prefix + separator)}/{suffix}" if separator else path
        path = os.path.normpath(path).replace("//", "/")
        _, is_unreachable, real_path = path.partition(UNREACHABLE_ROOT_NAME)
        if is_unreachable:
            if not self._policy.is_tracked(real_path):
                return None
            self.unreachable_paths.append(real_path or "/")
            return path
        if not self._policy.is_tracked(path):
            if self._log.commands and (match := _INSTALLED_MODULE.search(path)):
                # A Python subprocess has no import hooks.
                self._log.notes.add(Note(NoteKind.SUBPROCESS_IMPORT, match[1]))
            if not self.is_suspended and self._policy.is_library_file(f"{path}/") and is_utf8(path):
                is_file = self._policy.is_library_file(path)
                (self.on_library_file if is_file else self.on_library_directory)(path)
            return None
        if not is_utf8(path):
            self._log.mark_volatile(f"used the path {path!a}, which is not valid UTF-8")
            return None
        is_relative &= not has_absolute_link
        is_literal = not is_relative or self._is_literal_directory(working_directory)
        (self._absolute_paths if is_literal else self._relative_paths).add(path)
        self._latest_literal = path if is_literal else ""
        if is_relative:
            self._anchor_path(path, working_directory)
        return path

    def _is_literal_directory(self, directory: str) -> bool:
        return directory in self._absolute_paths and directory.startswith(self._policy.notebook_prefix)

    def _anchor_path(self, path: str, working_directory: str) -> None:
        policy = self._policy
        if not path.startswith(policy.notebook_prefix) and (
            working_directory in self._log.anchors
            or is_notebook_relative(working_directory, policy.notebook_prefix, policy.working_directory)
        ):
            self._log.anchors[path] = NOTEBOOK_ROOT

    def _add_named_ancestors(self, path: str, working_directory: str) -> None:
        prefix = self._policy.notebook_prefix
        if not self.is_suspended and (".." in path or not f"{working_directory}/".startswith(prefix)):
            for ancestor in find_named_ancestors(path, working_directory, prefix[:-1]):
                self._log.notes.add(Note(NoteKind.IDENTITY, DIRECTORY_NAME + ancestor))

    def _add_components(self, path: str, working_directory: str) -> bool:
        return not self.is_suspended and self._report_components(path, working_directory)

    def _report_components(self, path: str, working_directory: str) -> bool:
        """Report the components that resolving `path` traverses. Return whether a link is absolute."""
        is_literal = path.startswith("/") or self._is_literal_directory(working_directory)
        has_absolute_link = False
        # After `chdir` through a link, `working_directory` has that link.
        for component, target in iterate_components(os.path.join(working_directory or "/", path)):
            is_input = target or not f"{working_directory}/".startswith(f"{component}/")
            is_real = is_utf8(component) and UNREACHABLE_ROOT_NAME not in component
            if is_input and is_real and self._policy.is_tracked(component):
                if is_literal or has_absolute_link:
                    self._literal_components.add(component)
                else:
                    self._relative_components.add(component)
                    if not self._policy.contains_root(component):
                        self._anchor_path(component, working_directory)
                self._on_component(component)
            has_absolute_link |= target.startswith("/")
        return has_absolute_link
