"""The settings of a client that turn warnings into exceptions, which its tasks adopt."""

import contextlib
import functools
import importlib
import inspect
import re
import sys
import warnings
from collections.abc import Callable
from typing import Any

from recell.formats.module_names import get_package
from recell.formats.trace import ErrorModes

# By id, the items of `warnings.filters` that libraries added on import. Only a notebook tracks them.
import_filters: dict[int, object] = {}


def capture_error_modes() -> ErrorModes | None:
    """Return None unless `np.seterr` or a warning filter makes a warning an exception.

    Besides the "error" filters, the result has those that take precedence over one.
    """
    get_modes = getattr(sys.modules.get("numpy"), "geterr", dict)
    # The kernel's wrapper would count this call as the cell's.
    raised = [name for name, mode in inspect.unwrap(get_modes)().items() if mode == "raise"]
    filters: list[tuple[str, str, str, str]] = []
    error_categories: list[type] = []
    import_indexes = []
    category: Any
    for item in reversed(warnings.filters):
        action, message, category, module, _ = item
        # IPython adds an "error" filter when it loads its completer, which only some shells and versions do.
        if get_package(category.__module__) == "IPython":
            continue
        overlaps = any(
            issubclass(category, other) or issubclass(other, category) for other in error_categories
        )
        if action == "error" or overlaps:
            error_categories += [category] * (action == "error")
            if action != "error" and id(item) in import_filters:
                import_indexes.append(len(filters))
            filters.append((action, _get_pattern(message), _format_name(category), _get_pattern(module)))
    return ErrorModes(raised, filters, import_indexes) if raised or filters else None


def encode_error_modes(modes: ErrorModes) -> bytes:
    """Return their part of a fingerprint, which does not depend on when libraries were imported."""
    filters = [item for index, item in enumerate(modes.warning_filters) if index not in modes.import_indexes]
    return f"ErrorModes(raised_errors={modes.raised_errors}, warning_filters={filters})".encode()


def call_with_error_modes(
    modes: ErrorModes, function: Callable[..., Any], /, *args: Any, **kwargs: Any
) -> Any:
    filters: list[Any] = modes.warning_filters
    with warnings.catch_warnings(), contextlib.ExitStack() as stack:
        for action, message, category_name, module in filters:
            warnings.filterwarnings(action, message, _create_category(category_name), module)
        if modes.raised_errors:
            numpy = importlib.import_module("numpy")
            stack.enter_context(numpy.errstate(**dict.fromkeys(modes.raised_errors, "raise")))
        return function(*args, **kwargs)


class _NamedCategory(type):
    """Matches warnings by the name of a base class, which need not be imported and may be a notebook's."""

    def __subclasscheck__(cls, subclass: type) -> bool:
        return cls.__name__ in map(_format_name, subclass.__mro__)


@functools.cache
def _create_category(name: str) -> Any:
    return _NamedCategory(name, (Warning,), {})


def _format_name(category: type) -> str:
    is_named = isinstance(category, _NamedCategory)
    return category.__name__ if is_named else f"{category.__module__}.{category.__qualname__}"


def _get_pattern(pattern: re.Pattern[str] | str | None) -> str:
    return pattern.pattern if isinstance(pattern, re.Pattern) else pattern or ""
