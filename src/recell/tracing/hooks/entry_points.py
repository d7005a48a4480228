"""Observing which package loads each entry point."""

import sys
from collections.abc import Callable
from typing import Any

from recell.formats.module_names import get_package
from recell.libraries.plugins import PLUGIN_SELECTORS
from recell.tracing.hooks.patching import Function, wrap_permanently


def observe_entry_points(record_plugins: Callable[[str, list[object]], None]) -> None:
    """Pass the loading package and the loaded object to `record_plugins`."""

    def load_entry_point(original: Function, entry_point: object) -> Any:
        plugin, caller = original(entry_point), dict.get(sys._getframe(2).f_globals, "__name__")
        # A module with a selector loads all of its plugins, but the one that it calls is observed.
        if caller not in dict(PLUGIN_SELECTORS):
            record_plugins(get_package(caller), [plugin])
        return plugin

    for module_name in ("importlib.metadata", "importlib_metadata"):
        wrap_permanently(module_name, "EntryPoint.load", load_entry_point)
