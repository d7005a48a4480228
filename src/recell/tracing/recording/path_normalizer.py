"""Normalizing the paths of one cell or task, and telling literal absolute paths from relative ones."""

import os
import re

from recell.tracing.locations.paths import NOTEBOOK_ROOT, is_notebook_relative, is_utf8, iterate_ancestors
from recell.tracing.outputs.accounts import UNREACHABLE_ROOT_NAME
from recell.tracing.outputs.output_set import OutputSet
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind
from recell.tracing.recording.policy import PathPolicy

_MAX_LINK_DEPTH = 8
_INSTALLED_MODULE = re.compile(r"/(?:site|dist)-packages/(?!recell/)([A-Za-z]\w*)(?:/__init__)?\.py$")


class PathNormalizer:
    """Adds to `log` how the work spelled its paths, which decides what they name in a notebook's copy."""

    def __init__(self, policy: PathPolicy, outputs: OutputSet, log: AccessLog) -> None:
        self.has_made_symlinks = False
        # The real path for each use of a substitute working directory (view.py).
        self.unreachable_paths: list[str] = []
        self._policy, self._outputs, self._log = policy, outputs, log
        self._absolute_paths: set[str] = set()
        self._relative_paths: set[str] = set()
        self._latest_literal = ""
        self._literal_inputs: set[str] = set()
        self._natively_opened_paths: set[str] = set()

    def normalize_path(self, path: str, working_directory: str = "") -> str | None:
        """Return the normalized absolute form of `path`, or None if it is not tracked."""
        normalized = self._normalize_path(path, working_directory)
        if normalized and self.has_made_symlinks:
            return self.follow_own_links(normalized, follows_last=False)
        return normalized

    def follow_own_links(self, path: str, follows_last: bool = True) -> str:
        """Replace the symbolic links in `path` that the work made. They may not exist before its next run."""
        for _ in range(_MAX_LINK_DEPTH * self.has_made_symlinks):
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
        paths = self._absolute_paths - self._relative_paths
        self._log.literal_paths = {path for path in paths if path.startswith(self._policy.notebook_prefix)}
        self._log.dual_paths = self._literal_inputs & self._relative_paths

    def _normalize_path(self, path: str, working_directory: str) -> str | None:
        is_relative = not path.startswith("/")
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
            return None
        if not is_utf8(path):
            self._log.mark_volatile(f"used the path {path!a}, which is not valid UTF-8")
            return None
        is_literal = not is_relative or (
            working_directory in self._absolute_paths
            and working_directory.startswith(self._policy.notebook_prefix)
        )
        (self._absolute_paths if is_literal else self._relative_paths).add(path)
        self._latest_literal = path if is_literal else ""
        if is_relative and not path.startswith(self._policy.notebook_prefix):
            policy = self._policy
            if working_directory in self._log.anchors or is_notebook_relative(
                working_directory, policy.notebook_prefix, policy.working_directory
            ):
                self._log.anchors[path] = NOTEBOOK_ROOT
        return path
