"""The files and directories on which the imports of a preload server depended."""

import contextlib
import functools
import os
import posix
import stat
import sys
import time
from collections.abc import Callable, Iterator
from typing import Any

from recell.fingerprint.environment import get_conda_prefixes
from recell.formats.module_names import get_package
from recell.formats.trace import View
from recell.tracing.files.threads import map_file_operation
from recell.tracing.hooks.audit_events import use_audit_handler
from recell.tracing.hooks.callers import get_library_prefixes
from recell.tracing.recording.policy import create_policy

_VIRTUAL_PREFIXES = ("/dev/", "/proc/", "/sys/")
# The loader and the C library read these without an audit event.
_SYSTEM_FILES = ("/etc/ld.so.cache", "/etc/localtime")
_METADATA_SUFFIXES = (".dist-info", ".egg-info", ".egg-link")


class ImportInputs:
    """Records searches for modules from its construction until `take_snapshot`.

    `has_temporary_directory` says that an import made one, which the first fork to exit might remove.
    """

    def __init__(self) -> None:
        self.has_temporary_directory = False
        self._searched_names: set[str] = set()
        self._paths: set[str] = set(_SYSTEM_FILES)
        if zone := os.environ.get("TZ", "").removeprefix(":"):  # The C library reads its file only once.
            self.add_path(os.path.join(os.environ.get("TZDIR") or "/usr/share/zoneinfo", zone))
        self._listed_paths: set[str] = set()
        self._written_paths: set[str] = set()
        self._versions: list[tuple[Callable[[str], object], str, object]] = []
        self._user_versions: list[tuple[Callable[[str], object], str, object]] = []
        sys.meta_path.insert(0, self)

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        self._searched_names.add(get_package(name))

    def add_path(self, path: object) -> None:
        if (absolute_path := _resolve_path(path)) and not absolute_path.endswith(".pyc"):
            self._paths.add(absolute_path)

    @contextlib.contextmanager
    def record_accesses(self) -> Iterator[None]:
        """Record the other files that Python code examines, such as a library's configuration."""
        originals = {name: getattr(os, name) for name in ("access", "lstat", "stat")}  # They raise no event.
        with contextlib.ExitStack() as stack:
            stack.enter_context(use_audit_handler("open", self._record_open))
            stack.enter_context(use_audit_handler("os.listdir", self._record_listing))
            stack.enter_context(use_audit_handler("os.scandir", self._record_listing))
            stack.enter_context(use_audit_handler("tempfile.mkdtemp", self._record_temporary_directory))
            stack.callback(vars(os).update, originals)
            vars(os).update({name: self._wrap_probe(original) for name, original in originals.items()})
            yield

    def take_snapshot(self) -> bool:
        """Return False if a file has changed since this process started, perhaps after it was read."""
        sys.meta_path.remove(self)
        self._searched_names.update(map(get_package, sys.modules))
        for module in list(sys.modules.values()):
            self.add_path(getattr(module, "__dict__", {}).get("__file__"))
        with open("/proc/self/maps", "rb") as file:
            for fields in (line.rstrip(b"\n").split(maxsplit=5) for line in file):
                if fields[-1].startswith(b"/"):
                    self.add_path(fields[-1].removesuffix(b" (deleted)"))
        search_path = set(map(os.path.abspath, sys.path))
        package_directories = {path for path in search_path if path.endswith("-packages")}
        # conda can replace a native package and leave site-packages as it is.
        package_directories.update(f"{prefix}/conda-meta" for prefix in get_conda_prefixes())
        paths = (self._paths | search_path) - self._written_paths - package_directories
        readers: list[tuple[Callable[[str], object], set[str]]] = [
            (_read_version, paths),
            (_read_signature, package_directories),
            (self.list_searched_entries, search_path - package_directories),
            (_list_entries, self._listed_paths - search_path),
        ]
        self._versions = [(read, path, read(path)) for read, items in readers for path in items]
        policy = create_policy(
            View(os.getcwd(), os.getcwd(), environ=dict(os.environ)), get_library_prefixes()
        )
        self._user_versions = [
            item
            for item in self._versions
            if item[0] in (_read_version, _list_entries)
            and (policy.is_tracked(item[1]) or policy.is_library_file(f"{item[1]}/"))
        ]
        signatures = (version for *_, version in self._versions if isinstance(version, tuple))
        start_time_ns = _get_start_time_ns()
        return all(change_time < start_time_ns for change_time, *_ in signatures)

    def has_changed(self) -> bool:
        """On a shared file system, each of about 2,000 reads may be a round trip."""
        return any(map_file_operation(lambda item: item[0](item[1]) != item[2], self._versions))

    def has_changed_user_file(self) -> bool:
        """As `has_changed`, for the few paths outside the installation, which a cell may write."""
        return any(read(path) != version for read, path, version in self._user_versions)

    def list_searched_entries(self, directory: str) -> set[str]:
        """A notebook's directory changes in every run, but mostly in entries that no import searched for."""
        return {
            name
            for name in _list_entries(directory)
            if name.partition(".")[0] in self._searched_names or name.endswith(_METADATA_SUFFIXES)
            if name.endswith((".py", ".pyc", ".so", *_METADATA_SUFFIXES)) or "." not in name
        }

    def _record_open(self, path: object, mode: object, flags: int) -> None:
        if flags & os.O_ACCMODE == os.O_RDONLY:
            self.add_path(path)
        else:
            self._written_paths.add(_resolve_path(path))

    def _record_listing(self, path: object) -> None:
        if (directory := _resolve_path(path or ".")) and not directory.startswith(get_library_prefixes()):
            self._listed_paths.add(directory)

    def _record_temporary_directory(self, path: object) -> None:
        self.has_temporary_directory = True

    def _wrap_probe(self, original: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(original)
        def probe_path(path: object, *arguments: Any, **keywords: Any) -> Any:
            if not self._versions:  # A module may keep this function.
                self.add_path(path)
            return original(path, *arguments, **keywords)

        return probe_path


def _resolve_path(path: object) -> str:
    """Return "" for a descriptor or a virtual file."""
    if not isinstance(path, str | bytes | os.PathLike):
        return ""
    absolute_path = os.path.abspath(os.fsdecode(path))
    return "" if absolute_path.startswith(_VIRTUAL_PREFIXES) else absolute_path


def _read_signature(path: str) -> tuple[int, ...] | None:
    try:
        status = posix.stat(path)
    except (OSError, ValueError):
        return None
    return status.st_ctime_ns, status.st_mtime_ns, status.st_ino, status.st_size, status.st_mode


def _read_version(path: str) -> object:
    """Of a directory, only the existence and the permissions count."""
    signature = _read_signature(path)
    return signature[-1] if signature and stat.S_ISDIR(signature[-1]) else signature


def _list_entries(directory: str) -> set[str]:
    try:
        return set(posix.listdir(directory))
    except OSError:
        return set()


def _get_start_time_ns() -> int:
    with open("/proc/self/stat", "rb") as file:
        tick_count = int(file.read().rpartition(b")")[2].split()[19])
    age = time.clock_gettime(time.CLOCK_BOOTTIME) - tick_count / os.sysconf("SC_CLK_TCK")
    return time.time_ns() - int(age * 1e9)
