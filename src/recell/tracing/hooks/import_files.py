"""Makes the user's files that a library accessed while a fork server imported it inputs of its tasks."""

import contextlib
import functools
import os
import stat
import sys
import traceback
from collections.abc import Iterator, Set
from typing import Any

from recell.formats.digest import hash_parts
from recell.formats.module_names import get_package
from recell.formats.trace import View
from recell.formats.untraced_files import read_directly, stat_untraced
from recell.libraries.configuration_files import CONFIGURATION_READERS
from recell.libraries.packages import ENGINE_PACKAGES
from recell.tracing.hooks.audit_events import set_audit_handler
from recell.tracing.hooks.callers import get_library_prefixes
from recell.tracing.hooks.patching import Function, wrap_permanently
from recell.tracing.locations.paths import HOME_ROOT
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.scope import add_path_note, state, suspend_tracing

_MAX_HASHED_SIZE = 2**20
# Tasks adopt the client's configuration of the packages in CONFIGURATION_READERS.
_EXEMPT_PACKAGES = sys.stdlib_module_names.union(ENGINE_PACKAGES, CONFIGURATION_READERS)
_HOME = os.environ.get("HOME")
_USER_PREFIXES = (
    os.path.expanduser("~/."),
    *(os.path.join(path, "") for path in map(os.environ.get, ("XDG_CONFIG_HOME", "XDG_DATA_HOME")) if path),
)

# By package, path and kind of access, the version of the file after the import.
import_files: dict[tuple[str, str, NoteKind], object] = {}
_pending_accesses: set[tuple[str, str, NoteKind]] = set()
_written_paths: set[str] = set()
_is_preloading = False


@contextlib.contextmanager
def record_import_files() -> Iterator[None]:
    """A file that an import in this context writes is left out, because each import may change it again."""
    global _is_preloading
    _install_hooks()
    _is_preloading = True
    try:
        yield
    finally:
        _is_preloading = False
        for key, version in list(import_files.items()):
            if key in _pending_accesses and (key[1] in _written_paths or version != _read_version(*key[1:])):
                del import_files[key]
        _pending_accesses.clear()


def add_import_inputs(packages: Set[str], view: View) -> None:
    """Add the files of `packages` to the observation in progress, unless they are another user's."""
    for package, path, kind in import_files:
        if package in packages and view.environ.get("HOME") == _HOME:
            if kind == NoteKind.GLOB and path.startswith(f"{_HOME}/"):
                state.path_origins[path] = HOME_ROOT  # A colleague checks their own directory.
            add_path_note(kind, path, "*" * (kind == NoteKind.GLOB))


def list_reconfigured_packages() -> set[str]:
    """Return the packages whose files have changed since their import."""
    return {
        package
        for (package, path, kind), version in import_files.items()
        if version != _read_version(path, kind)
    }


@functools.cache
def _install_hooks() -> None:
    set_audit_handler("open", _record_open)
    for event in ("os.listdir", "os.scandir"):
        set_audit_handler(event, lambda path: _record_access(path, NoteKind.GLOB))
    for name in ("exists", "isdir", "isfile"):
        wrap_permanently("posixpath", name, _probe_path)
    for name in ("Path.exists", "Path.is_dir", "Path.is_file"):
        wrap_permanently("pathlib", name, _probe_path)


def _record_open(path: Any, mode: object, flags: int) -> None:
    _record_access(path, NoteKind.READ, flags & os.O_ACCMODE != os.O_RDONLY)


def _probe_path(original: Function, /, path: Any, **kwargs: Any) -> Any:
    _record_access(path, NoteKind.PROBE)
    if not (is_found := original(path, **kwargs)):  # It may be a directory that the library would list.
        _record_access(path, NoteKind.GLOB)
    return is_found


def _record_access(path: Any, kind: NoteKind, is_write: bool = False) -> None:
    if not (_is_preloading and isinstance(path, str | bytes | os.PathLike)):
        return
    path = os.path.normpath(os.fsdecode(path))
    if not path.startswith(_USER_PREFIXES) or path.startswith(get_library_prefixes()):
        return
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    names = (frame.f_globals.get("__name__") for frame in frames if frame.f_code.co_name == "<module>")
    key = (package := get_package(str(next(names, "__main__"))), path, kind)
    if is_write:
        _written_paths.add(path)
    elif package not in _EXEMPT_PACKAGES and key not in _pending_accesses:
        _pending_accesses.add(key)
        import_files.setdefault(key, _read_version(path, kind))


def _read_version(path: str, kind: NoteKind) -> object:
    try:
        if kind == NoteKind.GLOB:
            with suspend_tracing():
                return sorted(os.listdir(path))
        status = stat_untraced(path)
        if kind == NoteKind.PROBE or not stat.S_ISREG(status.st_mode):
            return stat.S_IFMT(status.st_mode)
        return status.st_ctime_ns if status.st_size > _MAX_HASHED_SIZE else hash_parts(read_directly(path))
    except (OSError, ValueError):
        return None
