"""Describes a task's exception for the client."""

import contextlib
import errno
import os
import reprlib
import traceback
from collections.abc import Collection, Mapping, Sequence
from importlib.machinery import EXTENSION_SUFFIXES

from recell.execution.messages import Failure
from recell.fingerprint.values import serialize
from recell.formats.content import NO_CONTENT, ContentStore

MAX_TEXT_LENGTH = 64 * 1024

_ARGUMENT_ERRORS = (errno.EBADF, errno.EEXIST, errno.EINVAL, errno.EISDIR, errno.ENOTDIR, errno.ENOTEMPTY)
_repr = reprlib.Repr()
_repr.maxstring = _repr.maxother = 200


def describe_failure(
    error: BaseException, arguments: Sequence[object], keywords: Mapping[str, object], store: ContentStore
) -> Failure:
    """SystemExit and KeyboardInterrupt are not serialized: raising them would stop the client."""
    entry = error.__traceback__
    while entry and os.path.dirname(entry.tb_frame.f_code.co_filename) == os.path.dirname(__file__):
        entry = entry.tb_next
    message = _limit_text("".join(traceback.format_exception_only(error)).strip())
    traceback_text = _limit_text("".join(traceback.format_exception(type(error), error, entry)))
    exception = NO_CONTENT
    if isinstance(error, Exception):
        with contextlib.suppress(Exception):
            [exception] = store.put([serialize(error)])
    reprs = [
        *map(_format_value, arguments),
        *(f"{name}={_format_value(keywords[name])}" for name in keywords),
    ]
    return Failure(message, exception, traceback_text, reprs)


def name_system_error(causes: Sequence[BaseException], absent_paths: Collection[str]) -> str:
    """Return the kind of the first of `causes` that a faulty machine could explain, or "".

    A file of `absent_paths` is none: the client can tell without another attempt whether it should exist.
    """
    for cause in causes:
        if isinstance(cause, FileNotFoundError) and _concerns_any_path(cause, absent_paths):
            return ""
        if isinstance(cause, OSError) and cause.errno and cause.errno not in _ARGUMENT_ERRORS:
            return f"OSError {cause.errno}"
        if isinstance(cause, MemoryError) or (
            isinstance(cause, ImportError) and str(cause.path).endswith(tuple(EXTENSION_SUFFIXES))
        ):
            return type(cause).__name__
    return ""


def _concerns_any_path(error: FileNotFoundError, paths: Collection[str]) -> bool:
    """Native libraries, such as h5py and pyarrow, name the file only in the message."""
    if not isinstance(error.filename, str | bytes | os.PathLike):
        message = str(error)
        return any(name and name in message for name in map(os.path.basename, paths))
    path = os.path.abspath(os.fsdecode(error.filename))
    return any(f"{path}/".startswith(f"{item}/") for item in paths)


def _format_value(value: object) -> str:
    try:
        return _limit_text(_repr.repr(value))
    except Exception:
        return f"<{type(value).__name__}>"


def _limit_text(text: str) -> str:
    if len(text) > MAX_TEXT_LENGTH:
        text = f"{text[: MAX_TEXT_LENGTH // 2]} ... {text[-MAX_TEXT_LENGTH // 2 :]}"
    return text.encode(errors="backslashreplace").decode()
