"""Hidden directories beside the outputs, through which workers pass large files to the client.

No check can make it safe for a worker to rename a file into place, because the worker may be paused between
the check and the rename until a later run has finished. So only the client renames. But if it also downloaded
every file, all the output of 400 workers would pass through one machine. A worker under the user's own
account therefore puts each large file in a handoff directory on the destination's file system, and the client
renames it from there.

A handoff directory is in the nearest existing parent of the destination, and exists only while it has
entries. The name of an entry starts with a hash of the destination's path, and ends with the content's digest
once the file is complete. When the client has published a path, it deletes every other entry for that path.
That revokes the partial files of paused and killed attempts, and of earlier runs. Deleting an entry is always
safe: the store has every file that the client needs, and an attempt that loses a staged file runs again.
"""

import contextlib
import errno
import os
import posix
import shutil
import time
from collections.abc import Callable, Collection, Iterable

from recell.formats.digest import Digest, hash_parts
from recell.tracing.files.mounts import find_device_mount, get_mount_table
from recell.tracing.files.states import TEMPORARY_PREFIX
from recell.tracing.locations.paths import iterate_ancestors

# On a shared file system, a smaller file is not worth the extra round trips (journal/publishing-outputs.md).
MIN_HANDOFF_SIZE = 2**20
# An entry that has not changed for this many seconds is abandoned, whatever its destination.
MAX_ENTRY_AGE = 24 * 3600
MAX_ATTEMPT_COUNT = 5


def hash_path(path: str) -> str:
    return hash_parts(os.fsencode(path))[:12].hex()


def find_existing_parent(path: str) -> str:
    return next(filter(os.path.isdir, iterate_ancestors(path)), "/")


def create_entry(directory: str, destination: str, create: Callable[[str], object], suffix: str = "") -> str:
    """Call `create` with a new path in the handoff directory of `directory`, and return that path."""
    handoff_directory = os.path.join(directory, _get_directory_name())
    path = f"{handoff_directory}/{hash_path(destination)}.{suffix or os.urandom(8).hex()}"
    for remaining_count in reversed(range(MAX_ATTEMPT_COUNT)):
        try:
            create(path)
            break
        except OSError as error:
            # Any process removes a handoff directory that it finds empty.
            if not remaining_count or not is_revoked(error):
                remove_entries([] if isinstance(error, FileExistsError) else [path])
                raise
        with contextlib.suppress(FileExistsError):
            os.mkdir(handoff_directory)
    return path


def is_revoked(error: OSError) -> bool:
    """Return whether `error` can mean that another process deleted a file or directory."""
    return error.errno in (errno.ENOENT, errno.ESTALE)


def offer_file(
    source: str, destination: str, digest: Digest, parents: dict[str, tuple[str, int]]
) -> str | None:
    """Link or copy the staged file `source` to where the client looks for it, and return that path.

    Return None if the client should download it. `parents` caches the nearest existing parent, and its
    device, for the directory of a destination.
    """
    if (key := destination.rpartition("/")[0]) not in parents:
        parents[key] = (directory := find_existing_parent(destination)), os.stat(directory).st_dev
    (directory, device), status = parents[key], os.stat(source)
    is_large = status.st_size >= MIN_HANDOFF_SIZE
    if status.st_dev == device and status.st_nlink == 1 and (is_large or find_device_mount(device).is_local):
        # Linux serializes all renames between directories of one file system.
        with contextlib.suppress(OSError):  # Bind mounts and project quotas refuse this link too.
            return create_entry(directory, destination, lambda path: os.link(source, path), digest.hex())
    if not is_large:
        return None
    partial_path = create_entry(directory, destination, lambda path: _copy_durably(source, path))
    path = f"{partial_path.rpartition('.')[0]}.{digest.hex()}"
    os.rename(partial_path, path)
    return path


def remove_entries(paths: Iterable[str]) -> None:
    """Delete the files and trees at `paths` as far as possible, and the handoff directories left empty."""
    directories = set()
    for path in paths:
        directories.add(path.rpartition("/")[0])
        try:
            os.unlink(path)
        except FileNotFoundError:
            continue
        except OSError:
            shutil.rmtree(path, ignore_errors=True)
    for directory in directories:
        if os.path.basename(directory) == _get_directory_name():
            with contextlib.suppress(OSError):
                os.rmdir(directory)


class Handoffs:
    """The entries that exist for `destinations`. As a context, it revokes on exit those that remain."""

    def __init__(self, destinations: Collection[str], new_directories: Collection[str]) -> None:
        from recell.tracing.outputs.trees import list_kept_paths, map_requests  # Not in the supervisor.

        self._destinations = set(destinations)
        self._revoked_paths: list[str] = []
        self._directories: list[str] = []
        self._paths_by_hash: dict[str, list[str]] = {}
        has_name_caches = get_mount_table().has_name_caches
        parents = {path.rpartition("/")[0] for path in destinations}

        def list_entries(directory: str) -> None:
            with contextlib.suppress(OSError):
                if has_name_caches:  # NFS forgets that a name was absent when its directory is opened.
                    os.close(os.open(directory, os.O_RDONLY | os.O_DIRECTORY))
                handoff_directory = f"{directory}/{_get_directory_name()}"
                for name in os.listdir(handoff_directory):
                    paths = self._paths_by_hash.setdefault(name.partition(".")[0], [])
                    paths.append(f"{handoff_directory}/{name}")
                self._directories.append(handoff_directory)

        map_requests(list_entries, list(list_kept_paths(parents).difference(new_directories)))

    def take_offer(self, destination: str, digest: Digest) -> str | None:
        """Return a complete file with `digest` for `destination`, which the caller must dispose of."""
        paths = self._paths_by_hash.pop(hash_path(destination), []) if self._paths_by_hash else []
        offer = next((path for path in paths if path.endswith(digest.hex())), None)
        self._revoked_paths += [path for path in paths if path != offer]
        self._destinations.discard(destination)
        return offer

    def __enter__(self) -> "Handoffs":
        return self

    def __exit__(self, *exception_info: object) -> None:
        for destination in self._destinations if self._paths_by_hash else ():
            self._revoked_paths += self._paths_by_hash.pop(hash_path(destination), ())
        remove_entries(self._revoked_paths)
        unswept_directories = set(self._directories) - _swept_directories
        _swept_directories.update(unswept_directories)
        remove_entries(
            path
            for paths in self._paths_by_hash.values()
            for path in paths
            if os.path.dirname(path) in unswept_directories and _is_abandoned(path)
        )
        for directory in self._directories:
            with contextlib.suppress(OSError):
                os.rmdir(directory)


_swept_directories: set[str] = set()


def _get_directory_name() -> str:
    return f"{TEMPORARY_PREFIX}uid{posix.geteuid()}"


def _is_abandoned(path: str) -> bool:
    paths = [path, *(f"{parent}/{name}" for parent, _, names in os.walk(path) for name in names)]
    try:
        return all(time.time() - os.lstat(item).st_ctime > MAX_ENTRY_AGE for item in paths)
    except OSError:
        return False


def _copy_durably(source: str, path: str) -> None:
    """The client trusts a complete entry, so it must survive the loss of this machine's page cache."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        with open(source, "rb") as source_file:
            shutil.copyfileobj(source_file, file, 2**20)
        file.flush()
        os.fsync(file.fileno())
