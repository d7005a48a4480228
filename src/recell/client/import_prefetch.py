"""Reads the files that a notebook is going to import in parallel, if Python is on a shared file system.

Importing xarray and matplotlib takes about 7,000 requests, one after the other, and each is a round trip. The
same notebook imports the same files for everyone, so a run saves their list in the cluster. The next run
fetches them on many threads, and the import system takes the results from memory
(journal/shared-installations.md).

The list is only a hint: a result is used for no other path than the one that it was read from. The results
are dropped as soon as a cell could have changed the installation.
"""

import contextlib
import functools
import os
import re
import sys
import threading
import time
from concurrent.futures import CancelledError, ThreadPoolExecutor
from types import ModuleType
from typing import Any

from recell.cluster.blocking_store import EventLoopStore
from recell.fingerprint.environment import get_conda_prefixes
from recell.formats import untraced_files
from recell.formats.digest import Digest, hash_parts
from recell.formats.entry import Entry, EntryKind, make_key
from recell.formats.errors import RecellError
from recell.formats.records import encode_record, load_record
from recell.formats.untraced_files import UNTRACED_DESCRIPTOR, Prefetch, Request, read_directly
from recell.tracing.files.status import StatusReader
from recell.tracing.files.threads import map_on_threads
from recell.tracing.hooks.callers import get_library_prefixes, is_library_import
from recell.tracing.hooks.imports import install_module_readers
from recell.tracing.scope import is_recording, make_absolute, suspend_thread

THREAD_COUNT = 24
RETENTION_SECONDS = 60.0
MAX_LIBRARY_READ_SIZE = 16 * 2**20
# A longer list replaces a shorter one only if it is in a higher bucket of this many requests.
BUCKET_LENGTH = 400
BUCKET_COUNT = 32

_PROCESS_EVENTS = frozenset({"os.fork", "os.forkpty", "os.posix_spawn", "os.system", "subprocess.Popen"})
_WRITE_EVENTS = frozenset({"open", "os.remove", "os.rename"})
_MAPPED_LIBRARY = re.compile(r" (/.*\.so[.\d]*)$", re.MULTILINE)


@functools.cache
def is_installation_shared() -> bool:
    return any(StatusReader().locate_directory(prefix.rstrip("/"))[1] for prefix in get_library_prefixes())


def _list_mapped_libraries() -> list[str]:
    maps = os.fsdecode(read_directly("/proc/self/maps"))
    return list(dict.fromkeys(reversed(_MAPPED_LIBRARY.findall(maps))))


def _list_loaded_files() -> set[str | None]:
    """Any attribute of a lazy module, which has another type, would import it."""
    modules = [module for module in list(sys.modules.values()) if type(module) is ModuleType]
    specs = filter(None, (vars(module).get("__spec__") for module in modules))
    return {*(getattr(spec, "cached", None) for spec in specs), *_list_mapped_libraries()}


class ImportPrefetcher:
    """Construction starts the reads. `notebook_id` is equal for notebooks that import about the same."""

    def __init__(self, store: EventLoopStore, notebook_id: Digest) -> None:
        self._store = store
        self._prefixes = (
            *get_library_prefixes(),
            *(os.path.join(path, "conda-meta", "") for path in get_conda_prefixes()),
        )
        self._keys = [
            make_key(
                EntryKind.FILE_DIGEST,
                hash_parts(*map(os.fsencode, self._prefixes), notebook_id, bytes([bucket])),
            )
            for bucket in range(BUCKET_COUNT)
        ]
        self._saved_bucket = BUCKET_COUNT
        self._prefetch = untraced_files.prefetch = Prefetch()
        self._is_stopped = False
        install_module_readers()
        sys.addaudithook(self._handle_event)
        threading.Thread(target=self._fetch_files, name="recell-import-prefetch", daemon=True).start()

    def save_requests(self) -> None:
        """Save the list of this process's requests so far, if it is much longer than the saved one."""
        bucket = min(len(self._prefetch.requests) // BUCKET_LENGTH, BUCKET_COUNT - 1)
        if bucket > self._saved_bucket:
            self._saved_bucket = bucket
            requests = [item for item in list(self._prefetch.requests) if item[0].startswith(self._prefixes)]
            with contextlib.suppress(RecellError, UnicodeEncodeError):
                (content,) = self._store.put([encode_record((requests, _list_mapped_libraries()))])
                self._store.publish([(self._keys[bucket], Entry(b"", content))])

    def _fetch_files(self) -> None:
        suspend_thread()
        # A RuntimeError means that the interpreter is exiting, and starts no more threads.
        with contextlib.suppress(RecellError, RuntimeError, CancelledError):
            entries = {
                bucket: items[0] for bucket, items in enumerate(self._store.lookup(self._keys)) if items
            }
            self._saved_bucket = max(entries, default=0)
            if entries:
                content = entries[max(entries)].result
                requests, libraries = load_record(self._store, content, tuple[list[Request], list[str]])
                loaded_paths = _list_loaded_files()  # A fork of a preload server has most of them.
                requests = [
                    (path, is_read) for path, is_read in requests if not (is_read and path in loaded_paths)
                ]
                libraries = [path for path in libraries if path not in loaded_paths]
                with ThreadPoolExecutor(1, "recell-prefetch") as pool:
                    pool.submit(map_on_threads, self._load_library, libraries, THREAD_COUNT // 2)
                    map_on_threads(self._fetch_file, requests, THREAD_COUNT)
        time.sleep(RETENTION_SECONDS)
        self._stop()

    def _fetch_file(self, request: Request) -> None:
        (path, is_read), results = request, self._prefetch.results
        # The times of the top directories reveal an installation, so they are never taken from memory.
        is_inside = path.startswith(self._prefixes) and f"{path}/" not in self._prefixes
        if is_inside and self._is_active() and request not in self._prefetch.requests:
            with contextlib.suppress(OSError):
                try:
                    results[request] = (
                        read_directly(path) if is_read else os.stat(path, dir_fd=UNTRACED_DESCRIPTOR)
                    )
                except FileNotFoundError:
                    results[request] = None

    def _load_library(self, path: str) -> None:
        """Bring a shared library into the page cache, where each page fault would be a round trip."""
        if self._is_active() and path.startswith((sys.prefix, sys.base_prefix)):
            with contextlib.suppress(OSError):
                read_directly(path, MAX_LIBRARY_READ_SIZE)

    def _is_active(self) -> bool:
        return not self._is_stopped and threading.main_thread().is_alive()

    def _handle_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if self._is_stopped:
            return
        if event in _PROCESS_EVENTS:
            if is_recording() and not is_library_import():
                self._stop()
        elif event in _WRITE_EVENTS and (event != "open" or arguments[2] & os.O_ACCMODE) and is_recording():
            paths = (
                make_absolute(item) for item in arguments[:2] if isinstance(item, str | bytes | os.PathLike)
            )
            if any(os.path.normpath(path).startswith(self._prefixes) for path in paths):
                self._stop()

    def _stop(self) -> None:
        self._is_stopped, self._prefetch.results = True, {}
