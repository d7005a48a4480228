"""An attempt-private layer over the file system. Nothing written to it is visible to other processes."""

import errno
import os
import shutil
import stat
from collections.abc import Callable

from recell.formats.trace import Account
from recell.tracing.files.states import TEMPORARY_PREFIX, get_signature, get_status, list_directory
from recell.tracing.locations.paths import iterate_ancestors
from recell.tracing.outputs.accounts import has_permission, is_foreign
from recell.tracing.outputs.handoff import remove_entries
from recell.tracing.outputs.hidden_entries import remove_hidden_entries
from recell.tracing.outputs.permissions import EXACT_MODE, apply_permissions, create_file, read_permissions
from recell.tracing.outputs.staging_area import StagingArea


class Overlay:
    """Keeps changes in `area`. If that has no directory, this is the real file system.

    Paths are absolute, with no symbolic links among their parents. The methods that mirror system calls
    raise the OSError that the call would raise for `account`. `before_real_change` is called with each
    path that is about to be changed outside the area, and may raise.

    While `is_writing` is set, the present call is answered from the area alone. It then takes a staged
    directory that was absent to have no real entries, which saves a round trip for each question about one.
    """

    def __init__(
        self, area: StagingArea, account: Account | None, before_real_change: Callable[[str], None]
    ) -> None:
        self.is_writing = False
        self._new_directories: set[str] = set()
        self._area = area
        self._account = account
        self._before_real_change = before_real_change
        # The location of each staged path. That of a deleted path is absent.
        self._locations: dict[str, str] = {}
        self._deleted_paths: set[str] = set()
        # The staged paths that are not directories, and so hide the real entries below them.
        self._leaf_paths: set[str] = set()
        self._changed_names: dict[str, set[str]] = {}
        # For each staged inode: the mode argument that created it, and the mode that it got.
        self._creation_modes: dict[int, tuple[int, int]] = {}
        # For each listed directory: its signature, and whether it had entries that must be hidden.
        self._listed_directories: dict[str, tuple[bytes, bool]] = {}

    @property
    def directory(self) -> str:
        """The directory below which staged directories mirror their paths, or "" if nothing is staged."""
        return self._area.directory

    def __contains__(self, path: str) -> bool:
        """Return whether `path` is staged, or hidden because a parent was deleted or replaced by a file."""
        return self.locate(path) != path

    def locate(self, path: str) -> str:
        """Return the real path that holds the state of `path`."""
        if self._leaf_paths and (parents := self._leaf_paths.intersection(iterate_ancestors(path))):
            return self._locations[min(parents)] + path.removeprefix(min(parents))
        if (
            self.is_writing
            and path not in self._locations
            and path.rpartition("/")[0] in self._new_directories
        ):
            return self.directory + path
        return self._locations.get(path, path)

    def check_files(self) -> None:
        """Record a failure of the area if a staged file may be truncated, or another process deleted it."""
        statuses = [
            get_status(self._locations[path]) for path in self._locations.keys() - self._deleted_paths
        ]
        if not all(statuses):
            self._area.record_failure("was deleted by another process")
        self._area.check_space(item.st_size for item in statuses if item and stat.S_ISREG(item.st_mode))

    def get_mode(self, status: os.stat_result) -> int | None:
        """Return the `FileEffect.mode` of the staged entry with `status`, or None if there is none."""
        if (modes := self._creation_modes.get(status.st_ino)) is None:
            return None
        return modes[0] if modes[1] == status.st_mode else EXACT_MODE | stat.S_IMODE(status.st_mode)

    def has_changed_entries(self, directory: str) -> bool:
        """Return whether `list_directory` differs from the kernel's listing of `directory`."""
        if directory in self._changed_names or directory in self._locations:
            return True
        if directory not in self._listed_directories:
            return False
        signature, has_hidden_entries = self._listed_directories[directory]
        if not has_hidden_entries and signature != _get_directory_signature(directory):
            self.list_directory(directory)
        return self._listed_directories[directory][1]

    def list_directory(self, directory: str) -> dict[str, bool]:
        """Map each name in `directory` to whether it is a directory. Files in transit are hidden."""
        signature, real_entries = _get_directory_signature(directory), list_directory(directory)
        entries = {name: kind for name, kind in real_entries.items() if not name.startswith(TEMPORARY_PREFIX)}
        # An emulated listing that is in progress must not be left to the kernel.
        was_hidden = self._listed_directories.get(directory, (b"", False))[1]
        self._listed_directories[directory] = signature, was_hidden or len(entries) < len(real_entries)
        for name in self._changed_names.get(directory, ()):
            path = os.path.join(directory, name)
            entries.pop(name, None)
            if path not in self._deleted_paths:
                entries[name] = path not in self._leaf_paths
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
        location = self.locate(path)
        if path in self._locations and not flags & (os.O_CREAT | os.O_TRUNC):
            return os.open(location, flags, mode)
        status = get_status(location)
        if status and path in self._locations:
            if flags & os.O_TRUNC and status.st_size:
                self._area.check_space([status.st_size])
            return os.open(location, flags, mode)
        if status is None:
            _require(bool(flags & os.O_CREAT), errno.ENOENT)
            self._check_parent(path)
        elif not is_foreign(self._account):
            # Opening gives the exact error. If it succeeded, a CloseWatch would take it for a write.
            is_writable = stat.S_ISREG(status.st_mode) and os.access(path, os.R_OK | os.W_OK)
            if flags & os.O_EXCL or not is_writable:
                os.close(os.open(path, flags & ~os.O_TRUNC, mode))
        initial_mode = stat.S_IMODE(status.st_mode) if status else mode
        location = self._allocate_location(path, is_directory=False)
        descriptor = os.open(location, flags | os.O_CREAT, initial_mode | stat.S_IRUSR)
        self._add_entry(path, location, is_leaf=True)
        self._add_creation_mode(os.fstat(descriptor), mode)
        return descriptor

    def make_directory(self, path: str, mode: int, was_absent: bool = False) -> None:
        """If the work found that `path` `was_absent`, a directory that another task installed is no error."""
        is_concurrent = was_absent and path not in self and os.path.isdir(path)
        _require(is_concurrent or not os.path.lexists(self.locate(path)), errno.EEXIST)
        self._check_parent(path)
        location = self._allocate_location(path, is_directory=True)
        os.makedirs(location, mode, exist_ok=is_concurrent)
        self._add_entry(path, location, is_leaf=False)
        self._add_creation_mode(os.stat(location), mode)
        if not is_concurrent:
            self._new_directories.add(path)

    def remove_entry(self, path: str, is_directory: bool) -> None:
        status = os.lstat(self.locate(path))
        _require(
            stat.S_ISDIR(status.st_mode) == is_directory, errno.ENOTDIR if is_directory else errno.EISDIR
        )
        _require(not (is_directory and self.list_directory(path)), errno.ENOTEMPTY)
        self._check_parent(path)
        if is_directory:
            shutil.rmtree(self.directory + path, ignore_errors=True)
        elif path in self._locations:
            if status.st_nlink == 1:
                self._area.check_space([status.st_size])
            os.unlink(self._locations[path])
        self._add_entry(path, self.directory + ".absent", is_leaf=True)
        self._deleted_paths.add(path)

    def link_file(self, source: str, destination: str) -> None:
        _require(not stat.S_ISDIR(os.lstat(self.locate(source)).st_mode), errno.EPERM)
        _require(not os.path.lexists(self.locate(destination)), errno.EEXIST)
        self._check_parent(destination)
        location = self._allocate_location(destination, is_directory=False)
        if source in self._locations:
            os.link(self._locations[source], location)
        else:
            self._creation_modes[os.stat(shutil.copy(source, location)).st_ino] = (0, 0)  # It keeps its mode.
        self._add_entry(destination, location, is_leaf=True)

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
                status = os.stat(self.locate(path))
                self.make_directory(new_path, (self.get_mode(status) or status.st_mode) & 0o7777)
            else:
                self.link_file(path, new_path)
        for path, is_directory in reversed(tree):
            self.remove_entry(path, is_directory)

    def materialize_directory(self, directory: str) -> None:
        """Create `directory` for real if it is staged, for a system call that cannot be redirected."""
        if not os.path.isdir(self.locate(directory)):
            return
        for path in reversed([directory, *iterate_ancestors(directory)]):
            if path in self._locations:
                self._before_real_change(path)
                os.makedirs(
                    path, (self.get_mode(os.stat(self.locate(path))) or 0o777) & 0o7777, exist_ok=True
                )
                del self._locations[path]
                self._new_directories.discard(path)
                parent, name = os.path.split(path)
                self._changed_names[parent].remove(name)

    def materialize_all(self) -> None:
        """Apply every staged change to the real file system."""
        self._before_real_change("")
        self.check_files()
        for path in sorted(self._locations, reverse=True):
            if os.path.isdir(path) and not os.path.islink(path):
                if path in self._leaf_paths:
                    remove_hidden_entries(path)
                    os.rmdir(path)
            elif os.path.lexists(path):
                os.unlink(path)
        for path in sorted(self._locations.keys() - self._deleted_paths):
            if path in self._leaf_paths:
                self._materialize_file(path)
            else:
                self.materialize_directory(path)
        for table in (self._locations, self._leaf_paths, self._changed_names, self._creation_modes):
            table.clear()

    def discard(self) -> None:
        """Remove everything that is staged."""
        remove_entries(self._area.close())

    def _materialize_file(self, path: str) -> None:
        location = self._locations[path]
        mode = self.get_mode(os.stat(location)) or EXACT_MODE
        if not mode & EXACT_MODE:
            os.close(create_file(path, mode))
            apply_permissions(read_permissions(path), location)
        shutil.move(location, path)

    def _check_parent(self, path: str) -> None:
        parent = os.path.dirname(path)
        location = self.locate(parent)
        _require(stat.S_ISDIR(os.stat(location).st_mode), errno.ENOTDIR)
        _require(
            has_permission(self._account if location == parent else None, location, os.W_OK), errno.EACCES
        )

    def _allocate_location(self, path: str, is_directory: bool) -> str:
        if self._account:
            os.umask(self._account.umask)  # One supervisor serves the tasks of several users.
        self._area.open(path)
        if os.path.dirname(path) in self._locations:
            return self.directory + path
        return self._area.allocate_directory(path) if is_directory else self._area.allocate_file(path)

    def _add_entry(self, path: str, location: str, is_leaf: bool) -> None:
        parent, name = os.path.split(path)
        self._locations[path] = location
        self._deleted_paths.discard(path)
        self._new_directories.discard(path)
        (self._leaf_paths.add if is_leaf else self._leaf_paths.discard)(path)
        self._changed_names.setdefault(parent, set()).add(name)

    def _add_creation_mode(self, status: os.stat_result, mode: int) -> None:
        self._creation_modes[status.st_ino] = mode or 0o666, status.st_mode


def _get_directory_signature(directory: str) -> bytes:
    status = get_status(directory)
    return get_signature(status) if status else b""


def _require(condition: bool, error_number: int) -> None:
    if not condition:
        raise OSError(error_number, os.strerror(error_number))
