"""Writing a bundle's notebook, local modules, lock file and included inputs."""

import asyncio
import contextlib
import errno
import itertools
import json
import os
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from recell.bundle.environment import format_lock_file
from recell.bundle.errors import BundleAccessError, InvalidBundleError
from recell.bundle.location import map_requests
from recell.bundle.paths import is_confined
from recell.bundle.reader import BundleReader
from recell.bundle.writer import ProgressCallback
from recell.cluster.imports import ImportDetails
from recell.cluster.pipeline import map_concurrently
from recell.fingerprint.environment import find_differences
from recell.formats.assumptions import LOCK_FILE_NAME
from recell.formats.content import INLINE_TAG, NO_CONTENT, get_size, is_stored
from recell.formats.digest import hash_parts
from recell.formats.errors import InvalidInputError
from recell.formats.merkle import hash_stream
from recell.formats.trace import EffectKind, Effects, FileEffect, ObservationKind, View
from recell.notebook.records import NotebookSource
from recell.storage.durability import sync_directory
from recell.tracing.files.states import TEMPORARY_PREFIX
from recell.tracing.locations.paths import NOTEBOOK_ROOT, PathMapper, format_subject, group_by_directory
from recell.tracing.observations.assumptions import Assumptions


class Extractor:
    """Construction blocks. It and `extract_files` raise InvalidInputError for a file with other content."""

    def __init__(
        self, reader: BundleReader, source: NotebookSource, details: ImportDetails, view: View, namespace: str
    ) -> None:
        self._reader = reader
        self._details = details
        self._source = source
        self._notebook_subject = f"{NOTEBOOK_ROOT}/{source.file_name}"
        self._mapper = PathMapper(view)
        self._link_targets = _select_link_targets(details)
        sources = dict(source.modules)
        if source.notebook:
            sources[source.file_name] = _set_namespace(source.notebook, namespace)
        if find_differences(reader.manifest.environment):
            sources[LOCK_FILE_NAME] = format_lock_file(reader.manifest.environment).encode()
        files = [
            FileEffect(EffectKind.WRITE, f"{NOTEBOOK_ROOT}/{path}", INLINE_TAG + data, 0o666)
            for path, data in sources.items()
        ]
        directories = details.layout.required_directories if details.layout else []
        self._subjects = [item.path for item in (*files, *details.input_files)] + directories
        self._files = [
            item
            for item in (*files, *details.input_files)
            if self._is_legacy_notebook(item) or not self._is_present(item)
        ]
        # With the author's time, a new input could look older than the output of an earlier import.
        has_other_files = self._has_other_files(view, [*files, *details.input_files])
        assumptions = (
            Assumptions() if has_other_files else Assumptions(details.assumed_inputs, details.layout)
        )
        self._included_inputs = assumptions.included_inputs

    async def extract_files(self, on_progress: ProgressCallback) -> list[str]:
        """Write the absent files durably, because the store has no copy of the inputs. Return their paths.

        The notebook comes last, so that it cannot run beside a part of its files.
        """
        notebooks = [item for item in self._files if item.path == self._notebook_subject]
        files = [item for item in self._files if item.path != self._notebook_subject]
        sizes = [get_size(item.content) for item in files]
        finished_sizes, total_size, paths = itertools.accumulate(sizes), sum(sizes), []
        async for path in map_concurrently(self._write_file, files):
            paths.append(path)
            on_progress(next(finished_sizes), total_size)
        await asyncio.to_thread(self._create_directories)
        paths[:0] = [await self._write_file(item) for item in notebooks]
        await asyncio.to_thread(self._remove_temporary_files)
        await map_requests(_sync_entries, self._list_directories())
        return paths

    def _remove_temporary_files(self) -> None:
        """Remove those that an interrupted import left for the files of this one."""
        stems = {_get_temporary_stem(self._mapper.require_path(item)) for item in self._subjects}
        for directory in set(map(os.path.dirname, stems)):
            with contextlib.suppress(OSError):
                for name in os.listdir(directory):
                    if (path := os.path.join(directory, name)).rpartition("-")[0] in stems:
                        os.unlink(path)

    def _list_directories(self) -> set[str]:
        """Return those in which this import or an interrupted one may have created an entry."""
        paths = map(self._mapper.require_path, self._subjects)
        return {item for item in group_by_directory(paths) if os.access(item, os.R_OK | os.W_OK)}

    def _create_directories(self) -> None:
        """A directory inside an absent input directory is skipped."""
        try:
            os.makedirs(self._mapper.require_path(f"{NOTEBOOK_ROOT}/"), exist_ok=True)
            for subject in self._details.layout.required_directories if self._details.layout else ():
                with contextlib.suppress(FileExistsError, FileNotFoundError):
                    os.mkdir(self._mapper.require_path(subject))
        except OSError as error:
            raise BundleAccessError(f"Cannot create {error.filename}: {error.strerror}") from error

    def list_absent_inputs(self, effects: Iterable[Effects]) -> list[str]:
        written = {item.path for record in effects for item in record.files}
        subjects = {
            item.subject for item in self._details.assumed_inputs if item.kind == ObservationKind.FILE
        }
        absent = [item for item in subjects - written if not os.path.exists(self._mapper.to_path(item) or "")]
        return sorted(map(format_subject, absent))

    def _is_legacy_notebook(self, item: FileEffect) -> bool:
        """Return whether `item` is the notebook, and exists unedited as releases before 0.3.0 wrote it."""
        if item.path == self._notebook_subject and self._source.notebook:
            path = Path(self._mapper.require_path(item.path))
            with contextlib.suppress(OSError):
                return path.read_bytes() == _set_namespace(self._source.notebook, self._reader.digest)
        return False

    def _has_other_files(self, view: View, files: list[FileEffect]) -> bool:
        """Return whether an omitted output exists, or a root of `view` has a file or link besides `files`."""
        own_paths = {self._mapper.to_path(item.path) for item in files}
        for root in (view.directory, *view.roots.values()):
            for directory, directory_names, file_names in os.walk(root):
                links = filter(os.path.islink, (os.path.join(directory, name) for name in directory_names))
                names = (name for name in file_names if not name.startswith(TEMPORARY_PREFIX))
                if any(links) or any(os.path.join(directory, name) not in own_paths for name in names):
                    return True
        outputs = self._details.layout.omitted_outputs if self._details.layout else []
        return any(os.path.exists(self._mapper.to_path(item.subject) or "") for item in outputs)

    def _is_present(self, item: FileEffect) -> bool:
        path = self._mapper.require_path(item.path)
        try:
            with open(path, "rb") as file:
                content = (
                    hash_stream(file)
                    if is_stored(item.content)
                    else INLINE_TAG + file.read(len(item.content))
                )
        except FileNotFoundError:
            if not os.path.islink(path):
                return False
            # An interrupted import may have written a link before its target.
            content = item.content if os.readlink(path) == self._link_targets.get(item.path) else NO_CONTENT
        except OSError as error:
            raise InvalidInputError(f"Cannot write {path}: {error.strerror}") from error
        if content != item.content:
            raise InvalidInputError(f"{path} exists with other content; move it, or choose another directory")
        return True

    async def _write_file(self, item: FileEffect) -> str:
        path = self._mapper.require_path(item.path)
        temporary_path = f"{_get_temporary_stem(path)}-{os.urandom(8).hex()}"
        try:
            os.makedirs(os.path.dirname(path), exist_ok=True)
            if target := self._link_targets.get(item.path):
                await self._create_entry(item, lambda: os.symlink(target, path))
                return path
            os.close(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, item.mode & 0o777 | 0o600))
            if is_stored(item.content):
                await self._reader.contents.get_file(item.content, temporary_path)
            else:
                Path(temporary_path).write_bytes(item.content[1:])
            if (time_ns := self._included_inputs.get_time_ns(item.path)) is not None:
                os.utime(temporary_path, ns=(time.time_ns(), time_ns))
            await asyncio.to_thread(sync_directory, temporary_path)  # It takes any path.
            if self._is_legacy_notebook(item):
                os.replace(temporary_path, path)
            else:
                await self._create_entry(item, lambda: _link_file(temporary_path, path))
        except OSError as error:
            # A concurrent import that finished first has removed the temporary file.
            if not (isinstance(error, FileNotFoundError) and await asyncio.to_thread(self._is_present, item)):
                raise BundleAccessError(f"Cannot write {path}: {error.strerror}") from error
        finally:
            with contextlib.suppress(OSError):
                os.unlink(temporary_path)
        return path

    async def _create_entry(self, item: FileEffect, create: Callable[[], None]) -> None:
        """`create` raises FileExistsError if the user has saved a file at that path meanwhile."""
        try:
            create()
        except FileExistsError:
            if not await asyncio.to_thread(self._is_present, item):
                raise


def _get_temporary_stem(path: str) -> str:
    directory, name = os.path.split(path)
    return os.path.join(directory, f"{TEMPORARY_PREFIX}import-{hash_parts(os.fsencode(name)).hex()[:16]}")


def _sync_entries(path: str) -> None:
    try:
        sync_directory(path)
    except OSError as error:
        if error.errno != errno.EINVAL:  # The file system cannot synchronize directories.
            raise BundleAccessError(f"Cannot write {path}: {error.strerror}") from error


def _link_file(temporary_path: str, path: str) -> None:
    """Give the file at `temporary_path` the name `path`. Raises FileExistsError instead of replacing one."""
    try:
        os.link(temporary_path, path)
    except OSError as error:
        # FAT and the mounts of object stores have no hard links.
        if error.errno not in (errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS):
            raise
        if os.path.lexists(path):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path) from None
        os.rename(temporary_path, path)


def _select_link_targets(details: ImportDetails) -> dict[str, str]:
    """Return the confined `input_links` whose target is an included input with the link's content."""
    contents = {item.path: item.content for item in details.input_files}
    return {
        subject: target
        for subject, target in (details.layout.input_links.items() if details.layout else ())
        if subject in contents and contents.get(f"{os.path.dirname(subject)}/{target}") == contents[subject]
        if is_confined(FileEffect(EffectKind.SYMLINK, subject, INLINE_TAG + os.fsencode(target)))
    }


def _set_namespace(notebook: bytes, namespace: str) -> bytes:
    try:
        document = json.loads(notebook)
        document["metadata"]["recell"] = {"namespace": namespace}
    except (ValueError, TypeError, KeyError, RecursionError) as error:
        raise InvalidBundleError(f"The bundle's notebook is corrupt: {error}") from error
    return (json.dumps(document, indent=1, ensure_ascii=False) + "\n").encode()
