"""Adapters for libraries whose system calls hide a read or suggest a dependency that does not exist."""

import contextlib
import functools
import inspect
import os
import posix
import shutil
import sys
import threading
from typing import Any

from recell.fingerprint.files import PortablePath
from recell.fingerprint.open_handles import closed_managers, early_replacement_checks, replacement_checks
from recell.formats.untraced_files import UNTRACED_DESCRIPTOR
from recell.formats.volatility import VolatileKind
from recell.libraries.import_hooks import call_after_import
from recell.tracing.files.mounts import get_mount_table
from recell.tracing.files.states import get_signature, get_status
from recell.tracing.hooks.audit_events import set_audit_handler
from recell.tracing.hooks.callers import get_library_prefixes, is_library_import, is_user_call
from recell.tracing.hooks.directory_guards import install_guard_hooks
from recell.tracing.hooks.import_files import USER_PREFIXES
from recell.tracing.hooks.patching import Function, wrap_function, wrap_permanently
from recell.tracing.hooks.path_functions import record_links
from recell.tracing.hooks.writers import install_writer_hooks
from recell.tracing.locations.path_origins import anchor_home_paths, find_origin
from recell.tracing.outputs.locations import is_file_replaced
from recell.tracing.recording.access_log import Note, NoteKind
from recell.tracing.scope import (
    PROGRAM_MODE_INDEX,
    Mode,
    ThreadMode,
    add_note,
    add_path_note,
    is_recording,
    mark_volatile,
    record_read,
    state,
    suspend_tracing,
)

# These probe their destination, and then create or replace it whatever they found.
_UNCONDITIONAL_WRITERS = (
    ("shutil", "_ensure_directory"),
    ("tarfile", "TarFile._extract_member"),
    ("zipfile", "ZipFile._extract_member"),
    ("PIL.Image", "Image.save"),
    ("pyarrow.parquet.core", "ParquetWriter.__init__"),
)

# The signature that each file in xarray's cache had when it was opened, by cache key.
_opened_signatures: dict[object, bytes] = {}
_program_mode_lock = threading.RLock()
os.register_at_fork(after_in_child=_program_mode_lock._at_fork_reinit)  # type: ignore[attr-defined]


def install_library_hooks() -> None:
    install_writer_hooks()
    install_guard_hooks()
    for module_name, qualified_name in _UNCONDITIONAL_WRITERS:
        wrap_function(module_name, qualified_name, _call_ignoring_probes)
    wrap_function("shutil", "copyfile", _copy_file_content)
    for name in ("copy", "copy2", "move"):
        wrap_function("shutil", name, _copy_file)
    wrap_function("shutil", "rmtree", _remove_tree)
    wrap_function("tempfile", "mkdtemp", _create_temporary_directory)
    wrap_function("shutil", "_copytree", _copy_tree)
    wrap_function("os", "makedirs", _create_directories)
    wrap_function("pathlib", "Path.mkdir", _create_directory)
    wrap_function("pathlib", "Path.unlink", _remove_file)
    for module_name in ("matplotlib.style", "matplotlib.style.core"):
        wrap_function(module_name, "use", _use_style)
    for event in ("os.listdir", "os.scandir"):
        set_audit_handler(event, _record_library_listing)
    wrap_function("pandas.io.parquet", "to_parquet", _write_parquet)
    wrap_function("h5py._hl.files", "make_fid", _open_hdf5_file)
    call_after_import("zarr.storage", _adapt_zarr_2)
    wrap_function("xarray.backends.api", "_find_absolute_paths", _find_dataset_paths)
    wrap_function(
        "dask.dataframe.dask_expr.io.parquet", "_read_partition_stats_group", _read_parquet_statistics
    )
    wrap_function("dask.bytes.core", "read_bytes", _read_with_paths)
    wrap_function("dask.bag.text", "file_to_blocks", _read_with_paths)
    for name in (
        "_open",
        "cat_file",
        "cp_file",
        "exists",
        "info",
        "ls",
        "mkdir",
        "pipe_file",
        "rm",
        "rm_file",
    ):
        wrap_function("fsspec.implementations.memory", f"MemoryFileSystem.{name}", _use_memory_file)
    for name in ("define", "load_definitions", "enable_contexts"):
        wrap_permanently("pint.registry", f"UnitRegistry.{name}", _customize_registry)
    wrap_function("subprocess", "Popen.__init__", _start_program)
    install_file_manager_hook()


@functools.cache
def install_file_manager_hook() -> None:
    """A script has no observation, and loading a variable can open its file before that of a cell begins."""
    wrap_permanently(
        "xarray.backends.file_manager", "CachingFileManager._acquire_with_cache_info", _acquire_file
    )
    with suspend_tracing():
        _add_early_replacement_checks()


def _add_early_replacement_checks() -> None:
    """Identify the files that xarray already has open by the targets of this process's descriptors."""
    keys = list(getattr(sys.modules.get("xarray.backends.file_manager"), "FILE_CACHE", ()))
    statuses = {}
    for name in os.listdir("/proc/self/fd") if keys and os.path.isdir("/proc/self/fd") else ():
        with contextlib.suppress(OSError):
            statuses[os.readlink(f"/proc/self/fd/{name}")] = os.fstat(int(name))
    for key in keys if statuses else ():
        _, arguments, mode, *_ = key
        if mode == "r" and arguments and isinstance(path := arguments[0], str) and os.path.isabs(path):
            location = os.path.realpath(path)
            status = statuses.get(f"{location} (deleted)") or statuses.get(location)
            early_replacement_checks[key] = (
                functools.partial(is_file_replaced, path, status, is_task=False) if status else lambda: True
            )


def _adapt_zarr_2(storage: Any) -> None:
    if hasattr(storage, "DirectoryStore"):
        wrap_function("zarr.storage", "DirectoryStore.__setitem__", _call_ignoring_probes)
        wrap_function("zarr.storage", "DirectoryStore.rmdir", _clear_zarr_directory)
        wrap_function("zarr.storage", "DirectoryStore.__init__", _create_zarr_store)


def _create_zarr_store(original: Function, store: Any, path: Any, *args: Any, **kwargs: Any) -> None:
    """Zarr 2 only checks that `path` is no file."""
    _call_ignoring_probes(original, store, path, *args, **kwargs)
    if is_recording():
        add_path_note(NoteKind.OPTIONAL_DIRECTORY, path)


def _clear_zarr_directory(original: Function, store: Any, path: str | None = None) -> Any:
    """Zarr 2 removes only a directory that exists. Creating it shows that its content is no input."""
    if is_recording():
        with contextlib.suppress(OSError):
            os.makedirs(store.dir_path(path), exist_ok=True)
    return original(store, path)


def _customize_registry(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    if is_user_call(()):
        from recell.fingerprint.adapters.pint import customizing_methods

        customizing_methods.add(original.__name__)
    return original(*args, **kwargs)


def _call_ignoring_probes(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    with ThreadMode(Mode.IGNORE_PROBES):
        return original(*args, **kwargs)


def _create_directories(original: Function, name: Any, mode: int = 0o777, exist_ok: bool = False) -> None:
    if not exist_ok:
        os.path.exists(name)  # This records the probe, except for a parent, whose call is nested.
    _call_ignoring_probes(original, name, mode, exist_ok)


def _create_directory(
    original: Function, path: Any, mode: int = 0o777, parents: bool = False, exist_ok: bool = False
) -> None:
    """Create the parents first. pathlib finds them missing by a failed call, which would be an input."""
    if parents:
        os.makedirs(path.parent, exist_ok=True)
    with ThreadMode(Mode.IGNORE_PROBES if exist_ok else Mode.RECORD):
        original(path, mode, parents, exist_ok)


def _create_temporary_directory(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """A notebook gives a restored cell an empty directory. A task is reused only while it has one."""
    path = _call_ignoring_probes(original, *args, **kwargs)
    if state.staging_directory and is_recording():
        add_path_note(NoteKind.EXCLUSIVE_DIRECTORY, path)
    return path


def _remove_file(original: Function, path: Any, missing_ok: bool = False) -> None:
    with ThreadMode(Mode.IGNORE_PROBES if missing_ok else Mode.RECORD):
        original(path, missing_ok)


def _record_library_listing(path: object) -> None:
    """The supervisor does not see the listings of a library's own directory, as in ~/.config."""
    directory = os.fsdecode(path) if isinstance(path, str | os.PathLike) else ""
    if (
        directory.startswith(USER_PREFIXES)
        and not directory.startswith(get_library_prefixes())
        and is_recording()
    ):
        add_note(NoteKind.LIBRARY_LISTING, os.path.normpath(directory))


def _use_style(original: Function, style: Any) -> Any:
    """matplotlib reads all of the user's styles at its import, but work depends only on those it names."""
    matplotlib = sys.modules["matplotlib"]
    for name in style if isinstance(style, list | tuple) else [style]:
        if not (isinstance(name, str) and is_recording()):
            continue
        with suspend_tracing():
            path = os.path.normpath(f"{matplotlib.get_configdir()}/stylelib/{name}.mplstyle")
            if os.path.isfile(path):
                settings = matplotlib.rc_params_from_file(path, use_default_template=False)
                if not dict.items(settings) <= dict.items(matplotlib.style.library.get(name, {})):
                    mark_volatile(f"used the style {name}, which has changed since matplotlib was imported")
        anchor_home_paths([path])
        add_note(NoteKind.LIBRARY_FILE, path)
    return original(style)


def _write_parquet(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """A partitioned dataset is merged with the existing one, instead of replacing it."""
    with ThreadMode(Mode.RECORD if kwargs.get("partition_cols") is not None else Mode.IGNORE_PROBES):
        return original(*args, **kwargs)


def _open_hdf5_file(original: Function, name: Any, mode: str, *args: Any, **kwargs: Any) -> Any:
    """An open that fails because `name` is absent has the system calls of a tentative one."""
    try:
        return original(name, mode, *args, **kwargs)
    except FileNotFoundError:
        os.path.exists(name)
        raise


def _copy_file_content(original: Function, src: Any, dst: Any, *args: Any, **kwargs: Any) -> Any:
    """A SameFileError depends on the links between `src` and `dst`. No observation covers a hard link."""
    try:
        return _call_ignoring_probes(original, src, dst, *args, **kwargs)
    except shutil.SameFileError:
        if is_recording():
            add_path_note(NoteKind.PROBE, dst)
            record_links(os.fsdecode(src), set())
            record_links(os.fsdecode(dst), set())
            with suspend_tracing():
                is_hard_link = os.path.realpath(os.fsdecode(src)) != os.path.realpath(os.fsdecode(dst))
            if is_hard_link:
                mark_volatile(f"tried to copy {os.fsdecode(src)} to one of its hard links")
        raise


def _copy_file(original: Function, src: Any, dst: Any, *args: Any, **kwargs: Any) -> Any:
    with suspend_tracing():
        involves_directory = os.path.isdir(src) or os.path.isdir(dst)
    if involves_directory or not is_recording():
        return original(src, dst, *args, **kwargs)
    add_path_note(NoteKind.OPTIONAL_FILE, dst)
    return _call_ignoring_probes(original, src, dst, *args, **kwargs)


def _copy_tree(original: Function, *, copy_function: Function, **kwargs: Any) -> Any:
    """The default `copy_function` is `shutil.copy2` as it was before its hook was installed."""
    is_default = copy_function is inspect.unwrap(shutil.copy2)
    return original(copy_function=shutil.copy2 if is_default else copy_function, **kwargs)


def _remove_tree(
    original: Function, path: Any, ignore_errors: bool = False, *args: Any, **kwargs: Any
) -> Any:
    if not is_recording() or kwargs.get("dir_fd") is not None or not os.fspath(path):
        return original(path, ignore_errors, *args, **kwargs)
    add_path_note(NoteKind.LINK, path)
    add_path_note(NoteKind.OPTIONAL_TREE_REMOVAL if ignore_errors else NoteKind.PROBE, path)
    with ThreadMode(Mode.REMOVE_TREE):
        return original(path, ignore_errors, *args, **kwargs)


def _start_program(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """Ignore programs such as uname and fc-list that libraries run while they are imported."""
    if (
        (environment := kwargs.get("env"))
        and environment is not os.environ
        and environment is not os.environb
    ):
        kwargs["env"] = _update_work_variables(environment)
    if is_recording() and not is_library_import():
        return original(*args, **kwargs)
    with _program_mode_lock, ThreadMode(Mode.SUSPENDED, PROGRAM_MODE_INDEX):
        return original(*args, **kwargs)


def _update_work_variables(environment: Any) -> Any:
    """A copy of `os.environ` in a restored variable or a task's global names another process's work."""
    present = vars(os.environb)["_data"]
    keys = [key for key in environment if os.fsdecode(key) in ("RECELL_FORCE_ID", "RECELL_PARENT_WORK")]
    updates = {key: os.fsdecode(present.get(os.fsencode(key), b"")) for key in keys}
    return {**environment, **updates} if updates else environment


def _find_dataset_paths(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """`open_mfdataset(parallel=True)` passes these paths to tasks, which would take them as literals."""
    return _make_paths_portable(original(*args, **kwargs))


def _make_paths_portable(paths: Any) -> Any:
    """With `combine="nested"`, `paths` has one level of lists for each dimension."""
    if type(paths) is list:
        return list(map(_make_paths_portable, paths))
    return PortablePath(paths) if isinstance(paths, str) else paths


def _read_parquet_statistics(original: Function, parts: list[Any], *args: Any, **kwargs: Any) -> Any:
    """The absolute paths in `parts` belong to a dataframe, so they have its origin and are no literals."""
    for part in parts if is_recording() else ():
        for item in part if isinstance(part, list) else [part]:
            if isinstance(path := item["piece"][0], str) and (origin := find_origin(path)):
                state.path_origins[path] = origin
    return original(parts, *args, **kwargs)


def _read_with_paths(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """With `include_path`, the absolute paths that fsspec derives become part of the data."""
    if kwargs.get("include_path") or (args and args[0] is True):
        add_note(NoteKind.LOCATION)
    return original(*args, **kwargs)


def _use_memory_file(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    mark_volatile("used a memory:// file, which exists only in its process")
    return original(*args, **kwargs)


def _find_free_descriptor() -> int:
    """Return the descriptor that the next `open` will get."""
    os.close(descriptor := posix.open("/", os.O_PATH, dir_fd=UNTRACED_DESCRIPTOR))
    return descriptor


def _get_open_status(path: str, descriptor: int) -> os.stat_result | None:
    """If `descriptor` is open on `path`, it gives the status without a request to the file server."""
    with contextlib.suppress(OSError):
        if descriptor >= 0 and os.readlink(f"/proc/self/fd/{descriptor}") == path:
            return os.fstat(descriptor)
    return get_status(path)


def _acquire_file(original: Function, manager: Any, *args: Any, **kwargs: Any) -> Any:
    """Report a read through xarray's cache of open files, which makes no system call on the path."""
    next_descriptor = _find_free_descriptor() if get_mount_table().has_shared_mounts else -1
    file, is_cached = original(manager, *args, **kwargs)
    if closed_managers and is_recording():
        closed_managers.discard(manager)
    path = manager._args[0] if manager._args else None
    if isinstance(path, str) and "://" in path and is_recording():
        add_note(NoteKind.NATIVE_URL, path)
    is_writable = manager._mode in ("w", "a", "r+")
    if isinstance(path, str | os.PathLike) and "://" not in str(path) and not is_writable:
        # An input is checked again when the work ends, so each handle is examined once per observation.
        marker = Note(NoteKind.READ, os.fspath(path), f"handle {hash(manager._key)}")
        if is_recording():
            if is_cached and marker in state.sent_notes:
                return file, is_cached
            state.sent_notes.add(marker)
        elif is_cached:
            return file, is_cached
        with suspend_tracing():
            status = _get_open_status(os.fspath(path), -1 if is_cached else next_descriptor)
        signature = get_signature(status) if status else b""
        if not is_cached:
            if origin := find_origin(os.fspath(path)):
                state.value_origins[os.fspath(path)] = origin
            if len(_opened_signatures) > 2 * len(manager._cache):
                for key in _opened_signatures.keys() - set(manager._cache):
                    _opened_signatures.pop(key, None)
            _opened_signatures[manager._key] = signature
            is_task = state.staging_directory and Note(NoteKind.KEEP_STAGED) not in state.sent_notes
            # A sandbox may have opened a private copy, which its path will never lead to.
            if status and os.path.isabs(path) and not state.sandbox:
                replacement_checks[manager] = functools.partial(
                    is_file_replaced, os.fspath(path), status, bool(is_task)
                )
        else:
            record_read(path)
            if _opened_signatures.setdefault(manager._key, signature) != signature:
                mark_volatile(
                    f"read {path} through a handle that was opened before the file changed",
                    VolatileKind.EXTERNAL_ACCESS,
                )
    return file, is_cached
