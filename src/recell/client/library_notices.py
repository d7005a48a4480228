"""Tells the user that a task lacks the changes that the notebook made to a library outside the core.

That is no error: the change may be only a cache, or the task may repeat it (journal/unwatched-state.md).
"""

import itertools
from collections.abc import Callable, Iterable

from recell.fingerprint.library_objects import find_changed_packages
from recell.formats.module_names import get_package
from recell.libraries.core import is_core
from recell.tracing.scope import suspend_tracing


class LibraryNotices:
    """Calls `notify` at most once per package, and compares a package at most once per cell."""

    def __init__(self, notify: Callable[[str], None]) -> None:
        self._notify = notify
        self._reported_packages: set[str] = set()
        self._checked_packages: set[str] = set()

    def begin_cell(self) -> None:
        self._checked_packages = self._reported_packages.copy()

    def check_modules(self, task_name: str, module_names: Iterable[str]) -> None:
        if not (packages := set(map(get_package, module_names)) - self._checked_packages):
            return
        self._checked_packages |= packages
        with suspend_tracing():
            changed_packages = find_changed_packages(set(itertools.filterfalse(is_core, packages)))
        self._reported_packages |= changed_packages
        for package in sorted(changed_packages):
            self._notify(
                f"the notebook changed the state of {package}, and {task_name} may run without that change. "
                "If it is a setting that the task needs, repeat it inside the task"
            )
