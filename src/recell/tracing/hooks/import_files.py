"""Makes the files that a library accessed while a worker's process imported it inputs of its tasks.

A fork server imports outside the notebook's directory. A relative path is therefore kept as it was spelled,
and a process whose imports would have found something else in a task's directory does not run that task.
"""

import contextlib
import functools
import os
import posix
import stat
import sys
import traceback
from collections.abc import Iterator, Set
from typing import Any, NamedTuple

from recell.formats.digest import hash_parts
from recell.formats.module_names import get_package
from recell.formats.trace import View
from recell.formats.untraced_files import read_directly, stat_untraced
from recell.libraries.configuration_files import CONFIGURATION_READERS
from recell.libraries.packages import DISTRIBUTION_SCANNERS, ENGINE_PACKAGES, is_audited
from recell.libraries.patching import Function, replace_function
from recell.tracing.hooks.audit_events import set_audit_handler
from recell.tracing.hooks.callers import get_library_prefixes
from recell.tracing.hooks.path_functions import GETCWD_EVENT
from recell.tracing.locations.paths import HOME_ROOT
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.recording.policy import PathPolicy, create_policy
from recell.tracing.scope import add_note, add_path_note, state, suspend_tracing

_MAX_HASHED_SIZE = 2**20
# Tasks adopt the client's configuration of the packages in CONFIGURATION_READERS.
_EXEMPT_PACKAGES = sys.stdlib_module_names.union(
    DISTRIBUTION_SCANNERS, ENGINE_PACKAGES, CONFIGURATION_READERS
)
# These search `sys.path` for modules, distributions and source lines, which count in other ways.
_SEARCH_MODULES = frozenset(
    {
        *("importlib._bootstrap", "importlib._bootstrap_external", "_frozen_importlib"),
        *("_frozen_importlib_external", "importlib.metadata", "importlib_metadata", "inspect", "linecache"),
    }
)
_HOME = os.environ.get("HOME")
USER_PREFIXES = (
    os.path.expanduser("~/."),
    *(os.path.join(path, "") for path in map(os.environ.get, ("XDG_CONFIG_HOME", "XDG_DATA_HOME")) if path),
)


class Access(NamedTuple):
    """`path` is "." for the kind WORKING_DIRECTORY."""

    package: str
    path: str
    kind: NoteKind


# The version of each file after the import.
import_files: dict[Access, object] = {}
# For the accesses that a new fork server might not repeat either, the packages whose imports led to them.
_importers: dict[Access, set[str]] = {}
# Those of `import_files` that a task of this process made. Its fork server has not loaded these packages.
_task_accesses: set[Access] = set()
_pending_accesses: set[Access] = set()
_written_paths: set[str] = set()
_import_depth = 0
# Is set in a worker's processes. The imports of a cell are recorded by its supervisor.
_policy: PathPolicy | None = None


class _ProbeFunction:
    """Like the built-in function `original`, it does not bind as a method and is pickled by its name."""

    def __init__(self, original: Function) -> None:
        self._original = original

    def __call__(self, path: Any, *arguments: Any, **keywords: Any) -> Any:
        if _import_depth and keywords.get("dir_fd") is None:
            _record_access(path, NoteKind.PROBE)
        return self._original(path, *arguments, **keywords)

    def __reduce__(self) -> str:
        return str(vars(self)["__qualname__"])


def install_import_file_hooks() -> None:
    global _policy
    if _policy is None:
        _policy = create_policy(View(os.devnull, "/", environ=dict(os.environ)), get_library_prefixes())
        set_audit_handler("open", _record_open)
        set_audit_handler(GETCWD_EVENT, functools.partial(_record_access, ".", NoteKind.WORKING_DIRECTORY))
        for event in ("os.listdir", "os.scandir"):
            set_audit_handler(event, lambda path: _record_access(path or ".", NoteKind.GLOB))
        for name in ("access", "lstat", "stat"):
            replace_function("os", name, _ProbeFunction)


@contextlib.contextmanager
def record_import_files() -> Iterator[None]:
    """A file that an import in this context writes is left out, because each import may change it again."""
    global _import_depth
    _import_depth += 1
    try:
        yield
    finally:
        _import_depth -= 1
        if not _import_depth:
            for access in _pending_accesses & import_files.keys():
                if access.path in _written_paths or _has_changed(access):
                    del import_files[access]
            _pending_accesses.clear()


def record_task_import() -> contextlib.AbstractContextManager[None]:
    """Only the task that imports a library is traced doing so, but later tasks use it too."""
    return record_import_files() if _policy else contextlib.nullcontext()


def add_import_inputs(packages: Set[str], view: View) -> None:
    """Add the files of `packages` to the observation in progress, unless they are another user's."""
    for package, path, kind in import_files:
        if package not in packages or (path.startswith(USER_PREFIXES) and view.environ.get("HOME") != _HOME):
            continue
        if kind == NoteKind.WORKING_DIRECTORY:
            add_note(kind)
            continue
        if kind == NoteKind.GLOB and path.startswith(f"{_HOME}/."):
            state.path_origins[path] = HOME_ROOT  # A colleague checks their own directory.
        add_path_note(kind, path, "*" * (kind == NoteKind.GLOB))


def list_reconfigured_packages() -> set[str]:
    """Return the packages whose files have changed since their import."""
    return {access.package for access in import_files if _has_changed(access)}


def list_outdated_preloads() -> set[str]:
    """Return those of `list_reconfigured_packages` that the fork server imported."""
    return {access.package for access in import_files.keys() - _task_accesses if _has_changed(access)}


def list_directory_dependents() -> set[str]:
    """Return the preloaded packages that would find other files in the working directory or a listed one."""
    accesses = filter(_has_changed, (_importers.keys() & import_files.keys()) - _task_accesses)
    return set[str]().union(*(_importers[access] for access in accesses))


def _has_changed(access: Access) -> bool:
    return import_files[access] != _read_version(access.path, access.kind)


def _record_open(path: Any, mode: object, flags: int) -> None:
    _record_access(path, NoteKind.READ, flags & os.O_ACCMODE != os.O_RDONLY)


def _record_access(path: Any, kind: NoteKind, is_write: bool = False) -> None:
    if not (_import_depth and _policy and isinstance(path, str | bytes | os.PathLike)):
        return
    path, prefixes = os.path.normpath(os.fsdecode(path)), get_library_prefixes()
    is_relative, is_user_file = not os.path.isabs(path), path.startswith(USER_PREFIXES)
    if f"{path}/".startswith(prefixes) or not (is_relative or is_user_file or _policy.is_tracked(path)):
        return
    if is_write:
        _written_paths.add(path)
        return
    packages = _list_importing_packages()
    if not packages or packages[0] in _EXEMPT_PACKAGES or (not is_relative and _policy.contains_root(path)):
        return
    # An audited package looks elsewhere only for the worker's hardware and system libraries.
    if is_audited(packages[0]) and not (is_user_file or (is_relative and path != ".")):
        return
    if (
        kind == NoteKind.PROBE
        and is_user_file
        and not (_policy.is_tracked(path) or _policy.is_library_file(f"{path}/"))
    ):
        return
    if (access := Access(packages[0], path, kind)) not in _pending_accesses:
        _pending_accesses.add(access)
        if state.staging_directory and access not in import_files:
            _task_accesses.add(access)
        version = import_files.setdefault(access, _read_version(path, kind))
        # A directory such as /tmp may change between any import and the next task.
        if is_relative or (kind == NoteKind.GLOB and not is_user_file):
            _importers.setdefault(access, set()).update(set(packages) - sys.stdlib_module_names)
        elif is_user_file and kind == NoteKind.PROBE and version is None:
            _record_access(path, NoteKind.GLOB)  # It may be a directory that the library would list.


def _list_importing_packages() -> list[str]:
    """Return those on the stack, innermost first, or none if recell or the import system is the caller."""
    packages: list[str] = []
    for frame, _ in traceback.walk_stack(sys._getframe()):
        name = str(frame.f_globals.get("__name__"))
        if not packages and (name in _SEARCH_MODULES or frame.f_code is _read_version.__code__):
            return []
        if frame.f_code.co_name == "<module>" and name != "__main__":
            packages.append(get_package(name))
    return packages


def _read_version(path: str, kind: NoteKind) -> object:
    try:
        with suspend_tracing():
            path = path if os.path.isabs(path) else os.path.join(posix.getcwd(), path)
            if kind == NoteKind.GLOB:
                return sorted(os.listdir(path))
        if kind == NoteKind.WORKING_DIRECTORY:
            return path
        status = stat_untraced(path)
        if kind == NoteKind.PROBE or not stat.S_ISREG(status.st_mode):
            return stat.S_IFMT(status.st_mode)
        return status.st_ctime_ns if status.st_size > _MAX_HASHED_SIZE else hash_parts(read_directly(path))
    except (OSError, ValueError):
        return None
