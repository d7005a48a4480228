"""Carries the warnings of Dask tasks to the client, where the caller's filters apply to them.

A task writes each warning as one marked line of its standard error, so it is saved and replayed with that.
"""

import json
import re
import sys
import warnings
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

_MARKER = "\x1ewarning: "
_MARKED_LINE = re.compile(f"{_MARKER}(.*\\])\n")


@contextmanager
def forward_warnings() -> Iterator[None]:
    """Mark the warnings of the body. Earlier tasks of this process suppress none of them."""
    with warnings.catch_warnings():
        warnings.showwarning = _write_warning
        yield


def replay_stderr(text: str, can_raise: bool = False) -> None:
    """Write a task's standard error, issuing its marked lines as warnings.

    A warning that a filter turns into an exception is only printed, unless `can_raise`.
    """
    for index, part in enumerate(_MARKED_LINE.split(text)):
        if index % 2 == 0:
            sys.stderr.write(part)
            continue
        message, category_names, filename, line_number, module_name = json.loads(part)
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
    sys.stderr.write(f"{_MARKER}{json.dumps(fields)}\n")
