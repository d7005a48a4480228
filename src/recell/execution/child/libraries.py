"""The libraries that a task uses: those of its code and arguments, and those that it imports at run time."""

import functools
import os
import sys

from recell.execution.child.library_changes import watch_loaded_libraries
from recell.execution.messages import TaskGroup
from recell.fingerprint import environment
from recell.fingerprint.mapped_copies import check_mapped_copies
from recell.fingerprint.modules import is_user_module
from recell.fingerprint.task_patches import check_withheld_flags
from recell.formats.module_names import get_package
from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.environment.late_variables import changed_variables, check_late_variables, late_variables
from recell.tracing.environment.library_graph import (
    Subject,
    Usage,
    find_usage,
    list_libraries,
    pending_imports,
    take_imports,
)
from recell.tracing.environment.library_inputs import (
    VARIABLE_KINDS,
    LibraryInputs,
    list_changed_names,
    pack_observations,
)
from recell.tracing.environment.variables import select_library_variables
from recell.tracing.hooks.import_files import add_import_inputs, import_files, install_import_file_hooks
from recell.tracing.hooks.imports import group_packages
from recell.tracing.options.monitor import clear_accesses, read_options
from recell.tracing.options.tasks import TaskOptions, list_option_subjects
from recell.tracing.scope import suspend_tracing
from recell.tracing.view import IMPLICIT_VARIABLES

_SERIALIZER_PREFIX = "recell.fingerprint."
_ADAPTER_PREFIX = "recell.fingerprint.adapters."

# The view under which the libraries of this process were imported and used.
_library_view = View("/", "/", environ=dict(os.environ))
_get_task_options = functools.cache(TaskOptions)


class GroupLibraries:
    """Follows the imports of the tasks of one group.

    `direct_modules` are those that the code or the arguments of any task so far referred to.
    `modules` are the group's and those that the latest task imported, also through a library.
    """

    def __init__(self, group: TaskGroup) -> None:
        self._group = group
        self.direct_modules = set(group.preload_modules)
        self.modules = self._group_modules = frozenset(group.preload_modules)
        self._observations: dict[tuple[Usage, int, frozenset[tuple[str, str]]], list[Observation]] = {}
        take_imports()
        group_packages.clear()
        group_packages.update(map(get_package, self.modules))

    def begin_task(self) -> None:
        self.modules = self._group_modules
        clear_accesses()
        late_variables.clear()
        changed_variables.clear()
        if pending_imports:
            self.collect_imports(is_loading=True)
        self.record_import_inputs()

    def collect_imports(self, is_loading: bool = False) -> None:
        for importer, name in take_imports() if pending_imports else ():
            is_serializer = importer.startswith(_SERIALIZER_PREFIX) and importer != environment.__name__
            name = name.removeprefix(_ADAPTER_PREFIX)
            if (
                name.startswith("recell.")
                or name == "standard_library"
                or (name in sys.modules and is_user_module(name))
            ):
                continue
            if is_serializer and is_loading:
                self.direct_modules.add(name)
            elif importer and is_user_module(importer):
                if is_loading or get_package(name) not in map(get_package, self.direct_modules):
                    self.direct_modules.add(name)
            elif importer.startswith("recell.") and not is_serializer:
                continue
            self.modules |= {name}

    def record_import_inputs(self) -> None:
        if import_files:
            with suspend_tracing():
                self.collect_imports()
                add_import_inputs(find_usage(self.modules).packages, self._group.view)

    def observe_task(self) -> list[Observation]:
        """Return what the task that just ran depends on through libraries."""
        check_mapped_copies()
        check_withheld_flags()
        if late_variables:
            check_late_variables()
        self.collect_imports()
        if not self.modules:
            return []
        usage = find_usage(self.modules)
        key = (usage, len(self.direct_modules), frozenset(read_options))
        if key not in self._observations:
            options = list_option_subjects(usage.packages | self.direct_modules)
            self._observations[key] = self._observe_subjects(usage.subjects | options)
        return self._observations[key]

    def _observe_subjects(self, subjects: frozenset[Subject]) -> list[Observation]:
        known = {(ObservationKind.DISTRIBUTION, environment.PYTHON)}
        known.update((ObservationKind.LIBRARY_VARIABLES, name) for name in IMPLICIT_VARIABLES)
        observations = LibraryInputs(self._group.view).observe_subjects(subjects - known)
        return [pack_observations(observations)] if observations else []


def cache_library_states() -> None:
    """Read the metadata and state of the loaded libraries, so that forked processes need not."""
    install_import_file_hooks()
    take_imports()
    _get_task_options()
    watch_loaded_libraries()
    LibraryInputs(_library_view).observe_subjects(find_usage(list_libraries()).subjects)


def switch_library_view(view: View) -> list[str]:
    """Adopt the options of `view`. Return the variables that a loaded library read with other values."""
    global _library_view
    _get_task_options().adopt_options(view)
    previous, _library_view = _library_view, view
    names = list_changed_names(select_library_variables(previous), select_library_variables(view))
    subjects = find_usage(list_libraries()).subjects if names else ()
    inputs = LibraryInputs(view)
    read_names = (
        inputs.select_read_variables(*item, names) for item in subjects if item[0] in VARIABLE_KINDS
    )
    return sorted(set().union(*read_names))
