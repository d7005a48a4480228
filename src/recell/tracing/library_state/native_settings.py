"""The accessor through which the watch sees the settings and setters that `recell.libraries` lists."""

import sys
from typing import Any

from recell.formats.module_names import get_package
from recell.libraries.native_settings import SETTINGS_READERS
from recell.libraries.setters import SETTERS
from recell.tracing.library_state.containers import Accessor, Items
from recell.tracing.library_state.setter_calls import call_descriptions


def create_settings_accessor(module_name: str) -> Accessor | None:
    """Return the accessor for the native settings of a module, if it has any."""
    if module_name in SETTERS and get_package(module_name) not in sys.stdlib_module_names:
        return Accessor(lambda _: {"calls": tuple(call_descriptions[module_name])}, is_computed=True)
    if module_name not in SETTINGS_READERS:
        return None

    def read_settings(module: Any) -> Items:
        try:
            return SETTINGS_READERS[module_name](module)
        except AttributeError:  # This version of the library lacks the settings.
            return {}

    return Accessor(read_settings, is_computed=True)
