"""Capturing the modules that a cell used, and its dependencies on their state and on process settings."""

import itertools
import sys
from collections.abc import Callable

from msgspec.structs import replace

from recell.fingerprint.environment import get_environment
from recell.fingerprint.modules import is_local_module
from recell.formats.digest import hash_parts
from recell.formats.module_names import get_package
from recell.formats.trace import Observation, ObservationKind, View, compute_variant
from recell.libraries.packages import ENGINE_PACKAGES, is_audited
from recell.notebook.interpreter_state import InterpreterState
from recell.notebook.libraries.accessors import find_accessor_modules
from recell.notebook.libraries.changes import LibraryChanges
from recell.notebook.libraries.import_records import find_import_observations
from recell.notebook.libraries.imports import CellImports
from recell.notebook.libraries.local_modules import find_import_closure, hash_local_module
from recell.notebook.libraries.module_reads import ModuleReads
from recell.notebook.libraries.module_state import get_import_setting, get_input_setting, get_source_setting
from recell.notebook.libraries.names import get_library, is_trusted
from recell.notebook.libraries.replaced_variables import find_reading_packages
from recell.notebook.outputs import has_mime_type
from recell.notebook.process.background_work import BACKGROUND_WORK
from recell.notebook.process.library_options import NUMPY_ERROR_OPTIONS
from recell.notebook.process.settings import MODULE_PATH, UMASK, WORKING_DIRECTORY
from recell.notebook.process.warning_filters import WARNING_FILTERS
from recell.notebook.records import CONTINUED_CHECKPOINT, CellRecord, Message, Read, ReadKind
from recell.notebook.replay.lineage import (
    INTERPRETER,
    UNHASHED_CHANGE,
    LibraryUsage,
    classify_usage,
    extend_lineages,
    get_state_setting,
)
from recell.notebook.variables.access_tracker import AccessTracker
from recell.notebook.variables.capture import VariableChanges
from recell.notebook.variables.live_variables import is_tracked_name
from recell.tracing.environment.library_graph import (
    Subject,
    Usage,
    find_subpackages,
    find_usage,
    take_imports,
)
from recell.tracing.environment.library_inputs import LibraryInputs
from recell.tracing.environment.variables import get_variable_state
from recell.tracing.observations.resolution import Trace
from recell.tracing.options import monitor
from recell.tracing.options.configuration import list_configuration_subjects
from recell.tracing.recording.access_log import AccessLog

_ADAPTER_PREFIX = "recell.fingerprint.adapters."
# A task runs elsewhere, and an enumeration only provides constants.
_INERT_TYPE_NAMES = ("recell.Task", "enum.EnumType")


class CellLibraries:
    """Adds those dependencies to `reads`.

    `modules` are the modules that the cell could use, and `local_modules` those whose data it could change.
    `unsaved_changes` describes what only executing the cell in every run can restore.
    """

    def __init__(
        self,
        interpreter: InterpreterState,
        tracker: AccessTracker,
        changes: LibraryChanges,
        imports: CellImports,
        reads: set[Read],
        observed_imports: set[str],
    ) -> None:
        """`observed_imports` collects the results of `take_imports` for all instances of one cell."""
        self._interpreter, self._state = interpreter, interpreter.variables.state
        self._tracker, self._changes, self._imports, self._reads = tracker, changes, imports, reads
        self.unsaved_changes: list[str] = []
        self._observed_imports = observed_imports
        self._option_groups: set[str] = set()
        self._read_names = set(filter(is_tracked_name, tracker.reads))
        self.modules, self._imported_modules = self._find_used_modules()
        self.local_modules = set(filter(is_local_module, self.modules | self._imported_modules))

    def detect_plots(self, messages: list[Message]) -> bool:
        """Return whether the cell, which produced `messages`, could use matplotlib."""
        # pandas and xarray plot without a variable that references matplotlib. Every artist reads `rcParams`.
        has_plotted = has_mime_type(messages, "image/") or any(
            package == "matplotlib" for package, _ in list(monitor.read_options)
        )
        if has_plotted and "matplotlib" in sys.modules:
            self.modules.add("matplotlib")
        return "matplotlib" in get_environment(self.modules)

    def capture_settings(
        self, source: str, messages: list[Message], changes: VariableChanges
    ) -> dict[str, bytes]:
        """Return the settings that the cell `source` changed, apart from those of libraries' state."""
        for group in changes.groups:
            self.modules.update(*(variable.modules for variable in group.variables.values()))
        # The pickle of an array names only the adapter of numpy.
        libraries = {
            *get_environment(self.modules),
            *(name.removeprefix(_ADAPTER_PREFIX) for name in self.modules),
        }
        self._read_warning_settings(source, messages, "numpy" in libraries)
        return self._capture_process_settings(source, libraries)

    def capture_lineages(self, record: CellRecord) -> dict[str, bytes]:
        """Fill in how the cell of `record` may have changed libraries, and return their new settings."""
        module_patches = self._interpreter.modules.take_patches(self.local_modules)
        seen_changes, patches = self._changes.hash_changes(module_patches), self._changes.patches
        for name in (item.module for item in self._imports.imports if item.is_replayed):
            for library in {get_library(get_package(name)), *patches}:
                seen_changes.setdefault(library, hash_parts(name.encode()))
        written_packages = self._interpreter.libraries.internal_writes.list_changed_packages(record.is_cheap)
        seen_changes |= dict.fromkeys(map(get_library, written_packages), UNHASHED_CHANGE)
        usage = self._find_usage(record, seen_changes)
        read_settings, record.library_changes = classify_usage(usage, record.is_cheap)
        record.imports, record.callback_names = self._imports.imports, sorted(self._changes.global_names)
        record.is_setup = (
            INTERPRETER in seen_changes
            or bool(usage.suspected)
            or (
                record.is_cheap
                and bool(seen_changes)
                and any(map(is_audited, self._changes.list_packages() | written_packages))
            )
        )
        patch_digests = {get_state_setting(library): digest for library, digest in patches.items()}
        settings = extend_lineages(self._state.settings, patch_digests)
        self._reads.update(Read(ReadKind.SETTING, name) for name in (*read_settings, *settings))
        return settings | extend_lineages(self._state.settings | settings, record.library_changes)

    def add_module_reads(self, record: CellRecord, source: str) -> None:
        """Add the reads of local modules by the cell `source`, and the search paths of `record.imports`."""
        loads = self._interpreter.modules.loads
        if not (loads or self._imported_modules):
            return
        module_reads = ModuleReads(self._interpreter.process_settings, source, loads)
        read_names = module_reads.list_read_names(self._imported_modules)
        self._reads.update(Read(ReadKind.LOCAL_MODULE, name) for name in read_names)
        record.imports = [
            replace(item, search_path=module_reads.import_paths.get(item.module)) for item in record.imports
        ]

    def list_subjects(self) -> list[Subject]:
        """Return what the cell may have read through its libraries."""
        return list(self._find_library_usage(self.modules).subjects)

    def capture_import_inputs(
        self,
        record: CellRecord,
        log: AccessLog,
        trace: Trace,
        view: View,
        identity: Callable[[], list[bytes]],
    ) -> dict[str, bytes]:
        """Pass on what the cell's imports accessed, and return the settings of those of local modules.

        `identity()` stands for the files that the cell wrote before an import used them.
        """
        modules, records = self._interpreter.modules, self._interpreter.import_records
        observations, settings = find_import_observations(log, trace, view), {}
        for package in itertools.filterfalse(is_local_module, observations):
            records.add_observations(package, observations[package])
        if packages := set(itertools.filterfalse(is_local_module, log.output_importers)):
            self._changes.add_patch(packages, *identity())
        record.import_subjects = records.list_new_subjects(
            self._find_packages().union(observations), self._state
        )
        # The other data of a local module is compared, and saved like the notebook's variables.
        for name in filter(modules.has_resources, {load.name for load in modules.loads}):
            inputs = {
                item for item in trace.observations if item.kind is ObservationKind.ENVIRONMENT_VARIABLE
            }
            inputs |= observations.get(name, set())
            if parts := [
                *[compute_variant(sorted(inputs))] * bool(inputs),
                *(item for load in modules.loads if load.name == name for item in load.assigned_variables),
                *(identity() if name in log.output_importers else ()),
            ]:
                settings[get_input_setting(name)] = hash_parts(*parts)
        names = (self._state.settings | settings).keys() & map(get_input_setting, self.local_modules)
        self._reads.update(Read(ReadKind.SETTING, name) for name in names)
        return settings

    def add_observations(self, observations: set[Observation], view: View) -> list[Observation]:
        """Return the cell's traced `observations`, with the inputs that it used through its libraries."""
        usage, packages = self._find_library_usage(self.modules), self._find_packages()
        observations = self._interpreter.library_caches.inherit_observations(packages, observations, view)
        return [
            *observations.union(self._interpreter.import_records.list_observations(packages)),
            *self._capture_replaced_variables(view),
            *LibraryInputs(view).observe_subjects(
                usage.subjects | list_configuration_subjects(self._option_groups)
            ),
        ]

    def _find_packages(self) -> frozenset[str]:
        return self._find_library_usage(self.modules).packages.union(map(get_package, self.modules))

    def _find_used_modules(self) -> tuple[set[str], set[str]]:
        """Return the modules that the cell could use, and the local modules that it could have imported."""
        tracker = self._tracker
        accessor_modules = find_accessor_modules(tracker.attributes)
        accessor_packages = {get_package(name) for name in accessor_modules} - {"pandas", "xarray"}
        for action in self._state.imports:
            package, _, submodule = action.module.partition(".")
            if package in accessor_packages or submodule.rpartition(".")[2] in tracker.attributes:
                self._reads.add(Read(ReadKind.IMPORT, action.module))
        imported = {*tracker.imports, *self._interpreter.modules.loaded_names, *accessor_modules}
        modules = set(imported)
        for variable in filter(None, map(self._state.get_variable, self._read_names)):
            modules.update(variable.modules)
            if variable.has_notebook_code:
                imported.update(variable.modules)
        imported |= self._find_library_usage(modules).local_modules
        return modules, find_import_closure(imported)

    def _find_library_usage(self, modules: set[str]) -> Usage:
        self._observed_imports.update(
            name for importer, name in take_imports() if not importer.startswith("recell.")
        )
        subpackages = find_subpackages(modules, self._tracker.attributes)
        return find_usage(frozenset(modules | subpackages | self._observed_imports))

    def _find_usage(self, record: CellRecord, seen_changes: dict[str, bytes]) -> LibraryUsage:
        libraries, used_modules = self._interpreter.libraries, self._find_called_modules(record)
        imported_modules = self._observed_imports - self._tracker.imports
        opaque_packages = {
            package
            for package in libraries.find_packages_outside(
                used_modules | imported_modules, is_audited, self._tracker.uncalled_plugins
            )
            if libraries.watch.is_opaque(package) or self._interpreter.modules.is_opaque(package)
        }
        record.used_libraries = libraries.list_untrusted_libraries(
            used_modules | self._tracker.plugin_packages, self._tracker.uncalled_plugins
        )
        packages = (
            self._find_library_usage(self.modules).packages | self.local_modules | (self.modules & {"ctypes"})
        )
        record.is_random_fit = (
            record.has_unseeded_draws
            and not (opaque_packages or libraries.has_written_descriptor)
            and _has_watched_models(record, used_modules | self._tracker.plugin_packages)
        )
        reachable_packages = libraries.find_reachable_packages(packages, self._tracker.uncalled_plugins) | {
            "sys"
        }
        return LibraryUsage(
            set(map(get_library, reachable_packages)),
            seen_changes,
            set(map(get_library, opaque_packages | (used_modules & {"ctypes"}))),
            record.used_libraries,
            set(map(get_library, filter(is_trusted, reachable_packages))),
            set(map(get_library, libraries.internal_writes.suspected_packages if record.is_cheap else ())),
        )

    def _find_called_modules(self, record: CellRecord) -> set[str]:
        """Return the modules whose code the cell may have run here, and not only imported or submitted."""
        tracker = self._tracker
        variables = list(filter(None, map(self._state.get_variable, tracker.used_names & tracker.reads)))
        variables += [
            item
            for group in record.groups
            for name, item in group.variables.items()
            if name in tracker.used_names
        ]
        return tracker.used_packages.union(
            find_accessor_modules(tracker.attributes),
            *(variable.modules for variable in variables if variable.type_name not in _INERT_TYPE_NAMES),
        )

    def _read_warning_settings(self, source: str, messages: list[Message], uses_numpy: bool) -> None:
        """Ignoring warnings cannot affect a cell that showed none while none were ignored or raised."""
        settings = (WARNING_FILTERS, *[NUMPY_ERROR_OPTIONS] * uses_numpy)
        if (
            "warnings" in self.modules
            or any(message.content.get("name") == "stderr" for message in messages)
            or any(name.startswith(settings) for name in self._state.settings)
            or source.lstrip().startswith("%%capture")
        ):
            self._reads.update(Read(ReadKind.SETTING, setting) for setting in settings)

    def _capture_process_settings(self, source: str, libraries: set[str]) -> dict[str, bytes]:
        interpreter = self._interpreter
        settings = interpreter.process_settings.capture_changes(source, interpreter.assigned_environment)
        read_settings = {BACKGROUND_WORK, UMASK, WORKING_DIRECTORY}
        read_settings |= self._state.settings.keys() & {CONTINUED_CHECKPOINT}
        if (
            is_running := bool(interpreter.background_work.descriptions)
        ) or BACKGROUND_WORK in self._state.settings:
            settings[BACKGROUND_WORK] = b"running" if is_running else b""
        option_settings = interpreter.library_options.capture_changes(source, self.unsaved_changes.append)
        packages = self._find_library_usage(self.modules).packages | libraries
        self._option_groups = interpreter.library_options.list_used_groups(packages)
        read_settings |= self._option_groups
        if MODULE_PATH in settings or ("sys" in libraries and "path" in self._tracker.attributes):
            read_settings.add(MODULE_PATH)
        for item in interpreter.accumulated_states:
            changes, read_names = item.capture_changes()
            settings |= changes
            read_settings.update(read_names)
        for name in self._imported_modules & interpreter.modules.import_digests.keys():
            read_settings.add(get_import_setting(name))
            settings[get_import_setting(name)] = interpreter.modules.import_digests[name]
            read_settings.add(get_source_setting(name))
            settings[get_source_setting(name)] = hash_local_module(name)
        self._reads.update(Read(ReadKind.SETTING, name) for name in read_settings)
        return settings | option_settings

    def _capture_replaced_variables(self, view: View) -> list[Observation]:
        """Make the values that the cell replaced part of the state of the libraries that read them."""
        observations, inputs = set(), LibraryInputs(view)
        for variable in self._imports.replaced_variables:
            self._reads.add(Read(ReadKind.IMPORT))
            if packages := set(find_reading_packages(variable, inputs)):
                self._changes.add_patch(packages, variable.name.encode(), variable.state)
                state = get_variable_state(variable.name, view.environ)
                observations.add(Observation(ObservationKind.ENVIRONMENT_VARIABLE, variable.name, state))
        return list(observations)


def _has_watched_models(record: CellRecord, module_names: set[str]) -> bool:
    """Return whether each untrusted library named is fully watched, and `record` saved an object of it."""
    packages = set(itertools.filterfalse(is_trusted, map(get_package, module_names))) - ENGINE_PACKAGES
    variables = (
        item for group in record.groups if not group.has_errors() for item in group.variables.values()
    )
    # The watch leaves out the caches and the native state of an audited package.
    return not any(map(is_audited, packages)) and packages <= {
        get_package(item.type_name) for item in variables
    }
