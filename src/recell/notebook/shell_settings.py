"""The settings of the IPython shell that a cell, or a library that it calls, can change."""

import functools
from typing import Any

from recell.formats.module_names import get_package
from recell.tracing.library_state.containers import Items
from recell.tracing.library_state.packages import ENGINE_PACKAGES

# These register their callbacks by themselves, when they are first used.
_AUTOMATIC_PACKAGES = (ENGINE_PACKAGES - {"__main__"}) | {"matplotlib"}


def read_shell_settings(shell: Any) -> Items:
    """Return the display settings of `shell` by name, and its formatters, hooks and magics by id."""
    formatters = shell.display_formatter.formatters
    groups = [shell.ast_transformers, shell.input_transformers_post, *shell.events.callbacks.values()]
    groups += (magics.values() for magics in shell.magics_manager.magics.values())
    for formatter in formatters.values():
        groups += formatter.type_printers.values(), formatter.deferred_printers.values()
    return {
        "interactivity": shell.ast_node_interactivity,
        "types": tuple(shell.display_formatter.active_types),
        "float format": formatters["text/plain"].float_format,
        **{id(item): True for group in groups for item in group if not _is_automatic(item)},
    }


def _is_automatic(callback: Any) -> bool:
    # Any other attribute of a lazy magic would import its module.
    function = callback.func if isinstance(callback, functools.partial) else callback
    return get_package(getattr(function, "__module__", "IPython")) in _AUTOMATIC_PACKAGES
