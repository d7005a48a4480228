"""Delivers the log records of a Dask task to the handlers of its client, as Dask's threads would.

The client sends the levels of its loggers, and the task saves the records that reach them with its standard
error (task_records.py). It also saves the highest level at which user code tried to log in vain, so that a
client with a lower level knows that the saved records are incomplete.
"""

import contextlib
import logging
from collections.abc import Iterator

from recell.client.task_records import list_records, write_record
from recell.tracing.hooks.callers import is_user_call

_DISABLED_LEVEL = 2**31 - 1
_FIELD_NAMES = (
    "name",
    "levelno",
    "levelname",
    "pathname",
    "filename",
    "module",
    "lineno",
    "funcName",
    "exc_text",
)


def get_log_levels() -> tuple[tuple[str, int], ...]:
    """Return the lowest level that reaches a handler, for each logger that differs from its parent in it."""
    loggers = [item for item in logging.root.manager.loggerDict.values() if isinstance(item, logging.Logger)]
    levels = [
        (item.name, _get_handled_level(item))
        for item in (logging.root, *loggers)
        if item.level or item.handlers
    ]
    return tuple(levels) if any(level != _DISABLED_LEVEL for _, level in levels) else ()


def _get_handled_level(logger: logging.Logger) -> int:
    ancestor: logging.Logger | None = logger
    while ancestor:
        if not all(isinstance(handler, logging.NullHandler) for handler in ancestor.handlers):
            return max(logger.getEffectiveLevel(), logger.manager.disable + 1)
        ancestor = ancestor.parent if ancestor.propagate else None
    return _DISABLED_LEVEL


@contextlib.contextmanager
def forward_log_records(client_levels: tuple[tuple[str, int], ...]) -> Iterator[None]:
    """Save the body's records that a client with `client_levels` handles, instead of handling them here."""
    levels, lost_levels = dict(client_levels), dict[str, int]()
    is_enabled, call_handlers = logging.Logger.isEnabledFor, logging.Logger.callHandlers

    def is_forwarded(name: str, level: int) -> bool:
        while name and name not in levels:
            name = name.rpartition(".")[0]
        return level >= levels.get(name or logging.root.name, _DISABLED_LEVEL)

    def is_enabled_for(logger: logging.Logger, level: int) -> bool:
        if levels and is_forwarded(logger.name, level):
            return True
        if level > lost_levels.get(logger.name, 0) and is_user_call(("logging", __name__)):
            lost_levels[logger.name] = level
        return is_enabled(logger, level)

    def forward_record(logger: logging.Logger, record: logging.LogRecord) -> None:
        if not is_forwarded(logger.name, record.levelno):
            call_handlers(logger, record)
            return
        logging.Formatter().format(record)
        write_record(
            "log", [{name: getattr(record, name) for name in _FIELD_NAMES} | {"msg": record.message}]
        )
        for handler in (
            logger.handlers if logger is not logging.root and is_enabled(logger, record.levelno) else ()
        ):
            if isinstance(handler, logging.FileHandler) and record.levelno >= handler.level:
                handler.handle(record)

    _set_logger_methods(is_enabled_for, forward_record)
    try:
        yield
    finally:
        _set_logger_methods(is_enabled, call_handlers)
        if lost_levels:
            write_record("unlogged", sorted(lost_levels.items()))


def _set_logger_methods(is_enabled_for: object, call_handlers: object) -> None:
    for name, method in (("isEnabledFor", is_enabled_for), ("callHandlers", call_handlers)):
        setattr(logging.Logger, name, method)


def has_lost_log_records(stderr: str) -> bool:
    """Return whether the task with this `stderr` discarded a record that this process would handle."""
    pairs = (pair for record in list_records("unlogged", stderr) for pair in record)
    return any(level >= _get_handled_level(logging.getLogger(name)) for name, level in pairs)
