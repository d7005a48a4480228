"""Makes xarray's file managers from `load_checkpoint` check their file at each read.

Such a value loads without its files. A check precedes each use of the handle, and the file must still be the
same when the read ends.
"""

import contextlib
import contextvars
import functools
import weakref
from collections.abc import Callable
from typing import Any

from recell.fingerprint.context import get_decoding_context, is_decoding
from recell.fingerprint.input_binding import FileCheck
from recell.fingerprint.open_handles import read_file_version, require_same_file
from recell.formats.context_variables import use_value
from recell.libraries.patching import patch_function

_MANAGER_MODULE = "xarray.backends.file_manager"

manager_checks: weakref.WeakKeyDictionary[Any, FileCheck] = weakref.WeakKeyDictionary()
# The `read_file_version` of each manager's file when it last passed its check.
_checked_versions: weakref.WeakKeyDictionary[Any, object] = weakref.WeakKeyDictionary()
# It is closed when the read in progress ends.
_read_stack = contextvars.ContextVar[contextlib.ExitStack]("read_stack")


@functools.cache
def install_manager_hooks() -> None:
    patch_function(_MANAGER_MODULE, "CachingFileManager.__setstate__", _claim_check)
    patch_function(_MANAGER_MODULE, "CachingFileManager.__reduce_ex__", _reduce_with_check)
    patch_function(_MANAGER_MODULE, "CachingFileManager._acquire_with_cache_info", _acquire_checked)
    patch_function("xarray.core.indexing", "explicit_indexing_adapter", _read_checked)


def set_checked_state(manager: Any, state: tuple[Any, FileCheck]) -> None:
    """Saved values refer to this function by name."""
    install_manager_hooks()
    manager.__setstate__(state[0])
    manager_checks[manager] = state[1]


def _claim_check(original: Callable[..., Any], manager: Any, state: Any) -> None:
    original(manager, state)
    path = manager._args[0] if manager._args else None
    if is_decoding() and type(path) is str and (checks := get_decoding_context().file_checks.get(path)):
        manager_checks[manager] = checks.pop()


def _reduce_with_check(original: Callable[..., Any], manager: Any, protocol: int) -> Any:
    if (check := manager_checks.get(manager)) is None:
        return original(manager, protocol)
    return create_checked_manager, (type(manager), (manager.__getstate__(), check))


def create_checked_manager(cls: type, state: tuple[Any, FileCheck]) -> Any:
    manager: Any = object.__new__(cls)
    set_checked_state(manager, state)
    return manager


def _acquire_checked(original: Callable[..., Any], manager: Any, /, *args: Any, **kwargs: Any) -> Any:
    if (check := manager_checks.get(manager)) is None:
        return original(manager, *args, **kwargs)
    if stack := _read_stack.get(None):
        stack.enter_context(require_same_file(check.path))
    with require_same_file(check.path):
        check.check_file()
        version = read_file_version(check.path)
        if _checked_versions.setdefault(manager, version) != version:
            manager._cache.pop(manager._key, None)  # The handle may have cached an intermediate content.
            _checked_versions[manager] = version
        return original(manager, *args, **kwargs)


def _read_checked(original: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    with contextlib.ExitStack() as stack, use_value(_read_stack, stack):
        return original(*args, **kwargs)
