"""The fallback where seccomp is unavailable: Python's audit events, and adapters for netCDF4 and h5py.

It cannot see other native code or child processes, and cannot stage writes. Work that may have
used them, and a task that writes files, is volatile.
"""

import collections
import functools
import importlib.machinery
import os
import posix
import shutil
import sys
import threading
from collections.abc import Callable
from types import ModuleType
from typing import Any

from recell.formats.module_names import get_package
from recell.tracing.access_log import AccessLog, Note, NoteKind
from recell.tracing.hooks.callers import is_library_import
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.import_hooks import call_after_import
from recell.tracing.policy import PathPolicy
from recell.tracing.recorder import Recorder
from recell.tracing.scope import Mode, ThreadModes, is_recording, make_absolute, suspend_tracing
from recell.tracing.update_gate import UpdateGate

# Packages whose extension modules open files only through Python or through an adapter below.
_ACCOUNTED_PACKAGES = frozenset(
    {
        *(
            "numpy",
            "scipy",
            "pandas",
            "sklearn",
            "bottleneck",
            "numba",
            "numexpr",
            "cftime",
            "netCDF4",
            "h5py",
        ),
        *("matplotlib", "PIL", "kiwisolver", "contourpy", "fontTools", "pyarrow", "numcodecs", "lz4"),
        *("google_crc32c", "yaml", "markupsafe", "charset_normalizer", "cytoolz", "msgpack", "rpds", "wrapt"),
        *("aiohttp", "multidict", "yarl", "frozenlist", "propcache", "zmq", "tornado", "psutil", "debugpy"),
        *("msgspec", "blake3", "zstandard", "uvloop", "lmdb", "cryptography", "_cffi_backend", "backports"),
    }
)
# pandas always imports pyarrow, so only the modules with which it reads files count.
_UNACCOUNTED_MODULES = ("pyarrow._fs", "pyarrow._csv", "pyarrow._json", "pyarrow._feather", "pyarrow._orc")
_PROCESS_EVENTS = ("subprocess.Popen", "os.system", "os.posix_spawn", "os.fork", "os.forkpty")
_WRITE_FLAGS = os.O_RDWR | os.O_CREAT
_FLAGS_BY_MODE = {
    "r": os.O_RDONLY,
    "w": _WRITE_FLAGS | os.O_TRUNC,
    "x": _WRITE_FLAGS | os.O_EXCL,
    "w-": _WRITE_FLAGS | os.O_EXCL,
}


class AuditBackend:
    """Feeds a recorder in this process. Audit hooks cannot be removed, so create at most one."""

    def __init__(self, gate: UpdateGate | None) -> None:
        self._gate = gate
        self.thread_modes: ThreadModes = collections.defaultdict(int)
        self._lock = threading.RLock()
        self._recorder: Recorder | None = None
        self._module_count = 0
        self._native_packages: list[str] = []
        self._handlers: dict[str, Callable[..., None]] = {
            "open": lambda recorder, path, mode, flags: _record_open(recorder, path, flags),
            "os.truncate": lambda recorder, path, size: _record_open(recorder, path, os.O_WRONLY),
            "os.listdir": _record_listing,
            "os.scandir": _record_listing,
            "os.mkdir": _record_directory_creation,
            "os.remove": functools.partial(_record_removal, False, False),
            "os.rmdir": functools.partial(_record_removal, True, False),
            "os.rename": _record_rename,
            "os.link": _record_link,
            "os.symlink": lambda recorder, _, path, dir_fd: _record_link(recorder, None, path, -1, dir_fd),
            "socket.connect": _record_connection,
        }
        for event in (*_PROCESS_EVENTS, "sqlite3.connect", "ctypes.dlopen"):
            self._handlers[event] = functools.partial(_record_unobservable, event)
        self._tree_removal_handlers: dict[str, Callable[..., None]] = {
            "os.remove": self._handlers["os.remove"],
            "os.rmdir": functools.partial(_record_removal, True, True),
        }
        sys.addaudithook(self._handle_event)
        # The "open" event omits dir_fd, so rmtree has to use whole paths.
        vars(shutil).update(_use_fd_functions=False, _rmtree_impl=vars(shutil)["_rmtree_unsafe"])
        for name in ("stat", "lstat", "access"):
            wrap_function("os", name, self._probe_path)
        wrap_function("h5py", "File.__init__", self._open_native_file)
        call_after_import("netCDF4", self._adapt_netcdf)

    def configure(self, policy: PathPolicy, staging_prefix: str) -> None:
        self._policy = policy
        self._needs_staging = bool(staging_prefix)

    def begin_observation(self, number: int) -> None:
        self._recorder = Recorder(self._policy, gate=self._gate)

    def end_observation(self) -> AccessLog | None:
        with self._lock:
            recorder, self._recorder = self._recorder, None
        log = recorder.finish_log() if recorder else AccessLog()
        if self._needs_staging and log.writes:
            log.volatile_reasons.append("wrote files, which cannot be staged without seccomp")
        if len(sys.modules) != self._module_count:
            self._module_count, self._native_packages = len(sys.modules), _find_unaccounted_packages()
        if self._native_packages:
            names = ", ".join(self._native_packages)
            log.volatile_reasons.append(f"may read files through {names}, which needs seccomp to observe")
        return log

    def send_note(self, note: Note) -> None:
        self._record_operation(Recorder.record_note, note)

    def _handle_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event in self._handlers and is_recording():
            is_removing_tree = self.thread_modes[threading.get_native_id()] == Mode.REMOVE_TREE
            if handler := (self._tree_removal_handlers if is_removing_tree else self._handlers).get(event):
                self._record_operation(handler, *arguments)

    def _record_operation(self, handler: Callable[..., None], *arguments: Any) -> None:
        with self._lock, suspend_tracing():
            if self._recorder:
                try:
                    handler(self._recorder, *arguments)
                except (OSError, ValueError) as error:
                    self._recorder.log.mark_volatile(f"made a call that could not be observed ({error!a})")

    def _probe_path(self, original: Function, path: Any, *args: Any, **kwargs: Any) -> Any:
        if self.thread_modes[threading.get_native_id()] == Mode.RECORD:
            self._record_operation(_record_probe, path, kwargs.get("dir_fd"))
        return original(path, *args, **kwargs)

    def _open_native_file(
        self, original: Function, file: Any, name: Any, mode: str = "r", *args: Any, **kwargs: Any
    ) -> None:
        if is_recording() and isinstance(name, str) and "://" in name:
            self.send_note(Note(NoteKind.VOLATILE, "used the network through a native library"))
        elif is_recording():
            self._record_operation(_record_open, name, _FLAGS_BY_MODE.get(mode, _WRITE_FLAGS))
        original(file, name, mode, *args, **kwargs)

    def _adapt_netcdf(self, module: ModuleType) -> None:
        """Replace `netCDF4.Dataset` by a subclass, because an extension type cannot be patched."""
        base = module.Dataset

        def open_dataset(dataset: Any, filename: Any, *args: Any, **kwargs: Any) -> None:
            self._open_native_file(base.__init__, dataset, filename, *args, **kwargs)

        attributes = {"__init__": open_dataset, "__module__": module.__name__, "__slots__": ()}
        vars(module)["Dataset"] = type("Dataset", (base,), attributes)


def _normalize_path(recorder: Recorder, path: Any, dir_fd: int | None = None) -> str | None:
    if not isinstance(path, str | bytes | os.PathLike):
        return None
    if dir_fd is not None and dir_fd >= 0:
        raise ValueError(f"{path!r} is relative to dir_fd={dir_fd}")
    return recorder.paths.normalize_path(os.fsdecode(path), posix.getcwd())


def _record_open(recorder: Recorder, path: Any, flags: int) -> None:
    if path := _normalize_path(recorder, path):
        recorder.record_open(path, flags)


def _record_probe(recorder: Recorder, path: Any, dir_fd: int | None) -> None:
    if path := _normalize_path(recorder, path, dir_fd):
        recorder.record_probe(path)
        if os.path.islink(path):
            recorder.record_link_read(path)


def _record_listing(recorder: Recorder, path: Any) -> None:
    if isinstance(path, int):
        raise ValueError(f"the directory is given as descriptor {path}")
    if path := _normalize_path(recorder, path or "."):
        recorder.record_probe(path)
        recorder.record_listing(path)


def _record_directory_creation(recorder: Recorder, path: Any, mode: int, dir_fd: int) -> None:
    if path := _normalize_path(recorder, path, dir_fd):
        recorder.record_directory_creation(path)


def _record_removal(
    is_directory: bool, is_recursive: bool, recorder: Recorder, path: Any, dir_fd: int
) -> None:
    if path := _normalize_path(recorder, path, dir_fd):
        recorder.record_removal(path, is_directory, is_recursive)


def _record_rename(recorder: Recorder, source: Any, destination: Any, *dir_fds: int) -> None:
    paths = [
        _normalize_path(recorder, path, dir_fd) or os.path.normpath(make_absolute(path))
        for path, dir_fd in zip((source, destination), dir_fds, strict=True)
    ]
    recorder.record_rename(*paths)


def _record_link(recorder: Recorder, source: Any, destination: Any, *dir_fds: int) -> None:
    if path := _normalize_path(recorder, destination, dir_fds[1]):
        recorder.record_link(_normalize_path(recorder, source, dir_fds[0]), path)


def _record_connection(recorder: Recorder, connection: Any, address: Any) -> None:
    host, port = address[:2] if isinstance(address, tuple) else (os.fsdecode(address), 0)
    recorder.record_connection(str(host), port)


def _record_unobservable(event: str, recorder: Recorder, *arguments: Any) -> None:
    if not is_library_import():
        recorder.log.mark_volatile(f"called {event}, which needs seccomp to observe")


def _find_unaccounted_packages() -> list[str]:
    packages = set()
    for module in list(sys.modules.values()):
        spec = (
            object.__getattribute__(module, "__dict__").get("__spec__")
            if isinstance(module, ModuleType)
            else None
        )
        if spec and isinstance(spec.loader, importlib.machinery.ExtensionFileLoader):
            packages.add(get_package(spec.name))
    packages -= _ACCOUNTED_PACKAGES | sys.stdlib_module_names
    return sorted(packages | (sys.modules.keys() & _UNACCOUNTED_MODULES))
