"""The unaudited packages whose code an audited one holds, and may call for a cell that never names them.

A package becomes such a plugin when its host loads one of its entry points, when the watch finds one of its
definitions or instances in the host's data, or when one is passed to a setter such as `codecs.register`.
"""

import sys
from collections.abc import Iterable
from typing import Any

from recell.fingerprint.modules import is_user_module
from recell.libraries.packages import is_audited
from recell.tracing.library_state.owners import find_defining_package

# The host of the plugins that code can reach without a module, as `text.encode(name)` reaches a codec.
ANY_HOST = "builtins"

plugins_by_host: dict[str, set[str]] = {}


def record_plugins(host: str, values: Iterable[object]) -> None:
    """Record that the package `host` now holds `values`, or the items of those that are lists or tuples."""
    if is_audited(host):
        rows: Iterable[Any] = (value if type(value) in (list, tuple) else [value] for value in values)
        for package in {find_defining_package(item) for row in rows for item in row}:
            if package in sys.modules and not (is_audited(package) or is_user_module(package)):
                plugins_by_host.setdefault(host, set()).add(package)
