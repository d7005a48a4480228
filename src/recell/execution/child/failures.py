"""Describes a task's exception for the client."""

import contextlib
import os
import reprlib
import traceback
from collections.abc import Mapping, Sequence

from recell.execution.messages import Failure
from recell.fingerprint.values import serialize
from recell.formats.content import NO_CONTENT, ContentStore

MAX_TEXT_LENGTH = 64 * 1024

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


def _format_value(value: object) -> str:
    try:
        return _limit_text(_repr.repr(value))
    except Exception:
        return f"<{type(value).__name__}>"


def _limit_text(text: str) -> str:
    if len(text) > MAX_TEXT_LENGTH:
        text = f"{text[: MAX_TEXT_LENGTH // 2]} ... {text[-MAX_TEXT_LENGTH // 2 :]}"
    return text.encode(errors="backslashreplace").decode()
