"""An attempt-private layer over the file system. Nothing written to it is visible to other processes."""

import errno
import os
import shutil
import stat

from recell.tracing.file_states import get_status, list_directory
from recell.tracing.paths import iterate_ancestors


class Overlay:
    """Staged entries mirror their paths below `directory`. With none, this is the real file system.

    Paths are absolute, with no symbolic links among their parents. The methods that mirror system
    calls raise the OSError that the call would.
    """

    def __init__(self, directory: str) -> None:
        self.directory = directory
        # Paths that resolve below `directory`. A deleted path is one that is absent there.
        self._paths: set[str] = set()
        self._changed_names: dict[str, set[str]] = {}

    def __contains__(self, path: str) -> bool:
        """Return whether `path` is staged, or hidden because a parent was deleted or replaced by a file."""
        staged_parents = self._paths.intersection(iterate_ancestors(path)) if self._paths else ()
        return path in self._paths or not all(os.path.isdir(self.directory + name) for name in staged_parents)

    def locate(self, path: str) -> str:
        """Return the real path that holds the state of `path`."""
        return self.directory + path if path in self else path

    def has_changed_entries(self, directory: str) -> bool:
        return directory in self._changed_names or directory in self._paths

    def list_directory(self, directory: str) -> dict[str, bool]:
        """Map each name in `directory` to whether it is a directory."""
        entries = list_directory(directory)
        for name in self._changed_names.get(directory, ()):
            entries.pop(name, None)
            if status := get_status(self.locate(os.path.join(directory, name))):
                entries[name] = stat.S_ISDIR(status.st_mode)
        return entries

    def list_tree(self, path: str) -> list[tuple[str, bool]]:
        """Return `path` and its descendants, parents first, each with whether it is a directory."""
        status = get_status(self.locate(path), follow_symlinks=False)
        if status is None or not stat.S_ISDIR(status.st_mode):
            return [(path, False)] if status else []
        children = sorted(self.list_directory(path))
        return [(path, True), *(item for name in children for item in self.list_tree(f"{path}/{name}"))]

    def open_file(self, path: str, flags: int, mode: int) -> int:
        """Return a descriptor of the staged file. Unless `path` is staged, `flags` must discard content."""
        if path in self._paths and not flags & os.O_CREAT:
            return os.open(self.locate(path), flags, mode)
        status = get_status(self.locate(path))
        if status and path not in self._paths:
            os.close(os.open(path, flags & ~os.O_TRUNC, mode))
            return os.open(self._stage_path(path), flags | os.O_CREAT, stat.S_IMODE(status.st_mode))
        if status is None:
            _require(bool(flags & os.O_CREAT), errno.ENOENT)
            self._check_parent(path)
        return os.open(self._stage_path(path), flags, mode)

    def make_directory(self, path: str, mode: int, was_absent: bool = False) -> None:
        """If the work found that `path` `was_absent`, a directory that another task installed is no error."""
        is_concurrent = was_absent and path not in self and os.path.isdir(path)
        _require(is_concurrent or not os.path.lexists(self.locate(path)), errno.EEXIST)
        self._check_parent(path)
        os.mkdir(self._stage_path(path), mode)

    def remove_entry(self, path: str, is_directory: bool) -> None:
        status = os.lstat(self.locate(path))
        _require(
            stat.S_ISDIR(status.st_mode) == is_directory, errno.ENOTDIR if is_directory else errno.EISDIR
        )
        _require(not (is_directory and self.list_directory(path)), errno.ENOTEMPTY)
        self._check_parent(path)
        staged_path = self._stage_path(path)
        if os.path.lexists(staged_path):
            (shutil.rmtree if is_directory else os.unlink)(staged_path)

    def link_file(self, source: str, destination: str) -> None:
        _require(not stat.S_ISDIR(os.lstat(self.locate(source)).st_mode), errno.EPERM)
        _require(not os.path.lexists(self.locate(destination)), errno.EEXIST)
        self._check_parent(destination)
        if source in self._paths:
            os.link(self.locate(source), self._stage_path(destination))
        else:
            shutil.copy(source, self._stage_path(destination))

    def rename_entry(self, source: str, destination: str, may_replace: bool) -> None:
        tree = self.list_tree(source)
        _require(bool(tree), errno.ENOENT)
        _require(not destination.startswith(source + "/"), errno.EINVAL)
        self._check_parent(source)
        if os.path.lexists(self.locate(destination)):
            _require(may_replace, errno.EEXIST)
            if source == destination:
                return
            self.remove_entry(destination, is_directory=tree[0][1])
        for path, is_directory in tree:
            new_path = destination + path.removeprefix(source)
            if is_directory:
                self.make_directory(new_path, stat.S_IMODE(os.stat(self.locate(path)).st_mode))
            else:
                self.link_file(path, new_path)
        for path, is_directory in reversed(tree):
            self.remove_entry(path, is_directory)

    def materialize_directory(self, directory: str) -> None:
        """Create `directory` for real if it is staged, for a system call that cannot be redirected."""
        if not os.path.isdir(self.locate(directory)):
            return
        for path in reversed([directory, *iterate_ancestors(directory)]):
            if path in self._paths:
                os.makedirs(path, stat.S_IMODE(os.stat(self.locate(path)).st_mode), exist_ok=True)
                self._paths.remove(path)
                parent, name = os.path.split(path)
                self._changed_names[parent].remove(name)

    def materialize_all(self) -> None:
        """Apply every staged change to the real file system."""
        for path in sorted(self._paths, reverse=True):
            if os.path.isdir(path) and not os.path.islink(path):
                if not os.path.isdir(self.locate(path)):
                    os.rmdir(path)
            elif os.path.lexists(path):
                os.unlink(path)
        for path in sorted(self._paths):
            if os.path.isfile(self.locate(path)):
                shutil.move(self.locate(path), path)
            else:
                self.materialize_directory(path)
        self._paths.clear()
        self._changed_names.clear()

    def _check_parent(self, path: str) -> None:
        parent = self.locate(os.path.dirname(path))
        _require(stat.S_ISDIR(os.stat(parent).st_mode), errno.ENOTDIR)
        _require(os.access(parent, os.W_OK), errno.EACCES)

    def _stage_path(self, path: str) -> str:
        parent, name = os.path.split(path)
        if not self._changed_names:
            os.mkdir(self.directory, 0o700)
        os.makedirs(self.directory + parent, exist_ok=True)
        self._paths.add(path)
        self._changed_names.setdefault(parent, set()).add(name)
        return self.directory + path


def _require(condition: bool, error_number: int) -> None:
    if not condition:
        raise OSError(error_number, os.strerror(error_number))
