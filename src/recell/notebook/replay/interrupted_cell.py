"""Keeps a replay out of the `with` blocks of the cell that it interrupts.

A read that no analysis predicts starts a replay in the middle of a cell, perhaps under `redirect_stdout`,
`decimal.localcontext` or `mock.patch`. The replay gets the output targets and context variables with which
the cell began, and the functions that the cell has replaced. Another change to a library cannot be undone, so
the replay is refused if it could see one.
"""

import contextlib
import contextvars
import sys
import threading
import warnings
from collections.abc import Callable, Iterator
from typing import TypeVar

from recell.notebook.libraries.changes import LibraryChanges
from recell.notebook.libraries.names import get_library
from recell.notebook.libraries.tracker import LibraryTracker
from recell.notebook.records import ReadKind
from recell.notebook.replay.errors import ReplayError
from recell.notebook.replay.lineage import get_state_setting
from recell.notebook.state import Origin
from recell.tracing.library_state.containers import get_attribute_dict

Result = TypeVar("Result")

_MISSING = object()


class InterruptedCell:
    """Is created when a cell begins in `shell`. `changes` collects what that cell does to libraries."""

    def __init__(self, shell: object, changes: LibraryChanges) -> None:
        self._changes, self._context = changes, contextvars.copy_context()
        self.thread_id = threading.get_ident()
        targets = [(sys, "stdout"), (sys, "stderr"), (shell, "display_pub")]
        targets += [(warnings, name) for name in ("filters", "showwarning", "_showwarnmsg_impl")]
        self._attributes = [(owner, name, getattr(owner, name)) for owner, name in targets]

    def call_outside(self, replay: Callable[[], Result]) -> Result:
        """Return `replay()`. A context variable that it sets stays set, unless the cell has set it too."""
        context = self._context.copy()
        with contextlib.ExitStack() as stack:
            for owner, name, value in self._attributes:
                if (present_value := getattr(owner, name)) is not value:
                    stack.callback(setattr, owner, name, present_value)
                    setattr(owner, name, value)
            result = context.run(replay)
            self._attributes = [(owner, name, getattr(owner, name)) for owner, name, _ in self._attributes]
        for variable, value in context.items():
            if variable.get(_MISSING) is self._context.get(variable, _MISSING) is not value:
                variable.set(value)
        self._context = context
        return result

    @contextlib.contextmanager
    def remove_patches(self, libraries: LibraryTracker, origin: Origin) -> Iterator[None]:
        """Give modules and classes their earlier functions during the replay of `origin`."""

        def restore_patch(owner: object, name: str, original: object, patch: object) -> None:
            is_replaced = get_attribute_dict(owner).get(name) is not original
            setattr(owner, name, patch)
            if is_replaced:  # The end of the patch would undo the change of the replay.
                raise ReplayError(f"the running cell has also replaced {name}", [origin])

        with contextlib.ExitStack() as stack:
            with libraries.use_listener(self._changes):  # It commits the pending changes.
                patches = self._changes.list_patched_functions()
            for owner, name, original in patches:
                stack.callback(restore_patch, owner, name, original, get_attribute_dict(owner)[name])
                setattr(owner, name, original)
            yield

    def check_libraries(self, origin: Origin) -> None:
        """Raise ReplayError if the cell has changed a library that `origin` used, or patched a function."""
        settings = origin.record.list_reads(ReadKind.SETTING)
        for package, replaced_values in self._changes.list_replaced_values():
            library = get_library(package)
            is_patched = get_state_setting(library) in settings and any(map(callable, replaced_values))
            # A cheap cell is replayed before the library is used, apart from the creation of a plugin.
            if is_patched or (library in origin.record.used_libraries and not origin.record.is_cheap):
                raise ReplayError(f"the running cell has changed {package}", [origin])
