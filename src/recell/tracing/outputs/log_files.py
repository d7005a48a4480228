"""Treats what a cell logs to a file as output, like what it prints.

Writing through a handle that an earlier cell left open normally makes a cell volatile, because part of the
data may stay in a buffer. A `logging.FileHandler` flushes each record, so the text that a cell logged is
known exactly. It is saved with the cell, and restoring the cell writes it through the same handler. The cell
that opened the handler stays volatile, so the handler exists in every run. Subclasses may rotate their file,
and are not covered.
"""

import contextlib
import os
import sys
import weakref
from collections.abc import Iterator
from typing import Any

from recell.libraries.patching import Function
from recell.tracing.scope import state

# The bytes that handlers have written to each registered file. Any other growth is an update in place.
logged_sizes: dict[str, int] = {}
_logged_texts: dict[str, list[str]] = {}
_handlers: weakref.WeakValueDictionary[str, Any] = weakref.WeakValueDictionary()
_is_muted = False


def get_handler(path: str) -> Any:
    """Return the FileHandler through which earlier work has left `path` open, or None."""
    handler = _handlers.get(path)
    return handler if handler and handler.stream else None


def resolve_log_path(saved_path: str) -> str:
    """Return the path of the only open log, whose name may have a timestamp, or else `saved_path`.

    A saved cell matches only under the same loggers and handlers, so it logged through that handler.
    """
    paths = list(filter(get_handler, _handlers))
    return paths[0] if len(paths) == 1 else saved_path


def register_log_file(path: str) -> None:
    """Record that work has left `path` open for writing."""
    if logging := sys.modules.get("logging"):
        handlers = [reference() for reference in logging._handlerList]
        handlers = [item for item in handlers if getattr(item, "baseFilename", None) == path and item.stream]
        if list(map(type, handlers)) == [logging.FileHandler]:
            _handlers[path] = handlers[0]
            logged_sizes.setdefault(path, 0)
            return
    _handlers.pop(path, None)
    logged_sizes.pop(path, None)


def emit_log_record(original: Function, handler: Any, record: Any) -> None:
    path = getattr(handler, "baseFilename", "")
    if handler is not get_handler(path):
        original(handler, record)
    elif not _is_muted:
        try:
            write_log_text(handler, text := handler.format(record) + handler.terminator)
        except Exception:
            handler.handleError(record)
        else:
            if state.view is not None:
                _logged_texts.setdefault(path, []).append(text)


def write_log_text(handler: Any, text: str) -> None:
    with handler.lock:
        handler.stream.flush()
        initial_size = os.fstat(handler.stream.fileno()).st_size
        handler.stream.write(text)
        handler.stream.flush()
        logged_sizes[handler.baseFilename] += os.fstat(handler.stream.fileno()).st_size - initial_size


def has_log_suffix(path: str, text: str) -> bool:
    """Return whether the handler of `path` is open, and its file ends with `text`."""
    if handler := get_handler(path):
        suffix = text.encode(handler.stream.encoding, handler.stream.errors)
        with contextlib.suppress(OSError), open(path, "rb") as file:
            file.seek(-len(suffix), os.SEEK_END)
            return os.path.sameopenfile(file.fileno(), handler.stream.fileno()) and file.read() == suffix
    return False


def remove_log_suffix(path: str, text: str) -> None:
    """Undo `write_log_text`, unless something else has been written to `path` since."""
    if has_log_suffix(path, text):
        stream = get_handler(path).stream
        suffix_size = len(text.encode(stream.encoding, stream.errors))
        stream.truncate(os.fstat(stream.fileno()).st_size - suffix_size)
        stream.seek(0, os.SEEK_END)
        logged_sizes[path] -= suffix_size


def take_logged_texts() -> dict[str, str]:
    """Return, by path, what was logged during observations since the last call outside a replay."""
    return {} if _is_muted else {path: "".join(_logged_texts.pop(path)) for path in list(_logged_texts)}


@contextlib.contextmanager
def mute_log_files() -> Iterator[None]:
    """Drop the records of a cell that is replayed. Restoring it has already written them."""
    global _is_muted
    was_muted, _is_muted = _is_muted, True
    try:
        yield
    finally:
        _is_muted = was_muted
