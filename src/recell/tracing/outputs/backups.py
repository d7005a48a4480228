"""Keeps the files that a publication replaces or deletes, unless the store has their content."""

import contextlib
import errno
import os
from collections.abc import Collection

from recell.formats.content import MAX_INLINE_SIZE, ContentStore, make_stored_content
from recell.formats.file_locks import copy_file
from recell.formats.trace import View
from recell.tracing.files.signatures import get_file_size
from recell.tracing.files.snapshot import FileSnapshot
from recell.tracing.files.states import get_status
from recell.tracing.files.threads import map_file_operation
from recell.tracing.locations.paths import is_covered
from recell.tracing.outputs.trees import list_kept_paths, map_requests


class Backups:
    """`paths` are the copies made so far. `submission_time` is that of `install_effects`."""

    def __init__(self, view: View, store: ContentStore, files: FileSnapshot, submission_time: float) -> None:
        self.paths: list[str] = []
        self._view, self._store, self._files = view, store, files
        self._submission_time = submission_time

    def save_deleted_files(self, paths: list[str]) -> None:
        """Back up `paths`, except those that a task which has just executed has seen and deleted itself."""
        if self._submission_time:
            statuses = zip(paths, map_requests(get_status, paths), strict=True)
            paths = [path for path, status in statuses if status and status.st_ctime >= self._submission_time]
        self.save_files(paths)

    def save_files(self, paths: list[str], includes_stored: bool = False) -> None:
        """Back up the regular files at `paths`. Unless `includes_stored`, omit those that the store has."""
        if not paths:
            return
        self._files.discard_stamps(paths)
        versions = {
            path: item for path, item in zip(paths, self._files.get_versions(paths), strict=True) if item
        }
        digests = {path: version.digest for path, version in versions.items()}
        sizes = {path: get_file_size(version.signature) for path, version in versions.items()}
        contents = {
            path: make_stored_content(digest, sizes[path])
            for path, digest in digests.items()
            if sizes[path] > MAX_INLINE_SIZE and not includes_stored
        }
        missing = set(self._store.find_missing(list(contents.values()))) if contents else set()
        home = os.path.expanduser(self._view.environ.get("RECELL_HOME") or "~/.recell")
        first_index = len(self.paths)
        for path in paths:
            if path not in contents or contents[path] in missing:
                directory = os.path.join(home, "backups", digests.get(path, os.urandom(8))[:8].hex())
                os.makedirs(directory, 0o700, exist_ok=True)
                with contextlib.suppress(FileNotFoundError):
                    self.paths.append(copy_file(path, os.path.join(directory, os.path.basename(path))))
        sync_copies(self.paths[first_index:], home)


def sync_copies(paths: Collection[str], root: str) -> None:
    """Make the files `paths`, and their names in `root`, survive a power loss. Raises OSError."""

    def sync_entry(path: str) -> None:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        except OSError as error:
            if error.errno != errno.EINVAL:  # The file system cannot sync such an entry.
                raise
        finally:
            os.close(descriptor)

    roots = {root.rstrip("/")}
    map_file_operation(sync_entry, [path for path in list_kept_paths(paths) if is_covered(path, roots)])
