"""Records that a Dask task sends to its client, such as warnings, to which the caller's filters then apply.

A record is one marked line of the task's standard error, so it is saved and replayed with that.
"""

import json
import logging
import re
import sys
import warnings
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

_RECORD = re.compile("\x1erecell (\\w+) (.*\\])\n")


def write_record(kind: str, fields: Sequence[Any]) -> None:
    sys.stderr.write(f"\x1erecell {kind} {json.dumps(fields)}\n")


def list_records(kind: str, text: str) -> list[list[Any]]:
    """Return the fields of each record of `kind` in a task's standard error."""
    return [json.loads(fields) for record_kind, fields in _RECORD.findall(text) if record_kind == kind]


@contextmanager
def forward_warnings() -> Iterator[None]:
    """Record the warnings of the body. Earlier tasks of this process suppress none of them."""
    with warnings.catch_warnings():
        warnings.showwarning = _write_warning
        yield


def replay_stderr(text: str, can_raise: bool = False) -> None:
    """Write a task's standard error, without its records, and issue its log records and warnings.

    A warning that a filter turns into an exception is only printed, unless `can_raise`.
    """
    if plain_text := _RECORD.sub("", text):
        sys.stderr.write(plain_text)
    for (fields,) in list_records("log", text):
        if (logger := logging.getLogger(fields["name"])).isEnabledFor(fields["levelno"]):
            logger.handle(logging.makeLogRecord(fields))
    for message, category_names, filename, line_number, module_name in list_records("warning", text):
        category = next(
            filter(None, (getattr(sys.modules.get(module), name, None) for module, name in category_names))
        )
        scope = getattr(sys.modules.get(module_name), "__dict__", {})
        registry = scope.setdefault("__warningregistry__", {})
        try:
            warnings.warn_explicit(message, category, filename, line_number, module_name, registry)
        except Exception as error:  # The constructor of `category` may need more than a message.
            if can_raise and isinstance(error, category):
                raise
            sys.stderr.write(warnings.formatwarning(message, category, filename, line_number))


def format_stderr(text: str, filters: Sequence[Any], shown_lines: set[str]) -> str:
    """Return a task's standard error with its log records and warnings as plain lines.

    A warning is left out if `filters`, a copy of `warnings.filters`, ignore it, or if it is in `shown_lines`.
    """
    lines = [f"{fields['msg']}\n" for (fields,) in list_records("log", text)]
    for message, category_names, filename, line_number, module_name in list_records("warning", text):
        actions = (
            action
            for action, pattern, category, module, number in filters
            if [category.__module__, category.__name__] in category_names
            if _matches_filter(pattern, message) and _matches_filter(module, module_name or "")
            if number in (0, line_number)
        )
        line = f"{filename}:{line_number}: {category_names[0][1]}: {message}\n"
        if next(actions, "default") != "ignore" and line not in shown_lines:
            shown_lines.add(line)
            lines.append(line)
    return _RECORD.sub("", text) + "".join(lines)


def _matches_filter(pattern: "re.Pattern[str] | str | None", text: str) -> bool:
    return pattern is None or (pattern == text if isinstance(pattern, str) else bool(pattern.match(text)))


def _write_warning(
    message: Any, category: type[Warning], filename: str, lineno: int, *_: Any, **__: Any
) -> None:
    frame: Any = sys._getframe()
    while frame.f_back and (frame.f_code.co_filename, frame.f_lineno) != (filename, lineno):
        frame = frame.f_back
    category_names = [
        (base.__module__, base.__qualname__) for base in category.__mro__ if issubclass(base, Warning)
    ]
    fields = [str(message), category_names, filename, lineno, str(frame.f_globals.get("__name__"))]
    write_record("warning", fields)
