"""Environment identity: the installed distributions behind a set of modules.

Versions come from the names of metadata directories, because importlib.metadata takes over 100 ms.
The native packages of a conda environment count as distributions whose names start with "conda:".
"""

import contextlib
import functools
import itertools
import os
import re
import sys
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from recell.fingerprint.conda import CONDA_PREFIX, STANDARD_LIBRARY_PACKAGES, CondaPackages
from recell.fingerprint.requirements import evaluate_marker, parse_requirements
from recell.formats.digest import hash_parts
from recell.formats.file_content import hash_file
from recell.formats.module_names import get_package
from recell.formats.untraced_files import read_untraced, stat_untraced
from recell.libraries.incidental_imports import is_incidental_import

ALL_MODULES = "*"
PYTHON = "python"
PYTHON_VERSION = f"{sys.version_info.major}.{sys.version_info.minor}"

SITE_DIRECTORY_NAMES = ("site-packages", "dist-packages")
_UNVERSIONED_PACKAGES = {
    *sys.stdlib_module_names,
    "recell",
    "__main__",
    "__mp_main__",
    "",
} - STANDARD_LIBRARY_PACKAGES.keys()
_METADATA_SUFFIXES = (".dist-info", ".egg-info")
# The lines of RECORD that differ between installations of one build: bytecode, paths, scripts and metadata.
_SITE_SPECIFIC_RECORD = re.compile(r"[^,]*\.(pyc|pth),|(\.\./)*bin/|[^/]*\.dist-info/")


class _Distribution(NamedTuple):
    version: str
    metadata_directory: str
    packages: frozenset[str] = frozenset()


# The distributions that were upgraded or removed after this process imported them.
_replaced_distributions: dict[str, _Distribution] = {}
# Those of the library directories when they were last scanned.
_scanned_modification_times: list[int] = []
# What `exclude_distributions` has excluded: the distributions and their top-level modules.
_hidden_distributions: set[str] = set()
hidden_packages: set[str] = set()


@functools.cache
def get_library_directories() -> tuple[str, ...]:
    """Return the directories on `sys.path` that hold installed distributions, then the standard library."""
    configured = {
        os.path.abspath(path) for path in os.environ.get("PYTHONPATH", "").split(os.pathsep) if path
    }
    directories = [
        path
        for path in map(os.path.abspath, sys.path)
        if os.path.basename(path) in SITE_DIRECTORY_NAMES
        or (path in configured and any(name.endswith(".dist-info") for name in list_directory(path)))
    ]
    return (*dict.fromkeys(directories), os.path.dirname(os.__file__))


def is_library_path(path: str) -> bool:
    return any(f"{os.sep}{name}{os.sep}" in path for name in SITE_DIRECTORY_NAMES) or any(
        path.startswith(directory + os.sep) for directory in get_library_directories()
    )


def get_environment(module_names: Iterable[str]) -> dict[str, str]:
    """Return the versions of Python, the distributions of `module_names` and their installed requirements.

    recell is left out: its format version, not its release, is part of a fingerprint.
    """
    return dict(_compute_environment(frozenset(map(get_package, module_names)), follows_requirements=True))


def get_direct_environment(module_names: Iterable[str]) -> dict[str, str]:
    """As `get_environment`, without the requirements."""
    return dict(_compute_environment(frozenset(map(get_package, module_names)), follows_requirements=False))


def get_declared_environment(module_names: Iterable[str]) -> dict[str, str]:
    """As `get_environment`, with the incidental requirements."""
    return _collect_versions(module_names, _read_declared_requirements)


def get_worker_environment(module_names: Iterable[str]) -> dict[str, str]:
    """As `get_environment`, without the requirements that a library has not imported in this process."""
    return select_environment(
        module_names, lambda name, requirement: not _is_loaded(name) or _is_loaded(requirement)
    )


def select_environment(
    module_names: Iterable[str], is_selected: Callable[[str, str], bool]
) -> dict[str, str]:
    """As `get_environment`, with the requirements for which `is_selected(distribution, requirement)`."""
    return _collect_versions(
        module_names, lambda name: [item for item in _read_requirements(name) if is_selected(name, item)]
    )


def _collect_versions(
    module_names: Iterable[str], list_requirements: Callable[[str], list[str]]
) -> dict[str, str]:
    packages = set(map(get_package, module_names)) - _UNVERSIONED_PACKAGES
    pending = [name for package in packages - sys.stdlib_module_names for name in get_providers(package)]
    roots = [name for package, name in STANDARD_LIBRARY_PACKAGES.items() if package in packages]
    names = {PYTHON, *(CONDA_PREFIX + name for name in scan_conda_packages().find_native_closure(roots))}
    while pending:
        name = pending.pop()
        if name not in names:
            names.add(name)
            names.update(find_native_packages(name))
            pending += list_requirements(name)
    return {name: str(get_version(name)) for name in sorted(names)}


def has_modules(distribution_name: str) -> bool:
    """Return False for a distribution that has only programs, data or requirements."""
    return any(map(_find_module_entries, get_packages(distribution_name)))


def _is_loaded(distribution_name: str) -> bool:
    return any(map(sys.modules.__contains__, get_packages(distribution_name)))


@functools.cache
def get_providers(package: str) -> list[str]:
    """Return the distributions that provide the top-level module `package`."""
    name, entries = normalize_name(package), _find_module_entries(package)
    if not entries and package not in sys.modules and name not in _scan_distributions():
        return []
    # Searching every distribution takes 20 ms. Unrelated ones share only a namespace package.
    if package in get_packages(name) and any(
        os.path.isfile(f"{entry}/__init__.py") or os.path.isfile(entry) for entry in entries
    ):
        return [other for other in _scan_distributions() if name in other and package in get_packages(other)]
    return [other for other in _scan_distributions() if package in get_packages(other)]


@functools.cache
def get_packages(distribution_name: str) -> set[str]:
    """Return the top-level modules of a distribution."""
    if (distribution := _scan_distributions().get(distribution_name)) is None:
        return set()
    packages = _read_metadata(distribution, "top_level.txt").split() or re.findall(
        r"\n(\w+)[/.]", "\n" + _read_metadata(distribution, "RECORD")
    )
    # All one-file modules of a directory share their bytecode directory.
    return {*packages, *distribution.packages} - {"__pycache__"} or {distribution_name.replace("-", "_")}


@functools.cache
def get_version(distribution_name: str) -> str | None:
    """Return the installed version, or None.

    A build from a URL or directory has a suffix for its content, and conda's one for its native libraries.
    """
    if distribution_name == PYTHON:
        return PYTHON_VERSION
    if distribution_name.startswith(CONDA_PREFIX):
        return scan_conda_packages().get_version(distribution_name.removeprefix(CONDA_PREFIX))
    distribution = _scan_distributions().get(distribution_name)
    if distribution is None:
        return None
    if native_packages := find_native_packages(distribution_name):
        builds = (f"{name}={get_version(name)}".encode() for name in native_packages)
        return f"{distribution.version} (conda {hash_parts(*builds).hex()[:12]})"
    if not _read_metadata(distribution, "direct_url.json") or "conda" in _read_metadata(
        distribution, "INSTALLER"
    ):
        return distribution.version
    build_digest = hash_record(_read_metadata(distribution, "RECORD"))
    return f"{distribution.version} (build {build_digest.hex()[:12]})"


def hash_record(text: str) -> bytes:
    """Return a digest of the RECORD `text` that is equal for all installations of one build."""
    lines = sorted(itertools.filterfalse(_SITE_SPECIFIC_RECORD.match, text.splitlines()))
    return hash_parts(*map(str.encode, lines))


def get_metadata_directory(distribution_name: str) -> str:
    return _scan_distributions()[distribution_name].metadata_directory


def find_plugins(group: str) -> list[tuple[str, str]]:
    """Return the distributions that have entry points in `group`, each with the text of those entries."""
    return _read_entry_points().get(group, [])


def list_module_files(package: str) -> list[str]:
    """Return the files of the top-level module `package` in the library directories, without importing it."""
    return list_entry_files(_find_module_entries(package))


def list_entry_files(entries: Iterable[str]) -> list[str]:
    paths = []
    for entry in entries:
        files = [os.path.join(parent, name) for parent, _, names in os.walk(entry) for name in names]
        paths += files if os.path.isdir(entry) else [entry]
    return sorted(path for path in paths if "/__pycache__/" not in path)


def hash_module(package: str) -> bytes:
    """Identify a top-level module by its files if it has no version. Return b"" if it is not installed."""
    if package == ALL_MODULES:
        return hash_parts(repr(get_installed_versions()).encode())
    if not _find_module_entries(package):
        return b""
    return hash_files([] if get_providers(package) else list_module_files(package))


def hash_files(paths: Iterable[str]) -> bytes:
    return hash_parts(*map(hash_file, paths))


def get_installed_versions() -> dict[str, str]:
    conda_names = [CONDA_PREFIX + name for name in scan_conda_packages().list_names()]
    return {name: str(get_version(name)) for name in [PYTHON, *sorted(_scan_distributions()), *conda_names]}


@functools.cache
def join_distribution_names() -> str:
    """Return the names of the installed distributions, separated by spaces."""
    return " ".join(sorted(_scan_distributions()))


@functools.lru_cache(maxsize=256)
def find_extra_distributions(client_names: str, module_names: tuple[str, ...]) -> frozenset[str]:
    """Return the distributions that are not in a client's `join_distribution_names`.

    Those that `module_names` require are left out, because a task that names them could only fail otherwise.
    """
    names = _scan_distributions().keys() - client_names.split() if client_names else set()
    return frozenset(names and names - get_environment(module_names).keys())


def exclude_distributions(names: Iterable[str]) -> set[str]:
    """Treat `names` as not installed from now on, and return the metadata directories of those excluded.

    One stays if it is imported, is found through a .pth file, or shares a package with one that stays.
    """
    excluded = {
        name
        for name in _scan_distributions().keys() & names
        if not _is_loaded(name) and ".pth," not in _read_metadata(_scan_distributions()[name], "RECORD")
    }
    while excluded:
        packages = set().union(*map(get_packages, _scan_distributions().keys() - excluded))
        if not (sharing := {name for name in excluded if not packages.isdisjoint(get_packages(name))}):
            break
        excluded -= sharing
    metadata_directories = set(map(get_metadata_directory, excluded))
    hidden_packages.update(*map(get_packages, excluded))
    _hidden_distributions.update(excluded)
    refresh_environment()
    return metadata_directories


@functools.cache
def get_conda_prefixes() -> tuple[str, ...]:
    """Return the conda environments that hold the library directories. A venv can be based on one."""
    matches = (
        re.fullmatch(r"(.*)/lib/python[^/]*(/site-packages)?", path) for path in get_library_directories()
    )
    prefixes = dict.fromkeys(match[1] for match in matches if match)
    return tuple(prefix for prefix in prefixes if _read_modification_times([f"{prefix}/conda-meta"]))


@functools.cache
def scan_conda_packages() -> CondaPackages:
    return CondaPackages(_list_conda_directories())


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


def preload_metadata() -> None:
    """Read what a search for plugins or for a module's provider needs of every distribution."""
    _read_entry_points()
    for name in _scan_distributions():
        get_packages(name)


def read_modification_times() -> list[int]:
    """Return the times of the library directories, which change when a package is installed or removed."""
    return _read_modification_times([*get_library_directories(), *_list_conda_directories()])


def _list_conda_directories() -> list[str]:
    return [f"{prefix}/conda-meta" for prefix in get_conda_prefixes()]


def _read_modification_times(directories: Iterable[str]) -> list[int]:
    times = []
    for directory in directories:
        with contextlib.suppress(OSError):
            times.append(stat_untraced(directory).st_mtime_ns)
    return times


def follow_installations() -> None:
    """Refresh the environment if it changed.

    An imported distribution that was replaced gets a version of its own, because its modules may be mixed.
    """
    get_library_directories()  # Cache them before a restored cell can extend `sys.path`.
    if not _scanned_modification_times or _scanned_modification_times == read_modification_times():
        return
    previous = {name: (get_version(name), get_packages(name)) for name in _scan_distributions()}
    refresh_environment()
    for name, (version, packages) in previous.items():
        if get_version(name) != version and (loaded := (packages | get_packages(name)) & sys.modules.keys()):
            installed = _scan_distributions().get(name, _Distribution("nothing", os.devnull))
            _replaced_distributions[name] = installed._replace(
                version=f"{version} (replaced by {installed.version} after its import)",
                packages=frozenset(loaded),
            )
    refresh_environment()
    _scan_distributions()


def refresh_environment() -> None:
    """Discard what is cached, after packages were installed or `sys.path` changed."""
    get_library_directories.cache_clear()
    get_version.cache_clear()
    get_conda_prefixes.cache_clear()
    scan_conda_packages.cache_clear()
    find_native_packages.cache_clear()
    _scan_distributions.cache_clear()
    get_providers.cache_clear()
    get_packages.cache_clear()
    _compute_environment.cache_clear()
    _read_declared_requirements.cache_clear()
    _read_requirements.cache_clear()
    _read_entry_points.cache_clear()
    join_distribution_names.cache_clear()
    find_extra_distributions.cache_clear()


@functools.cache
def _compute_environment(packages: frozenset[str], follows_requirements: bool) -> dict[str, str]:
    return select_environment(packages, lambda name, requirement: follows_requirements)


@functools.cache
def _scan_distributions() -> dict[str, _Distribution]:
    distributions: dict[str, _Distribution] = {}
    _scanned_modification_times[:] = read_modification_times()
    scan_conda_packages()
    for directory in get_library_directories()[:-1]:
        for entry in sorted(list_directory(directory)):
            if entry.endswith(_METADATA_SUFFIXES):
                name, version, *_ = *entry.rpartition(".")[0].split("-"), ""
                path = os.path.join(directory, entry)
                # Without any version, its modules count by their files.
                if (version := version or _read_version(path)) and normalize_name(
                    name
                ) not in _hidden_distributions:
                    distributions.setdefault(normalize_name(name), _Distribution(version, path))
    return distributions | _replaced_distributions


def _read_version(metadata_path: str) -> str:
    """Return the version in a metadata directory or file, or "" if it has none."""
    for path in (f"{metadata_path}/PKG-INFO", f"{metadata_path}/METADATA", metadata_path):
        with contextlib.suppress(OSError):
            if match := re.search(rb"(?m)^Version: *(\S+)", read_untraced(path)):
                return match[1].decode(errors="replace")
    return ""


@functools.cache
def find_native_packages(distribution_name: str) -> list[str]:
    """Return the conda packages that are part of a distribution's identity."""
    if not get_conda_prefixes() or not (distribution := _scan_distributions().get(distribution_name)):
        return []
    names = scan_conda_packages().find_distribution_packages(
        os.path.basename(distribution.metadata_directory),
        distribution.version,
        _read_metadata(distribution, "INSTALLER"),
    )
    return [CONDA_PREFIX + name for name in names]


@functools.cache
def _read_declared_requirements(distribution_name: str) -> list[str]:
    """Return the installed distributions that `distribution_name` requires without extras."""
    distributions = _scan_distributions()
    distribution = distributions.get(distribution_name)
    metadata = _read_metadata(distribution, "METADATA") if distribution else ""
    return [
        normalize_name(name)
        for name, marker in parse_requirements(metadata)
        if normalize_name(name) in distributions and name != "recell" and evaluate_marker(marker)
    ]


@functools.cache
def _read_requirements(distribution_name: str) -> list[str]:
    """As `_read_declared_requirements`, without the incidental ones."""
    return [
        name
        for name in _read_declared_requirements(distribution_name)
        if not any(
            is_incidental_import(*pair)
            for pair in itertools.product(get_packages(distribution_name), get_packages(name))
        )
    ]


@functools.cache
def _read_entry_points() -> dict[str, list[tuple[str, str]]]:
    groups: dict[str, list[tuple[str, str]]] = {}
    for name, distribution in sorted(_scan_distributions().items()):
        for section in re.split(r"(?m)^\s*\[", _read_metadata(distribution, "entry_points.txt"))[1:]:
            group, _, entries = section.partition("]")
            groups.setdefault(group.strip(), []).append((name, "".join(entries.split())))
    return groups


@functools.lru_cache(maxsize=32)
def _index_directory(directory: str, modification_time: int) -> dict[str, list[str]]:
    """Map the name of each top-level module in `directory` to its entries."""
    index: dict[str, list[str]] = {}
    for entry in sorted(list_directory(directory)):
        if entry.isidentifier() or entry.endswith((".py", ".pyc", ".so")):
            index.setdefault(entry.partition(".")[0], []).append(os.path.join(directory, entry))
        elif match := re.match(r"(?:__editable__\.|_editable_impl_|_)?(\w+).*\.pth$", entry):
            index.setdefault(match[1], []).append(os.path.join(directory, entry))
    return index


def _find_module_entries(package: str) -> list[str]:
    for directory in () if package in hidden_packages else get_library_directories()[:-1]:
        if entries := find_entries(directory, package):
            return entries
    return []


def find_entries(directory: str, package: str) -> list[str]:
    """Return the paths in `directory` that make up the top-level module `package`."""
    try:
        return _index_directory(directory, stat_untraced(directory).st_mtime_ns).get(package, [])
    except OSError:
        return []


def normalize_name(name: str) -> str:
    return name.lower().replace("_", "-").replace(".", "-")


def list_directory(path: str) -> list[str]:
    try:
        return os.listdir(path)
    except OSError:
        return []


def _read_metadata(distribution: _Distribution, file_name: str) -> str:
    try:
        return read_untraced(f"{distribution.metadata_directory}/{file_name}").decode(errors="replace")
    except (FileNotFoundError, NotADirectoryError):
        return ""
