"""The settings of a client that turn numerical warnings into exceptions, which its tasks adopt."""

import contextlib
import importlib
import inspect
import re
import sys
import warnings
from collections.abc import Callable
from typing import Any

from recell.formats.trace import ErrorModes


def capture_error_modes() -> ErrorModes | None:
    """Return None unless `np.seterr` or a warning filter makes a RuntimeWarning an exception."""
    get_modes = getattr(sys.modules.get("numpy"), "geterr", dict)
    # The kernel's wrapper would count this call as the cell's.
    raised = [name for name, mode in inspect.unwrap(get_modes)().items() if mode == "raise"]
    filters = [
        (action, _get_pattern(message), _get_pattern(module))
        for action, message, category, module, _ in warnings.filters
        if issubclass(RuntimeWarning, category)
    ]
    has_error_filter = any(action == "error" for action, _, _ in filters)
    return ErrorModes(raised, filters * has_error_filter) if raised or has_error_filter else None


def call_with_error_modes(
    modes: ErrorModes, function: Callable[..., Any], /, *args: Any, **kwargs: Any
) -> Any:
    filters: list[Any] = modes.warning_filters
    with warnings.catch_warnings(), contextlib.ExitStack() as stack:
        for action, message, module in reversed(filters):
            warnings.filterwarnings(action, message, RuntimeWarning, module)
        if modes.raised_errors:
            numpy = importlib.import_module("numpy")
            stack.enter_context(numpy.errstate(**dict.fromkeys(modes.raised_errors, "raise")))
        return function(*args, **kwargs)


def _get_pattern(pattern: re.Pattern[str] | str | None) -> str:
    return pattern.pattern if isinstance(pattern, re.Pattern) else pattern or ""
