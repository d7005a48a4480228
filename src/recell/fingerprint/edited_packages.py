"""Edits to the Python files of an installed package, which leave its version as it is."""

import base64
import contextlib
import functools
import hashlib
import os
import re
import sys
from collections.abc import Iterable

from recell.fingerprint.environment import (
    get_conda_prefixes,
    get_metadata_directory,
    get_packages,
    get_providers,
    get_version,
    hash_files,
    list_module_files,
)
from recell.fingerprint.unscanned_packages import hash_unscanned_package, is_unscanned
from recell.formats.digest import hash_parts
from recell.formats.module_names import get_package
from recell.formats.untraced_files import read_untraced, stat_untraced
from recell.libraries.packages import ENGINE_PACKAGES, is_audited

# The path, the digest and the size of a source file, as a line of RECORD has them.
_RECORD_LINE = re.compile(r"((\w+)(?:/[^,]*)?\.py),(?:sha256=([\w-]+))?[^,]*,(\d*)\r?")
_UNEXAMINED_PACKAGES = sys.stdlib_module_names | ENGINE_PACKAGES

# By package, the path, the digest and the size of each source file. An unknown size is -1.
_RecordedSources = dict[str, list[tuple[str, str, int]]]

# By package and versions, the edits in the code that this process has imported.
_imported_digests: dict[tuple[str | None, ...], bytes] = {}


def can_have_edits(package: str) -> bool:
    return package not in _UNEXAMINED_PACKAGES and bool(get_providers(package) or is_unscanned(package))


def hash_edits(package: str) -> bytes:
    """Return a digest of the files of `package` that differ from its RECORD, or b"" if none does.

    All files of an unscanned package count. Once the package is imported, the result stays the same.
    """
    if not can_have_edits(package):
        return b""
    key = (package, *map(get_version, get_providers(package)))
    digest = _imported_digests[key] if key in _imported_digests else _hash_present_edits(package)
    if package in sys.modules:
        _imported_digests[key] = digest
    return digest


@functools.cache
def hash_environment_edits(distribution_names: tuple[str, ...]) -> dict[str, bytes]:
    """Return, by package, the digests of the edits that this process first found in `distribution_names`."""
    packages = {package for name in distribution_names for package in get_packages(name)}
    return {package: digest for package in sorted(packages) if (digest := hash_edits(package))}


def list_outdated_packages(packages: Iterable[str], client_edits: dict[str, bytes]) -> set[str]:
    """Return those of `packages` that were edited after this process imported them.

    The audited ones have thousands of files, so they are examined only if they differ from `client_edits`.
    """
    imported_packages = (
        package
        for package in filter(can_have_edits, sys.modules.keys() & packages)
        if not is_audited(package) or hash_edits(package) != client_edits.get(package, b"")
    )
    return {package for package in imported_packages if hash_edits(package) != _hash_present_edits(package)}


def preload_records() -> None:
    """Parse the RECORD files of the imported packages, for the forks of this process."""
    for package in filter(can_have_edits, set(map(get_package, sys.modules))):
        for metadata_directory in map(get_metadata_directory, get_providers(package)):
            with contextlib.suppress(OSError):
                _read_record(metadata_directory)


def _hash_present_edits(package: str) -> bytes:
    if unscanned_digest := hash_unscanned_package(package):
        return unscanned_digest
    parts = []
    for metadata_directory in map(get_metadata_directory, get_providers(package)):
        if "-" not in os.path.basename(metadata_directory).rpartition(".")[0]:
            # An upgrade may rewrite NAME.egg-info in place, which leaves an earlier scan's version in use.
            parts.append(hash_files(list_module_files(package)))
        try:
            record_time, sources = _read_record(metadata_directory)
        except OSError:
            continue
        directory = os.path.join(os.path.dirname(metadata_directory), "")
        for name, digest, size in sources.get(package, ()):
            try:
                status = stat_untraced(path := directory + name)
                if status.st_mtime_ns <= record_time and status.st_size == size:
                    continue
                source = read_untraced(path)
            except OSError:
                continue
            present_digest = base64.urlsafe_b64encode(hashlib.sha256(source).digest())
            # conda writes its prefix into such files as numpy's __config__.py.
            is_relocated = any(os.fsencode(prefix) in source for prefix in get_conda_prefixes())
            if present_digest.rstrip(b"=") != digest.encode() and not is_relocated:
                parts += [name.encode(), present_digest]
    return hash_parts(*parts) if parts else b""


def _read_record(metadata_directory: str) -> tuple[int, _RecordedSources]:
    """Return the modification time of a distribution's RECORD in nanoseconds, and its source files."""
    status = stat_untraced(path := f"{metadata_directory}/RECORD")
    version = status.st_mtime_ns, status.st_ctime_ns, status.st_ino, status.st_size
    return status.st_mtime_ns, _parse_record(path, version)


@functools.cache
def _parse_record(path: str, version: tuple[int, ...]) -> _RecordedSources:
    sources: _RecordedSources = {}
    lines = read_untraced(path).decode(errors="replace").split("\n")
    lines = [line for line in lines if ".py," in line and "/tests/" not in line.partition(",")[0]]
    for match in filter(None, map(_RECORD_LINE.fullmatch, lines)):
        name, package, digest, size = match.groups("")
        sources.setdefault(package, []).append((name, digest, int(size or -1)))
    return sources
