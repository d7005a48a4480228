"""Finding out whether code can reach the notebook's namespace without an event that resumes observation."""

import gc
import inspect
from types import CodeType, FrameType, FunctionType
from typing import Any

from recell.fingerprint.code_analysis import iterate_code

# Reading these attributes gives the namespace, and is not reported.
_SILENT_ATTRIBUTES = frozenset({"__globals__", "f_globals", "f_locals"})
_EXPOSING_NAMES = _SILENT_ATTRIBUTES | {"globals", "locals", "vars"}


class NamespaceHolders:
    """`has_silent_reader` is set once a user's function names one of _SILENT_ATTRIBUTES."""

    def __init__(self, namespace: dict[str, Any]) -> None:
        self.has_silent_reader = False
        self._namespace = namespace
        # By id, the objects that referenced the namespace before user code could obtain it.
        self._initial_holders: dict[int, object] | None = None

    def add_code(self, code: CodeType) -> None:
        """Is called before user `code` can run."""
        for item in iterate_code(code):
            names = {*item.co_names, *(constant for constant in item.co_consts if type(constant) is str)}
            if not _EXPOSING_NAMES.isdisjoint(names):
                self.record_exposure()
            if item.co_flags & inspect.CO_NEWLOCALS and not _SILENT_ATTRIBUTES.isdisjoint(names):
                self.has_silent_reader = True

    def record_exposure(self) -> None:
        """Is called before user code may obtain the namespace."""
        if self._initial_holders is None:
            self._initial_holders = self._find_holders()

    def has_user_holder(self) -> bool:
        """Return whether a variable, container, closure or module references the namespace. This is slow."""
        if self._initial_holders is None:
            return False
        return not self._find_holders().keys() <= self._initial_holders.keys()

    def _find_holders(self) -> dict[int, object]:
        gc.unfreeze()  # The search skips frozen objects.
        return {
            id(holder): holder
            for holder in gc.get_referrers(self._namespace)
            if type(holder) not in (FunctionType, FrameType)
            and not str(type(holder).__module__).startswith("recell.")
        }
