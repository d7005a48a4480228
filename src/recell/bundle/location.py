"""Blocking file access to the directory or fsspec URL of a bundle."""

import asyncio
import contextlib
import copy
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar, TypeVarTuple

from recell.bundle.errors import BundleAccessError, InvalidBundleError
from recell.cluster.pipeline import map_concurrently
from recell.formats.digest import Buffer
from recell.formats.errors import InvalidInputError, RecellError
from recell.storage.durability import sync_directory, write_file_durably

T = TypeVar("T")
R = TypeVar("R")
Arguments = TypeVarTuple("Arguments")

# Concurrent requests of one process.
MAX_REQUEST_COUNT = 64
# Exists while an export is unfinished, and identifies its attempt.
MARKER_NAME = "export-in-progress"
MAX_MARKER_SIZE = 1024

_request_pool = ThreadPoolExecutor(MAX_REQUEST_COUNT, "recell-bundle")


def run_request(function: Callable[[*Arguments], R], *arguments: *Arguments) -> asyncio.Future[R]:
    """Call `function`, which blocks on a location, without occupying the event loop's few default threads."""
    return asyncio.get_running_loop().run_in_executor(_request_pool, function, *arguments)


async def map_requests(function: Callable[[T], R], items: Iterable[T]) -> list[R]:
    results = map_concurrently(lambda item: run_request(function, item), items, MAX_REQUEST_COUNT)
    return [result async for result in results]


class BundleLocation:
    """File names are relative to the bundle. `url` means the same location in any process."""

    def __init__(self, url: str) -> None:
        # Every store node imports this module at start-up.
        import fsspec
        from fsspec.implementations.local import LocalFileSystem

        try:
            if "::" in url and "://" in url:
                raise ValueError("chained URLs are not supported")
            self._file_system, root = (
                fsspec.core.url_to_fs(url, **_get_storage_options(url))
                if "://" in url
                else (LocalFileSystem(), os.path.abspath(url))
            )
        except (ImportError, ValueError) as error:
            raise InvalidInputError(f"Cannot use the bundle location {url}: {error}") from error
        self._root: str = root.rstrip("/")
        self._attempt_id: str | None = None
        self.is_local = isinstance(self._file_system, LocalFileSystem)
        self.url = root if self.is_local else url.rstrip("/")

    def require_marker(self, attempt_id: str) -> "BundleLocation":
        """Return a copy that writes and removes files only while the marker file holds `attempt_id`."""
        location = copy.copy(self)
        location._attempt_id = attempt_id
        return location

    def check_marker(self) -> None:
        if self._attempt_id is None:
            return
        if self.read_file(MARKER_NAME, MAX_MARKER_SIZE) != self._attempt_id.encode():
            raise BundleAccessError(f"{self.url}/{MARKER_NAME} does not belong to export {self._attempt_id}")

    def read_file(self, name: str, max_size: int) -> bytes | None:
        """Return the content of `name`, or None if there is no such file."""
        if (size := self.get_size(name)) is None:
            return None
        if size > max_size:
            raise InvalidBundleError(f"{self.url}/{name} has {size} bytes; the limit is {max_size}")
        return self.read_range(name, 0, size)

    def read_range(self, name: str, offset: int, size: int) -> bytes:
        if not size:
            return b""
        with self._translate_errors(name):
            data: bytes = self._file_system.cat_file(self._get_path(name), start=offset, end=offset + size)
        if len(data) != size:
            raise InvalidBundleError(
                f"{self.url}/{name} is truncated: reading {size} bytes at offset {offset} gave {len(data)}"
            )
        return data

    def get_size(self, name: str) -> int | None:
        """Return None if there is no such file."""
        with self._translate_errors(name), contextlib.suppress(FileNotFoundError, NotADirectoryError):
            self._file_system.invalidate_cache()
            return int(self._file_system.size(self._get_path(name)))
        return None

    def list_files(self, directory: str = "") -> dict[str, int]:
        """Return the sizes of the entries of `directory` by name, or {} if it does not exist."""
        with self._translate_errors(directory), contextlib.suppress(FileNotFoundError):
            self._file_system.invalidate_cache()
            entries = self._file_system.ls(self._get_path(directory), detail=True)
            return {os.path.join(directory, os.path.basename(item["name"])): item["size"] for item in entries}
        return {}

    def create_directory(self, name: str) -> None:
        if self.is_local:
            with self._translate_errors(name, is_write=True):
                os.makedirs(self._get_path(name), exist_ok=True)
                sync_directory(os.path.dirname(self._root))

    def write_file(self, name: str, parts: Sequence[Buffer]) -> None:
        """Write `name` durably. A reader finds the whole file or none.

        In a directory, the marker is checked once the temporary file exists. Whoever replaces the marker
        and then deletes the temporary files therefore stops every writer, however long it was paused.
        """

        def iterate_parts() -> Iterator[Buffer]:
            self.check_marker()
            yield from parts

        path = self._get_path(name)
        with self._translate_errors(name, is_write=True):
            if not self.is_local:
                self._file_system.pipe_file(path, b"".join(iterate_parts()))
                return
            # A store node's umask must not hide the file from the directory's owner.
            write_file_durably(path, iterate_parts(), os.stat(os.path.dirname(path)).st_mode & 0o666)

    def remove_file(self, name: str) -> None:
        self.check_marker()
        with self._translate_errors(name), contextlib.suppress(FileNotFoundError):
            self._file_system.rm_file(self._get_path(name))

    def _get_path(self, name: str) -> str:
        return f"{self._root}/{name}" if name else self._root

    @contextlib.contextmanager
    def _translate_errors(self, name: str, is_write: bool = False) -> Iterator[None]:
        try:
            yield
        except RecellError:
            raise
        except Exception as error:
            if isinstance(error, FileNotFoundError) and not is_write:
                raise InvalidBundleError(f"The bundle is incomplete: {self.url}/{name} is missing") from error
            raise BundleAccessError(
                f"Cannot access {self.url}/{name}: {type(error).__name__}: {error}"
            ) from error


def _get_storage_options(url: str) -> dict[str, Any]:
    """Raise botocore's limit of 10 connections, unless the user's fsspec configuration sets one."""
    from fsspec.config import conf

    if not url.startswith("s3://"):
        return {}
    configured = conf.get("s3", {}).get("config_kwargs", {})
    return {"config_kwargs": {"max_pool_connections": MAX_REQUEST_COUNT, **configured}}
