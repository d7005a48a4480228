"""Finds the assignments that a script makes in libraries.

Before its `import recell`, only the statements that assign an attribute leave evidence.
"""

import contextlib
import importlib
import inspect
import itertools
import sys
import traceback
from collections.abc import Iterable, Iterator, Set
from importlib.machinery import ModuleSpec
from types import CodeType, FrameType, ModuleType

from recell.fingerprint.attribute_names import find_attribute_names, iterate_stored_paths
from recell.fingerprint.code_analysis import analyze_code
from recell.fingerprint.environment import is_library_path
from recell.fingerprint.late_modules import compile_module
from recell.fingerprint.library_objects import has_object_directory, script_setting_sources
from recell.fingerprint.modules import is_user_module
from recell.fingerprint.task_patches import Setting
from recell.formats.module_names import get_package
from recell.libraries.packages import ENGINE_PACKAGES
from recell.tracing.environment.import_contexts import observe_imports
from recell.tracing.library_state.assignments import Assignments
from recell.tracing.library_state.named_changes import user_names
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
        self._seen_modules: set[str] = set()
        self._watch_new_modules()
        for frame, _ in traceback.walk_stack(sys._getframe()):
            if is_user_module(dict.get(frame.f_globals, "__name__")):
                self._add_running_code(frame)

    def list_settings(self, packages: Set[str]) -> list[Setting]:
        self._record_changes(packages)
        for name in sys.modules.keys() - self._seen_modules:
            self._seen_modules.add(name)
            if module := compile_module(name):
                user_names.add_names(find_attribute_names(module[2]))
        return self._assignments.list_settings(frozenset(), packages)

    def _add_running_code(self, frame: FrameType) -> None:
        """Watch the standard modules that `frame` patches, and record the attributes that it has assigned."""
        user_names.add_names(find_attribute_names(frame.f_code))
        for offset, (root_name, *owner_names, name) in iterate_stored_paths(frame.f_code):
            owner = dict.get(frame.f_globals, root_name)
            if owner is None and root_name in sys.stdlib_module_names.intersection(
                _list_imports(frame.f_code)
            ):
                with contextlib.suppress(ImportError):
                    owner = importlib.import_module(root_name)
            if type(owner) is ModuleType and get_package(owner.__name__) in sys.stdlib_module_names:
                self._watch.add_packages([get_package(owner.__name__)])
            for owner_name in owner_names:
                owner = inspect.getattr_static(owner, owner_name, None)
            if offset < frame.f_lasti and (node := self._watch.nodes.get(id(owner))):
                node = self._watch.nodes.get(id(node.items.get("__dict__")), node)
                self._assignments.record_earlier_assignment(node, name)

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


def _list_imports(code: CodeType) -> list[str]:
    return [item.module_name for item in analyze_code(code).imports if not item.imported_names]
