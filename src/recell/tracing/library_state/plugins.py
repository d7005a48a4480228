"""The unaudited packages whose code an audited one holds, and may call for a cell that never names them.

A package becomes such a plugin when its host loads one of its entry points, when the watch finds one of its
definitions or instances in the host's data, or when one is passed to a setter such as `codecs.register`.
"""

import functools
import sys
from collections.abc import Iterable
from typing import Any

from recell.fingerprint.modules import is_user_module
from recell.formats.module_names import get_package
from recell.libraries.packages import is_audited
from recell.libraries.patching import Function, patch_function
from recell.libraries.plugins import PLUGIN_SELECTORS
from recell.tracing.library_state.owners import find_defining_package

# The host of the plugins that code can reach without a module, as `text.encode(name)` reaches a codec.
ANY_HOST = "builtins"

plugins_by_host: dict[str, set[str]] = {}


@functools.cache
def install_plugin_hooks() -> None:
    for module_name in ("importlib.metadata", "importlib_metadata"):
        patch_function(module_name, "EntryPoint.load", _load_entry_point, is_optional=True)


def record_plugins(host: str, values: Iterable[object]) -> None:
    """Record that the package `host` now holds `values`, or the items of those that are lists or tuples."""
    if is_audited(host):
        rows: Iterable[Any] = (value if type(value) in (list, tuple) else [value] for value in values)
        for package in {find_defining_package(item) for row in rows for item in row}:
            if package in sys.modules and not (is_audited(package) or is_user_module(package)):
                plugins_by_host.setdefault(host, set()).add(package)


def _load_entry_point(original: Function, entry_point: object) -> Any:
    """A module with a selector loads all of its plugins, but the one that it calls is observed."""
    plugin, caller = original(entry_point), dict.get(sys._getframe(2).f_globals, "__name__")
    if caller not in dict(PLUGIN_SELECTORS):
        record_plugins(get_package(caller), [plugin])
    return plugin
