"""Observes the use of `rcParams`. Many libraries import matplotlib in work that draws nothing."""

import os
from collections.abc import Container
from typing import Any

from recell.formats.module_names import get_package
from recell.tracing.hooks.callers import is_library_import, list_calling_libraries
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.library_state.packages import is_audited
from recell.tracing.scope import is_recording

# Activating a backend sets these, whenever the first figure is created.
BACKEND_PARAMETERS = ("backend", "backend_fallback", "interactive")


class PlotOptionMonitor:
    """Create at most one. An assignment is a use, because it changes nothing if the value is equal."""

    def __init__(self) -> None:
        self.reset_usage()
        for name in ("__getitem__", "_get", "__setitem__", "_update_raw"):
            wrap_function("matplotlib", f"RcParams.{name}", self._access_option)
        os.register_at_fork(before=self._record_fork)

    def reset_usage(self) -> None:
        self._is_accessed = self._has_forked = False

    def is_used(self, libraries: Container[str]) -> bool:
        """Return whether the work since the last reset, which could reach `libraries`, used an option."""
        return self._is_accessed or (self._has_forked and "matplotlib" in libraries)

    def _record_fork(self) -> None:
        self._has_forked = True

    def _access_option(self, original: Function, parameters: object, key: object, *args: Any) -> Any:
        if not self._is_accessed and is_recording() and not (type(key) is str and key in BACKEND_PARAMETERS):
            self._is_accessed = not is_library_import() or not all(
                is_audited(get_package(name)) for name in list_calling_libraries()
            )
        return original(parameters, key, *args)
