"""Environment identity: the installed distributions behind a set of modules.

Versions come from the names of metadata directories, because importlib.metadata takes over 100 ms.
"""

import functools
import os
import re
import sys
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from recell.formats.digest import hash_parts

PYTHON = "python"
PYTHON_VERSION = f"{sys.version_info.major}.{sys.version_info.minor}"

_SITE_DIRECTORY_NAMES = ("site-packages", "dist-packages")
_DEVELOPMENT_EXTRA = re.compile(r"bench|build|dev|doc|lint|test|typ")
_METADATA_SUFFIXES = (".dist-info", ".egg-info")


class _Distribution(NamedTuple):
    version: str
    metadata_directory: str


@functools.cache
def get_library_directories() -> tuple[str, ...]:
    """Return the directories on `sys.path` that hold installed distributions, then the standard library."""
    configured = {
        os.path.abspath(path) for path in os.environ.get("PYTHONPATH", "").split(os.pathsep) if path
    }
    directories = [
        path
        for path in map(os.path.abspath, sys.path)
        if os.path.basename(path) in _SITE_DIRECTORY_NAMES
        or (path in configured and any(name.endswith(".dist-info") for name in _list_directory(path)))
    ]
    return (*dict.fromkeys(directories), os.path.dirname(os.__file__))


def is_library_path(path: str) -> bool:
    return any(f"{os.sep}{name}{os.sep}" in path for name in _SITE_DIRECTORY_NAMES) or any(
        path.startswith(directory + os.sep) for directory in get_library_directories()
    )


def get_environment(module_names: Iterable[str]) -> dict[str, str]:
    """Return the versions of Python, the distributions of `module_names` and their installed dependencies.

    recell is left out: its format version, not its release, is part of a fingerprint.
    """
    packages = frozenset(name.partition(".")[0] for name in module_names)
    return dict(_compute_environment(packages - sys.stdlib_module_names - {"recell", "__main__"}))


def find_optional_packages(distribution_names: Iterable[str]) -> set[str]:
    """Return the loaded packages that `distribution_names` may use through their extras."""
    packages = {package for name in distribution_names for package in _read_optional_packages(name)}
    return packages & sys.modules.keys()


def get_providers(package: str) -> list[str]:
    """Return the distributions that provide the top-level module `package`."""
    return _index_packages().get(package, [])


@functools.cache
def get_version(distribution_name: str) -> str | None:
    """Return the installed version, or None. A build from a URL or directory has a content suffix."""
    if distribution_name == PYTHON:
        return PYTHON_VERSION
    distribution = _scan_distributions().get(distribution_name)
    if distribution is None:
        return None
    if not _read_metadata(distribution, "direct_url.json") or "conda" in _read_metadata(
        distribution, "INSTALLER"
    ):
        return distribution.version
    code_lines = re.findall(r"(?m)^.*\.(?:py|so),.*$", _read_metadata(distribution, "RECORD"))
    return f"{distribution.version} (build {hash_parts(*map(str.encode, sorted(code_lines))).hex()[:12]})"


def get_installed_versions() -> dict[str, str]:
    return {name: str(get_version(name)) for name in [PYTHON, *sorted(_scan_distributions())]}


def find_differences(environment: Mapping[str, str]) -> dict[str, tuple[str, str | None]]:
    """Return (expected version, installed version) for each distribution that differs here."""
    return {
        name: (expected, get_version(name))
        for name, expected in environment.items()
        if get_version(name) != expected
    }


def describe_differences(differences: Mapping[str, tuple[str, str | None]]) -> str:
    return ", ".join(
        f"{name} {expected} -> {installed or 'not installed'}"
        for name, (expected, installed) in differences.items()
    )


def refresh_environment() -> None:
    """Discard what is cached, after packages were installed or `sys.path` changed."""
    get_library_directories.cache_clear()
    get_version.cache_clear()
    _scan_distributions.cache_clear()
    _index_packages.cache_clear()
    _compute_environment.cache_clear()
    _read_requirements.cache_clear()
    _read_optional_packages.cache_clear()


@functools.cache
def _compute_environment(packages: frozenset[str]) -> dict[str, str]:
    pending = [name for package in packages for name in get_providers(package)]
    names = {PYTHON}
    while pending:
        name = pending.pop()
        if name not in names:
            names.add(name)
            pending += _read_requirements(name)
    return {name: str(get_version(name)) for name in sorted(names)}


@functools.cache
def _scan_distributions() -> dict[str, _Distribution]:
    distributions: dict[str, _Distribution] = {}
    for directory in get_library_directories()[:-1]:
        for entry in sorted(_list_directory(directory)):
            if entry.endswith(_METADATA_SUFFIXES):
                name, version, *_ = *entry.rpartition(".")[0].split("-"), "unknown"
                distribution = _Distribution(version, os.path.join(directory, entry))
                distributions.setdefault(_normalize_name(name), distribution)
    return distributions


@functools.cache
def _index_packages() -> dict[str, list[str]]:
    """Map each top-level module name to the distributions that provide it."""
    index: dict[str, list[str]] = {}
    for name, distribution in _scan_distributions().items():
        packages = _read_metadata(distribution, "top_level.txt").split() or re.findall(
            r"\n(\w+)[/.]", "\n" + _read_metadata(distribution, "RECORD")
        )
        for package in set(packages) or {name.replace("-", "_")}:
            index.setdefault(package, []).append(name)
    return index


@functools.cache
def _read_requirements(distribution_name: str) -> list[str]:
    """Return the installed distributions that `distribution_name` requires without extras."""
    return [name for name, marker in _parse_requirements(distribution_name) if _evaluate_marker(marker)]


@functools.cache
def _read_optional_packages(distribution_name: str) -> list[str]:
    names = {
        name
        for name, marker in _parse_requirements(distribution_name)
        if "extra" in marker and not _DEVELOPMENT_EXTRA.search(marker)
    }
    return [package for package, providers in _index_packages().items() if not names.isdisjoint(providers)]


def _parse_requirements(distribution_name: str) -> list[tuple[str, str]]:
    """Return the name and marker of each requirement that is installed."""
    distributions = _scan_distributions()
    distribution = distributions.get(distribution_name)
    metadata = _read_metadata(distribution, "METADATA") if distribution else ""
    return [
        (_normalize_name(name), marker)
        for name, marker in re.findall(r"\nRequires-Dist: *([\w.-]+)[^;\n]*;?(.*)", metadata)
        if _normalize_name(name) in distributions and name != "recell"
    ]


def _evaluate_marker(marker: str) -> bool:
    if not marker or "extra" in marker:
        return not marker
    from packaging.markers import InvalidMarker, Marker

    try:
        return Marker(marker.strip()).evaluate()
    except InvalidMarker:
        return True


def _normalize_name(name: str) -> str:
    return name.lower().replace("_", "-").replace(".", "-")


def _list_directory(path: str) -> list[str]:
    try:
        return os.listdir(path)
    except OSError:
        return []


def _read_metadata(distribution: _Distribution, file_name: str) -> str:
    try:
        with open(os.path.join(distribution.metadata_directory, file_name), "rb") as file:
            return file.read().decode(errors="replace")
    except (FileNotFoundError, NotADirectoryError):
        return ""
