"""Telling calls by user code from calls by libraries."""

import functools
import itertools
import os
import sys
from collections.abc import Container, Iterator
from types import CodeType, FrameType

from recell.fingerprint.environment import get_environment, get_library_directories, get_providers
from recell.formats.module_names import get_package
from recell.libraries.packages import is_audited

_HOOKS_PACKAGE = __name__.rpartition(".")[0]
_TRANSPARENT_PACKAGES = sys.stdlib_module_names | {"importlib_metadata", "cffi", "donfig"}


@functools.cache
def get_library_prefixes() -> tuple[str, ...]:
    """Return the directories of installed code, recell's included, each with a trailing separator."""
    directories = [*get_library_directories(), __file__.rsplit(os.sep, 3)[0]]
    return tuple(os.path.join(directory, "") for directory in directories)


def is_user_call(transparent_modules: Container[str]) -> bool:
    """Return whether the nearest caller outside the hooks and `transparent_modules` is user code."""
    return find_user_frame(transparent_modules) is not None


def find_user_frame(transparent_modules: Container[str]) -> FrameType | None:
    """Return the frame of the caller for which `is_user_call` holds, if there is one."""
    frame = _find_calling_frame(transparent_modules)
    return None if frame is None or is_library_code(frame.f_code) else frame


def is_unaudited_call(transparent_modules: Container[str]) -> bool:
    """As `is_user_call`, but the caller may also be a library that is not audited.

    A library counts as a part of an audited package that requires it and has called it.
    """
    frame = caller = _find_calling_frame(transparent_modules)
    callees: set[str] = set()
    while frame is not None and is_library_code(frame.f_code):
        package = get_package(str(frame.f_globals.get("__name__")))
        if not is_audited(package):
            callees.add(package)
        elif frame is caller:
            return False
        elif package not in sys.stdlib_module_names:
            requirements = get_environment([package]).keys()
            return any(requirements.isdisjoint(get_providers(callee)) for callee in callees)
        frame = frame.f_back
    return caller is not None


def _find_calling_frame(transparent_modules: Container[str]) -> FrameType | None:
    for frame in _iterate_frames():
        module_name = str(frame.f_globals.get("__name__"))
        if module_name not in transparent_modules and not module_name.startswith(_HOOKS_PACKAGE):
            return frame
    return None


def find_caller() -> tuple[str, bool]:
    """Return the nearest calling module outside the standard library, and whether it is library code."""
    for frame in _iterate_frames():
        module_name = str(dict.get(frame.f_globals, "__name__"))
        if not is_library_code(frame.f_code):
            return module_name, False
        is_wrapper = frame.f_back is not None and frame.f_back.f_code.co_name == "call_function"
        if not (
            get_package(module_name) in _TRANSPARENT_PACKAGES
            or module_name.startswith("recell." if is_wrapper else _HOOKS_PACKAGE)
        ):
            return module_name, True
    return "", True


def list_calling_libraries() -> set[str]:
    """Return the library modules on the stack, up to the nearest module body or user code."""
    names = set()
    for frame in itertools.takewhile(lambda frame: is_library_code(frame.f_code), _iterate_frames()):
        names.add(str(dict.get(frame.f_globals, "__name__")))
        if frame.f_code.co_name == "<module>":
            break
    return names


def is_library_import() -> bool:
    """Return whether a library's module body is nearer on the stack than any user code."""
    for frame in _iterate_frames():
        if not is_library_code(frame.f_code):
            return False
        if frame.f_code.co_name == "<module>":
            return frame.f_globals.get("__name__") != "__main__"
    return False


def is_library_code(code: CodeType) -> bool:
    return code.co_filename.startswith(get_library_prefixes()) or code.co_filename.startswith("<frozen ")


def _iterate_frames() -> Iterator[FrameType]:
    frame: FrameType | None = sys._getframe(2)
    while frame:
        yield frame
        frame = frame.f_back
