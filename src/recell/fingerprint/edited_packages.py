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
)
from recell.formats.digest import hash_parts
from recell.formats.untraced_files import read_untraced, stat_untraced
from recell.libraries.packages import ENGINE_PACKAGES, is_audited

# The path, the digest and the size of a source file, as a line of RECORD has them.
_RECORD_LINE = re.compile(r"((\w+)(?:/[^,]*)?\.py),(?:sha256=([\w-]+))?[^,]*,(\d*)\r?")
_UNEXAMINED_PACKAGES = sys.stdlib_module_names | ENGINE_PACKAGES

# By package and versions, the edits in the code that this process has imported.
_imported_digests: dict[tuple[str | None, ...], bytes] = {}


def can_have_edits(package: str) -> bool:
    return package not in _UNEXAMINED_PACKAGES and bool(get_providers(package))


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


def _hash_present_edits(package: str) -> bytes:
    parts = []
    for metadata_directory in map(get_metadata_directory, get_providers(package)):
        try:
            record_time = stat_untraced(f"{metadata_directory}/RECORD").st_mtime_ns
            record = read_untraced(f"{metadata_directory}/RECORD").decode(errors="replace")
        except OSError:
            continue
        directory = os.path.join(os.path.dirname(metadata_directory), "")
        lines = [
            line for line in record.split("\n") if ".py," in line and "/tests/" not in line.partition(",")[0]
        ]
        for match in filter(None, map(_RECORD_LINE.fullmatch, lines)):
            name, top_level_name, digest, size = match.groups("")
            if top_level_name != package:
                continue
            path = directory + name
            with contextlib.suppress(OSError):
                status = stat_untraced(path)
                if status.st_mtime_ns > record_time or str(status.st_size) != size:
                    source = read_untraced(path)
                    present_digest = base64.urlsafe_b64encode(hashlib.sha256(source).digest())
                    # conda writes its prefix into such files as numpy's __config__.py.
                    is_relocated = any(os.fsencode(prefix) in source for prefix in get_conda_prefixes())
                    if present_digest.rstrip(b"=") != digest.encode() and not is_relocated:
                        parts += [name.encode(), present_digest]
    return hash_parts(*parts) if parts else b""
