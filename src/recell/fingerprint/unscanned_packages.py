"""Libraries outside the scanned directories: eggs, and a `site-packages` that code adds to `sys.path`.

They are no local modules and have no known version, so they count by their files.
"""

import functools
import os
import sys

from recell.fingerprint.environment import (
    SITE_DIRECTORY_NAMES,
    find_entries,
    get_library_directories,
    hash_files,
    hash_record,
    list_directory,
    list_entry_files,
    normalize_name,
)
from recell.formats.digest import hash_parts
from recell.formats.untraced_files import read_directly


def is_unscanned(package: str) -> bool:
    """Return whether an import finds the top-level module `package` in such a library."""
    return bool(_find_unscanned_entries(package))


def hash_unscanned_package(package: str) -> bytes:
    """Return b"" unless `is_unscanned`. A RECORD has the digests of the files, and is faster to read."""
    if not (entries := _find_unscanned_entries(package)):
        return b""
    for name in sorted(list_directory(directory := os.path.dirname(entries[0]))):
        is_own = name.endswith(".dist-info") and normalize_name(name.partition("-")[0]) == normalize_name(
            package
        )
        if is_own and os.path.isfile(record_path := f"{directory}/{name}/RECORD"):
            record = read_directly(os.path.abspath(record_path)).decode(errors="replace")
            return hash_parts(name.encode(), hash_record(record))
    return hash_files(list_entry_files(entries))


def _find_unscanned_entries(package: str) -> list[str]:
    scanned_directories = get_library_directories()
    search_path = tuple(entry for entry in sys.path if isinstance(entry, str))
    for directory in _list_search_directories(search_path, scanned_directories):
        is_scanned = directory in scanned_directories
        if not is_scanned and os.path.isfile(directory):
            if package in _list_archive_packages(directory):
                return [directory]
        elif entries := find_entries(directory, package):
            return [] if is_scanned else entries
    return []


@functools.lru_cache(maxsize=4)
def _list_search_directories(search_path: tuple[str, ...], scanned_directories: tuple[str, ...]) -> list[str]:
    """Return the entries of `search_path` that hold libraries, or none if all of those are scanned."""
    paths = [
        path
        for path in map(os.path.normpath, search_path)
        if path in scanned_directories
        or os.path.basename(path) in SITE_DIRECTORY_NAMES
        or path.endswith(".egg")
    ]
    return [] if set(paths) <= set(scanned_directories) else paths


def _list_archive_packages(path: str) -> set[str]:
    import zipfile

    if not zipfile.is_zipfile(path):
        return set()
    with zipfile.ZipFile(path) as archive:
        return {name.partition("/")[0].partition(".")[0] for name in archive.namelist()}
