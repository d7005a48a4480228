"""Blocking file access to the directory or fsspec URL of a bundle."""

import contextlib
import os
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from recell.bundle.errors import BundleAccessError, InvalidBundleError
from recell.formats.digest import Buffer
from recell.formats.errors import InvalidInputError, RecellError
from recell.storage.durability import sync_directory, write_file_durably

# Concurrent small requests to one location.
MAX_REQUEST_COUNT = 64
# The sizes of up to this many files are requested one by one, without listing their directories.
MAX_UNLISTED_COUNT = 32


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
                fsspec.core.url_to_fs(url) if "://" in url else (LocalFileSystem(), os.path.abspath(url))
            )
        except (ImportError, ValueError) as error:
            raise InvalidInputError(f"Cannot use the bundle location {url}: {error}") from error
        self._root: str = root.rstrip("/")
        self._is_local = isinstance(self._file_system, LocalFileSystem)
        self.url = root if self._is_local else url.rstrip("/")

    def read_file(self, name: str, max_size: int) -> bytes | None:
        """Return the content of `name`, or None if there is no such file."""
        with self._translate_errors(name):
            self._file_system.invalidate_cache()
            try:
                size = self._file_system.size(self._get_path(name))
            except (FileNotFoundError, NotADirectoryError):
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

    def get_sizes(self, names: Sequence[str]) -> list[int | None]:
        """Return the size of each file, or None if it is missing."""
        listed: dict[str, int | None] = {}
        for directory in {os.path.dirname(name) for name in names if len(names) > MAX_UNLISTED_COUNT}:
            # An HTTP server may have no listing, or one without sizes.
            with contextlib.suppress(BundleAccessError):
                listed |= self.list_files(directory)

        def get_size(name: str) -> int | None:
            with self._translate_errors(name), contextlib.suppress(FileNotFoundError):
                return listed.get(name) or int(self._file_system.size(self._get_path(name)))
            return None

        with ThreadPoolExecutor(MAX_REQUEST_COUNT) as pool:
            return list(pool.map(get_size, names))

    def list_files(self, directory: str = "") -> dict[str, int]:
        """Return the sizes of the entries of `directory` by name, or {} if it does not exist."""
        with self._translate_errors(directory), contextlib.suppress(FileNotFoundError):
            self._file_system.invalidate_cache()
            entries = self._file_system.ls(self._get_path(directory), detail=True)
            return {os.path.join(directory, os.path.basename(item["name"])): item["size"] for item in entries}
        return {}

    def create_directory(self, name: str) -> None:
        if self._is_local:
            with self._translate_errors(name):
                os.makedirs(self._get_path(name), exist_ok=True)
                sync_directory(os.path.dirname(self._root))

    def write_file(self, name: str, parts: Sequence[Buffer]) -> None:
        """Write `name` durably. A reader finds the whole file or none."""
        path = self._get_path(name)
        with self._translate_errors(name, is_write=True):
            if not self._is_local:
                self._file_system.pipe_file(path, b"".join(parts))
                return
            # A store node's umask must not hide the file from the directory's owner.
            write_file_durably(path, parts, os.stat(os.path.dirname(path)).st_mode & 0o666)

    def remove_file(self, name: str) -> None:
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
