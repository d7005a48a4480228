"""Finds the assignments that a script makes in libraries, from its `import recell` on."""

import contextlib
import itertools
import sys
from collections.abc import Iterable, Iterator, Set
from importlib.machinery import ModuleSpec

from recell.fingerprint.environment import is_library_path
from recell.fingerprint.library_objects import has_object_directory, script_setting_sources
from recell.fingerprint.modules import is_user_module
from recell.fingerprint.task_patches import Setting
from recell.formats.module_names import get_package
from recell.libraries.packages import ENGINE_PACKAGES
from recell.tracing.environment.import_contexts import observe_imports
from recell.tracing.library_state.assignments import Assignments
from recell.tracing.library_state.watch import IMPORT_EPOCH, LibraryWatch

_UNWATCHED_PACKAGES = sys.stdlib_module_names | ENGINE_PACKAGES


def start_script_watch() -> None:
    watch = _ScriptWatch()
    observe_imports(watch.observe_import)
    script_setting_sources.append(watch.list_settings)


class _ScriptWatch:
    def __init__(self) -> None:
        self._watch = LibraryWatch()
        self._assignments = Assignments(self._watch)
        self._is_importing = False
        self._watch_new_modules()

    def list_settings(self, packages: Set[str]) -> list[Setting]:
        self._record_changes(packages)
        return self._assignments.list_settings(frozenset(), packages)

    @contextlib.contextmanager
    def observe_import(self, spec: ModuleSpec) -> Iterator[None]:
        """What the import of an installed module changes is no setting."""
        if (
            self._is_importing
            or has_object_directory()
            or get_package(spec.name) in _UNWATCHED_PACKAGES
            or not (spec.origin and is_library_path(spec.origin))
        ):
            yield
            return
        self._is_importing = True
        try:
            self._record_changes()
            yield
        finally:
            self._watch.commit_changes(self._watch.find_changes(), IMPORT_EPOCH)
            self._watch_new_modules()
            self._is_importing = False

    def _record_changes(self, packages: Iterable[str] | None = None) -> None:
        """The objects that a change added are not watched, because that would keep them alive."""
        for change in self._watch.find_changes(packages):
            self._assignments.record_changes([change])
            change.node.items = change.new_items

    def _watch_new_modules(self) -> None:
        packages = self._watch.list_unwatched_packages() - _UNWATCHED_PACKAGES
        self._watch.add_packages(itertools.filterfalse(is_user_module, packages))
