"""Observes the use of file times, modes and owners, which libraries fetch with every `stat` and ignore."""

import contextlib
import functools
import os
import sys
from typing import Any

from recell.libraries.native_types import patch_method
from recell.tracing.files.states import LIBRARY_TIME_FIELDS, get_file_id, get_library_field
from recell.tracing.hooks.callers import is_library_code, is_unaudited_call, is_user_call
from recell.tracing.hooks.patching import Function, call_untraced, wrap_function
from recell.tracing.observations.identity import USER_ID
from recell.tracing.outputs.accounts import is_foreign
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.scope import add_note, add_path_note, is_recording, state

_PATH_MODULES = frozenset({"genericpath", "posixpath", "pathlib", "pathlib._local", "pathlib._abc"})
_FSSPEC_MODULES = frozenset({"fsspec.implementations.local", "fsspec.spec"})
# The field of `os.stat_result` that is compared, for each attribute and index that code may read.
_FIELDS_BY_ATTRIBUTE = {
    **{name: name for name in ("st_mode", "st_uid", "st_gid")},
    **{f"st_{kind}time{suffix}": f"st_{kind}time_ns" for kind in "amc" for suffix in ("", "_ns")},
}
_FIELDS_BY_INDEX = {
    0: "st_mode",
    4: "st_uid",
    5: "st_gid",
    7: "st_atime_ns",
    8: "st_mtime_ns",
    9: "st_ctime_ns",
}


def install_metadata_hooks() -> None:
    status_type: Any = os.stat_result
    for name, field in _FIELDS_BY_ATTRIBUTE.items():
        setattr(status_type, name, _create_property(getattr(status_type, name).__get__, field))
    status_type.__getitem__ = _get_item
    wrap_function("posixpath", "islink", _test_link)
    wrap_function("posixpath", "lexists", _test_link)
    wrap_function("pathlib", "Path.is_symlink", _test_link)
    patch_method(os.DirEntry, "is_symlink", _test_listed_link)
    wrap_function("fsspec.implementations.local", "LocalFileSystem.info", _get_file_information)
    wrap_function("os", "readlink", _read_link)
    wrap_function("os", "access", _test_access)
    wrap_function("os", "getxattr", _read_extended_attributes)
    wrap_function("os", "listxattr", _read_extended_attributes)
    wrap_function("shutil", "copymode", _copy_mode)
    wrap_function("shutil", "copystat", _copy_mode)
    status_type.__repr__ = functools.partialmethod(_expose_status, status_type.__repr__)


def _create_property(get_value: Function, field: str) -> property:
    def get_attribute(status: os.stat_result) -> Any:
        if state.view is not None and is_recording():
            if is_user_call(_PATH_MODULES if "time" in field else ()):
                _record_field(status, field)
            elif field in LIBRARY_TIME_FIELDS and is_unaudited_call(_PATH_MODULES):
                _record_field(status, get_library_field(field))
        return get_value(status)

    return property(get_attribute)


def _get_item(status: Any, index: Any) -> Any:
    if type(index) is int and index % 10 in _FIELDS_BY_INDEX and is_recording() and is_user_call(()):
        _record_field(status, _FIELDS_BY_INDEX[index % 10])
    return tuple.__getitem__(status, index)


def _expose_status(status: os.stat_result, original: Function) -> Any:
    if is_recording():
        _record_field(status, "st_ctime_ns")
    return original(status)


def _record_field(status: os.stat_result, field: str) -> None:
    add_note(NoteKind.METADATA, get_file_id(status), field)


def _get_file_information(original: Function, file_system: Any, path: Any, **kwargs: Any) -> Any:
    """fsspec copies every field. These methods return times to the user code that calls them."""
    information = original(file_system, path, **kwargs)
    if is_recording() and is_user_call(_FSSPEC_MODULES):
        caller = sys._getframe(2)
        method_name = caller.f_code.co_name if is_library_code(caller.f_code) else "info"
        if method_name == "ls" and caller.f_locals.get("detail"):
            method_name = "info"
        if method_name in ("info", "stat", "modified", "created", "checksum", "ukey"):
            _record_path_fields(
                information["name"], "st_ctime_ns" if method_name == "created" else "st_mtime_ns"
            )
    return information


def _test_access(original: Function, path: Any, mode: int, **kwargs: Any) -> Any:
    if mode != os.F_OK and is_recording() and is_user_call(()):
        _record_path_fields(path, "st_mode", "st_uid", "st_gid")
        if not state.staging_directory:
            add_note(NoteKind.IDENTITY, USER_ID)
        elif state.view and is_foreign(state.view.account):
            add_note(NoteKind.OWN_ACCOUNT, os.fsdecode(path))
    return original(path, mode, **kwargs)


def _record_path_fields(path: Any, *fields: str) -> None:
    with contextlib.suppress(OSError):
        for field in fields:
            _record_field(os.stat(path), field)


def _copy_mode(original: Function, src: Any, dst: Any, **kwargs: Any) -> Any:
    if is_recording():
        with contextlib.suppress(OSError):
            add_note(NoteKind.MODE_COPY, get_file_id(call_untraced(os.stat, src)))
    return original(src, dst, **kwargs)


def _read_extended_attributes(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """Setting an extended attribute updates the change time."""
    if is_recording() and is_user_call(()):
        _record_path_fields(args[0] if args else kwargs.get("path") or ".", "st_ctime_ns")
    return original(*args, **kwargs)


def _read_link(original: Function, path: Any, *, dir_fd: int | None = None) -> Any:
    """The supervisor records this call only if `path` is a link, because libraries make it for any path."""
    if dir_fd is None and is_recording() and is_user_call(_PATH_MODULES):
        add_path_note(NoteKind.LINK, path)
    return original(path, dir_fd=dir_fd)


def _test_listed_link(original: Function, entry: "os.DirEntry[Any]") -> Any:
    """It makes no system call, and the state of a listing does not tell a link from its target."""
    caller = sys._getframe(1).f_back
    if state.view is not None and caller and not is_library_code(caller.f_code) and is_recording():
        add_path_note(NoteKind.LINK, entry.path)
    return original(entry)


def _test_link(original: Function, path: Any) -> Any:
    result = original(path)
    if is_recording() and is_user_call(()):
        add_path_note(NoteKind.LINK, path)
    return result
