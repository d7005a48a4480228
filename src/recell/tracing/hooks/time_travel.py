"""Lets the package time-machine patch the clock's C functions, which dates.py has wrapped.

It overwrites a pointer in each function without checking its type, which would corrupt a wrapper.
"""

import datetime
import functools
import time
from collections.abc import Iterable
from typing import Any

from recell.libraries.import_hooks import execution_wrappers
from recell.libraries.native_types import set_type_attribute
from recell.libraries.patching import Function, patch_function

_Attributes = dict[tuple[object, str], object]


def support_time_machine(time_function_names: Iterable[str]) -> None:
    """Call this before wrapping `time_function_names` and the methods of `datetime`."""
    keys: list[tuple[object, str]] = [(time, name) for name in time_function_names]
    keys += [(datetime.datetime, "now"), (datetime.datetime, "utcnow"), (datetime.date, "today")]
    wrapper = functools.partial(_call_with_attributes, _get_attributes(keys))
    # Depending on its version, it looks the functions up at its import or in these calls.
    execution_wrappers["_time_machine"] = wrapper
    for name in ("patch", "unpatch"):
        patch_function("_time_machine", name, wrapper, is_optional=True)


def _call_with_attributes(attributes: _Attributes, original: Function, /, *arguments: object) -> Any:
    previous_attributes = _get_attributes(attributes)
    _set_attributes(attributes)
    try:
        return original(*arguments)
    finally:
        _set_attributes(previous_attributes)


def _get_attributes(keys: Iterable[tuple[object, str]]) -> _Attributes:
    return {(owner, name): vars(owner)[name] for owner, name in keys}


def _set_attributes(attributes: _Attributes) -> None:
    for (owner, name), value in attributes.items():
        if isinstance(owner, type):
            set_type_attribute(owner, name, value)
        else:
            setattr(owner, name, value)
