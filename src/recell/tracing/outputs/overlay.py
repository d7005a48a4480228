"""An attempt-private layer over the file system. Nothing written to it is visible to other processes."""

import errno
import os
import shutil
import stat
from collections.abc import Callable, Collection, Sequence

from recell.formats.trace import Account
from recell.tracing.files.states import TEMPORARY_PREFIX, get_signature, get_status, list_directory
from recell.tracing.locations.paths import is_covered, iterate_ancestors
from recell.tracing.outputs.accounts import has_permission, is_foreign
from recell.tracing.outputs.handoff import find_existing_parent, remove_entries
from recell.tracing.outputs.hidden_entries import remove_directory
from recell.tracing.outputs.permissions import (
    EXACT_MODE,
    adjust_mode,
    apply_permissions,
    create_file,
    has_default_acl,
    must_overwrite_in_place,
    read_permissions,
)
from recell.tracing.outputs.staging_area import StagingArea


class Overlay:
    """Keeps changes in `area`. If that has no directory, this is the real file system.

    Paths are absolute, with no symbolic links among their parents. The methods that mirror system calls
    raise the OSError that the call would raise for `account`. `before_real_change` is called with each
    directory that is about to be created outside the area, and may raise.

    While `is_writing` is set, the present call is answered from the area alone. It then takes a staged
    directory that was absent to have no real entries, which saves a round trip for each question about one.
    `umask` is that of the process which creates an entry.
    """

    def __init__(
        self, area: StagingArea, account: Account | None, before_real_change: Callable[[str], None]
    ) -> None:
        self.is_writing = False
        self.umask = account.umask if account else None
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

    def has_changes(self) -> bool:
        return bool(self._locations)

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

    def find_staged_path(self, physical_location: str) -> str | None:
        """Invert `locate` for a location that the kernel has reported."""
        location = self.directory + physical_location.removeprefix(os.path.realpath(self.directory))
        return next((path for path, item in self._locations.items() if item == location), None)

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
        self._add_creation_mode(os.fstat(descriptor), mode if status else self._apply_umask(path, mode))
        return descriptor

    def make_directory(self, path: str, mode: int, was_absent: bool = False) -> None:
        """If the work found that `path` `was_absent`, a directory that another task installed is no error."""
        is_concurrent = was_absent and path not in self and os.path.isdir(path)
        _require(is_concurrent or not os.path.lexists(self.locate(path)), errno.EEXIST)
        self._check_parent(path)
        location = self._allocate_location(path, is_directory=True)
        os.makedirs(location, mode, exist_ok=is_concurrent)
        self._add_entry(path, location, is_leaf=False)
        self._add_creation_mode(os.stat(location), self._apply_umask(path, mode, is_directory=True))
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
            self._creation_modes[os.stat(shutil.copy2(source, location)).st_ino] = (
                0,
                0,
            )  # It keeps its mode.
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
                self._remove_location(path)

    def list_pinned_paths(self, open_locations: Collection[str]) -> set[str]:
        """Return the staged paths whose descriptors would not survive `materialize_all`."""
        directory = os.path.realpath(self.directory)
        return {
            path
            for path, location in self._locations.items()
            if directory + location.removeprefix(self.directory) in open_locations
            and not _can_link(location, path)
        }

    def materialize_all(
        self, consumed_paths: Sequence[str], created_paths: Collection[str], kept_paths: Collection[str]
    ) -> None:
        """Apply every staged change, except the files at `kept_paths`, to the real file system.

        The work may have copied the files at `consumed_paths`, so they are replaced after the others, in that
        order, and deletions come last. After an error, the changes that were not applied remain staged.
        The work found `created_paths` absent, so an entry that is there now belongs to another process.
        """
        self.check_files()
        self.is_writing = False
        ranks = {path: rank for rank, path in enumerate(consumed_paths, 1)}
        paths = self._locations.keys() - self._deleted_paths - set(kept_paths)
        obstacles = []
        paths_by_inode: dict[int, str] = {}
        for path in sorted(paths, key=lambda path: (path in self._leaf_paths, ranks.get(path, 0), path)):
            status = get_status(path, follow_symlinks=False)
            if status and stat.S_ISDIR(status.st_mode) == (path in self._leaf_paths):
                obstacles.append((path, f"{path}.recell-replaced-{os.urandom(4).hex()}"))
                os.rename(*obstacles[-1])
            if path in self._leaf_paths:
                self._materialize_file(path, paths_by_inode)
            else:
                self.materialize_directory(path)
        for path in sorted(self._deleted_paths, reverse=True):
            moved_paths = (new + path.removeprefix(old) for old, new in obstacles if is_covered(path, [old]))
            if path not in created_paths:
                _remove_real_entry(next(moved_paths, path))
            self._remove_location(path)
        for _, path in obstacles:
            _remove_real_entry(path)
        for table in () if kept_paths else (self._changed_names, self._creation_modes):
            table.clear()

    def discard(self) -> None:
        """Remove everything that is staged."""
        remove_entries(self._area.close())

    def _materialize_file(self, path: str, paths_by_inode: dict[int, str]) -> None:
        """`paths_by_inode` has the first real path of each staged inode, to which its other names link."""
        location, status = self._locations[path], get_status(path, follow_symlinks=False)
        first_path = paths_by_inode.setdefault(os.stat(location).st_ino, path)
        status = status if status and stat.S_ISREG(status.st_mode) else None
        mode = self.get_mode(os.stat(location)) or EXACT_MODE | stat.S_IMODE(os.stat(location).st_mode)
        if status and must_overwrite_in_place(path, status):
            shutil.copyfile(location, path)
            adjust_mode(path, mode, status)
        else:
            temporary_path = _make_temporary_path(os.path.dirname(path))
            try:
                os.close(create_file(temporary_path, 0o600 if status else mode))
                permissions = read_permissions(path if status else temporary_path)
                os.unlink(temporary_path)
                try:
                    os.link(location if first_path == path else first_path, temporary_path)
                except OSError:  # The staging area is on another file system.
                    shutil.copy2(location, temporary_path)
                apply_permissions(permissions, temporary_path)
                adjust_mode(temporary_path, mode, status)
                os.replace(temporary_path, path)
            finally:
                remove_entries([temporary_path])
        os.unlink(location)
        self._remove_location(path)

    def _remove_location(self, path: str) -> None:
        del self._locations[path]
        for paths in (self._leaf_paths, self._deleted_paths, self._new_directories):
            paths.discard(path)
        parent, name = os.path.split(path)
        self._changed_names[parent].remove(name)

    def _check_parent(self, path: str) -> None:
        parent = os.path.dirname(path)
        location = self.locate(parent)
        _require(stat.S_ISDIR(os.stat(location).st_mode), errno.ENOTDIR)
        _require(
            has_permission(self._account if location == parent else None, location, os.W_OK), errno.EACCES
        )

    def _allocate_location(self, path: str, is_directory: bool) -> str:
        if self.umask is not None:
            os.umask(self.umask)  # One supervisor serves the tasks of several users.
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

    def _apply_umask(self, path: str, mode: int, is_directory: bool = False) -> int:
        """The client applies the user's umask, so the mode of `path` must include the work's change of it."""
        if self._account is None or self.umask is None or self.umask == self._account.umask:
            return mode
        if has_default_acl(parent := find_existing_parent(path)):
            return mode
        mode &= ~self.umask
        if mode & self._account.umask:
            mode |= EXACT_MODE | (os.stat(parent).st_mode & stat.S_ISGID) * is_directory
        return mode

    def _add_creation_mode(self, status: os.stat_result, mode: int) -> None:
        self._creation_modes[status.st_ino] = mode or 0o666, status.st_mode


def _get_directory_signature(directory: str) -> bytes:
    status = get_status(directory)
    return get_signature(status) if status else b""


def _make_temporary_path(directory: str) -> str:
    """A client removes the files with its own prefix, which it takes for those of a killed client."""
    return f"{directory}/{TEMPORARY_PREFIX}task-{os.urandom(8).hex()}"


def _can_link(location: str, path: str) -> bool:
    if (status := get_status(path)) and must_overwrite_in_place(path, status):
        return False
    try:  # This fails for a directory, and on another file system.
        os.link(location, temporary_path := _make_temporary_path(find_existing_parent(path)))
    except OSError:
        return False
    os.unlink(temporary_path)
    return True


def _remove_real_entry(path: str) -> None:
    """A directory stays if another process has added an entry to it."""
    if status := get_status(path, follow_symlinks=False):
        remove_directory(path) if stat.S_ISDIR(status.st_mode) else os.unlink(path)


def _require(condition: bool, error_number: int) -> None:
    if not condition:
        raise OSError(error_number, os.strerror(error_number))
