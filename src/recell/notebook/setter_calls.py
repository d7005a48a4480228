"""Counting calls that configure the standard library in ways that cannot be read back."""

import functools
import sys
import warnings
from typing import Any

from recell.fingerprint.classes import is_user_class
from recell.formats.module_names import get_package
from recell.tracing.hooks.callers import is_library_import
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.library_state.containers import Items
from recell.tracing.library_state.packages import is_audited

_SETTERS = {
    "codecs": ("register", "register_error"),
    "csv": ("register_dialect", "unregister_dialect"),
    "logging": ("basicConfig", "disable"),
    "mimetypes": ("add_type",),
    "os": ("umask",),
    "time": ("tzset",),
    "urllib.request": ("install_opener",),
}


class SetterCalls:
    """There is one per process. Calls by audited packages are not counted."""

    def __init__(self) -> None:
        self._call_count = 0
        for module_name, names in _SETTERS.items():
            for name in names:
                wrap_function(module_name, name, self._call_setter)
        wrap_function("abc", "ABCMeta.register", functools.partial(self._call_setter, is_registration=True))

    def read_items(self) -> Items:
        """Return the call count, and the filters that turn built-in warnings into errors."""
        filters = (
            item for item in warnings.filters if item[0] == "error" and item[2].__module__ == "builtins"
        )
        return {"call count": self._call_count, "warning filters": tuple(map(repr, filters))}

    def _call_setter(
        self, original: Function, *arguments: Any, is_registration: bool = False, **keywords: Any
    ) -> Any:
        caller = get_package(dict.get(sys._getframe(2).f_globals, "__name__"))
        # A notebook's abstract class is saved with its registrations, and a module registers its own classes.
        is_exempt = is_registration and (is_library_import() or is_user_class(arguments[0]))
        self._call_count += (caller == "__main__" or not is_audited(caller)) and not is_exempt
        return original(*arguments, **keywords)
