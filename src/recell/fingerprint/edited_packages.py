"""Edits to the Python files of an installed package, which leave its version as it is.

The audited packages are not examined: that would take thousands of `stat` calls in every run.
"""

import base64
import contextlib
import functools
import hashlib
import os
import re
import sys
from collections.abc import Iterable

from recell.fingerprint.environment import get_metadata_directory, get_packages, get_providers, get_version
from recell.formats.digest import hash_parts
from recell.formats.untraced_files import read_untraced, stat_untraced
from recell.libraries.packages import is_audited

# The path, the digest and the size of a source file, as a line of RECORD has them.
_RECORD_LINE = re.compile(r"^((\w+)(?:/[^,\n]*)?\.py),(?:sha256=([\w-]+))?[^,\n]*,(\d*)\r?$", re.MULTILINE)

# By package and versions, the edits in the code that this process has imported.
_imported_digests: dict[tuple[str | None, ...], bytes] = {}


def can_have_edits(package: str) -> bool:
    return not is_audited(package) and bool(get_providers(package))


def hash_edits(package: str) -> bytes:
    """Return a digest of the files of `package` that differ from its RECORD, or b"" if none does.

    Once the package is imported, the result stays the same.
    """
    if not can_have_edits(package):
        return b""
    key = (package, *map(get_version, get_providers(package)))
    digest = _imported_digests[key] if key in _imported_digests else _hash_present_edits(package)
    if package in sys.modules:
        _imported_digests[key] = digest
    return digest


@functools.cache
def hash_environment_edits(distribution_names: tuple[str, ...]) -> bytes:
    """Return the digests of the edits that this process first found in `distribution_names`."""
    packages = {package for name in distribution_names for package in get_packages(name)}
    return b"".join(map(hash_edits, sorted(packages)))


def list_outdated_packages(packages: Iterable[str]) -> set[str]:
    """Return those of `packages` that were edited after this process imported them."""
    imported_packages = filter(can_have_edits, sys.modules.keys() & packages)
    return {package for package in imported_packages if hash_edits(package) != _hash_present_edits(package)}


def _hash_present_edits(package: str) -> bytes:
    parts = []
    for metadata_directory in map(get_metadata_directory, get_providers(package)):
        try:
            record_time = stat_untraced(f"{metadata_directory}/RECORD").st_mtime_ns
            record = read_untraced(f"{metadata_directory}/RECORD").decode(errors="replace")
        except OSError:
            continue
        for name, top_level_name, digest, size in _RECORD_LINE.findall(record):
            if top_level_name != package or "/tests/" in name:
                continue
            path = os.path.join(os.path.dirname(metadata_directory), name)
            with contextlib.suppress(OSError):
                status = stat_untraced(path)
                if status.st_mtime_ns > record_time or str(status.st_size) != size:
                    present_digest = base64.urlsafe_b64encode(hashlib.sha256(read_untraced(path)).digest())
                    if present_digest.rstrip(b"=") != digest.encode():
                        parts += [name.encode(), present_digest]
    return hash_parts(*parts) if parts else b""
