"""Recording the calls that configure an audited package in a way that cannot be read back."""

import collections
import functools
import logging
import sys
from typing import Any, NoReturn

from recell.fingerprint.atoms import is_flat
from recell.fingerprint.classes import is_user_class
from recell.fingerprint.modules import is_user_module
from recell.formats.module_names import get_package
from recell.libraries.loggers import read_logger_settings
from recell.libraries.packages import is_audited
from recell.libraries.patching import Function, patch_function
from recell.libraries.setters import SETTERS
from recell.tracing.hooks.callers import is_library_import
from recell.tracing.library_state.containers import Items
from recell.tracing.library_state.owners import is_unaudited_code
from recell.tracing.library_state.plugins import ANY_HOST, record_plugins

# These call a setter on behalf of their caller.
_FORWARDING_MODULES = ("logging.config", "recell.tracing.hooks.patching", "recell.tracing.hooks.signals")


class _UnknownSetting:
    """Stands for a setting that cannot be described. A change that contains it has no digest."""

    def __init__(self) -> None:
        # An instance without attributes would be saved by name, as a sentinel.
        self.message = "the setting has no description"

    def __reduce__(self) -> NoReturn:
        raise TypeError(self.message)


_UNKNOWN_SETTING = _UnknownSetting()

# By module, the calls that the notebook or an unaudited package has made.
call_counts = collections.Counter[str]()
# By module, a description of each of those calls. The standard library's are together, under "".
call_descriptions = collections.defaultdict[str, list[object]](list)
_configured_loggers: set[logging.Logger] = set()


@functools.cache
def install_setter_hooks() -> None:
    for module_name, names in SETTERS.items():
        for name in names.split():
            # A version without the function has no such setting.
            patch_function(module_name, name, functools.partial(_call_setter, module_name), is_optional=True)
    patch_function("logging", "getLogger", _get_logger)


def read_standard_library_settings() -> Items:
    """Describe the calls and the loggers.

    Equal descriptions in two processes stand for equal settings.
    """
    return {
        "calls": tuple(call_descriptions[""]),
        "loggers": tuple(
            sorted(map(_describe_logger, filter(_is_user_logger, read_logger_settings())), key=str)
        ),
    }


def _call_setter(module_name: str, original: Function, /, *arguments: Any, **keywords: Any) -> Any:
    frame: Any = sys._getframe(2)
    while frame.f_back and dict.get(frame.f_globals, "__name__") in _FORWARDING_MODULES:
        frame = frame.f_back
    caller = get_package(dict.get(frame.f_globals, "__name__"))
    result = original(*arguments, **keywords)
    if caller != "__main__" and is_audited(caller):
        return result
    # A module sets up its own classes and loggers, and a notebook's abstract class is saved with its own.
    is_method = "." in original.__qualname__ and module_name in ("abc", "logging")
    if is_method and (is_library_import() or (module_name == "abc" and is_user_class(arguments[0]))):
        return result
    call_counts[module_name] += 1
    if not is_method:
        package = get_package(module_name)
        record_plugins(ANY_HOST if package in sys.stdlib_module_names else package, arguments)
    if module_name == "logging" and original.__name__ != "captureWarnings":
        _configured_loggers.add(arguments[0] if is_method else logging.root)
    else:
        key = "" if get_package(module_name) in sys.stdlib_module_names else module_name
        is_literal = is_flat((*arguments, *keywords.values()))
        call_descriptions[key].append(
            f"{original.__name__}{arguments}{keywords}" if is_literal else _UNKNOWN_SETTING
        )
    return result


def _get_logger(original: Function, /, *arguments: Any, **keywords: Any) -> Any:
    """User code that obtains a logger may assign to its attributes, such as `propagate`."""
    logger = original(*arguments, **keywords)
    if dict.get(sys._getframe(2).f_globals, "__name__") == "__main__":
        _configured_loggers.add(logger)
    return logger


def _is_user_logger(logger: logging.Logger) -> bool:
    """Return whether user code has called a setter of `logger`, or it belongs to a user's module."""
    return logger in _configured_loggers or (logger.name in sys.modules and is_user_module(logger.name))


def _describe_logger(logger: logging.Logger) -> tuple[object, ...]:
    is_unknown = bool(logger.filters)
    parts: list[object] = [
        logger.name,
        logger.level,
        logger.propagate,
        logger.disabled,
        logger.manager.disable,
    ]
    for handler in logger.handlers:
        formatter = handler.formatter or logging.Formatter()
        parts += [_describe_handler(handler), formatter._fmt, formatter.datefmt]
        is_unknown |= any(map(is_unaudited_code, (handler, formatter, *handler.filters)))
    return (repr(parts), *[_UNKNOWN_SETTING] * is_unknown)


def _describe_handler(handler: logging.Handler) -> object:
    """A log has another path in a copy of the notebook, or in each run if its name has a timestamp.

    A device keeps its path, because a cell that logged to `/dev/null` has saved no lines for a file.
    """
    if isinstance(handler, logging.FileHandler) and not handler.baseFilename.startswith("/dev/"):
        return type(handler).__name__, handler.level
    return handler
