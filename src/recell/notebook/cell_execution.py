"""Observing one execution of a cell, and turning what it read and changed into a cell record."""

import ast
import os
import sys
from dataclasses import dataclass, field
from typing import Any

from recell.fingerprint.environment import get_environment
from recell.fingerprint.modules import is_local_module
from recell.formats.errors import SerializationError
from recell.formats.trace import (
    FileEffect,
    Observation,
    ObservationKind,
    View,
)
from recell.notebook.access_tracker import AccessTracker
from recell.notebook.accessors import find_accessor_modules
from recell.notebook.background_work import BACKGROUND_WORK
from recell.notebook.called_modules import find_called_modules
from recell.notebook.cell_source import CellSource
from recell.notebook.dependencies import resolve_reads
from recell.notebook.external_variables import OPEN_FIGURES, PYPLOT, collect_external_values, get_open_figures
from recell.notebook.holders import HolderSearch
from recell.notebook.lazy_arrays import get_cached_digest, is_array_cache
from recell.notebook.library_options import NUMPY_ERROR_STATE, TASK_OPTION_READS
from recell.notebook.live_variables import is_tracked_name
from recell.notebook.local_modules import find_import_closure
from recell.notebook.module_state import get_import_setting
from recell.notebook.outputs import has_mime_type
from recell.notebook.process_settings import MODULE_PATH, WORKING_DIRECTORY, is_secret
from recell.notebook.records import (
    CellRecord,
    Dependency,
    IndexLink,
    Message,
    Read,
    ReadKind,
    get_owner_module,
)
from recell.notebook.replaced_variables import find_reading_packages
from recell.notebook.runtime import Runtime
from recell.notebook.setup_recorder import SetupRecorder, get_library_setting
from recell.notebook.setup_statements import PLOT_PACKAGES, SetupScope
from recell.notebook.state import State
from recell.notebook.temporary_directories import take_new_directories
from recell.notebook.variable_capture import VariableChanges, capture_variables
from recell.tracing.access_log import AccessLog
from recell.tracing.environment_variables import get_variable_state
from recell.tracing.file_digests import FileDigests
from recell.tracing.library_graph import Usage, find_subpackages, find_usage, take_imports
from recell.tracing.library_inputs import LibraryInputs
from recell.tracing.library_state.packages import get_package, is_audited
from recell.tracing.resolution import Trace, observe_location, resolve_trace

# Methods through which pandas and xarray use matplotlib without a variable that references it.
_PLOT_ATTRIBUTES = frozenset({"plot", "hist", "boxplot", "savefig"})


@dataclass
class CellCapture:
    """An executed cell before it is saved. `record` lacks its outputs, and `trace` its tasks."""

    record: CellRecord
    variables: VariableChanges
    trace: Trace
    messages: list[Message]
    effects: list[FileEffect] = field(default_factory=list)
    task_options: list[Dependency] = field(default_factory=list)


class CellExecution:
    """Starts observing a process that is synchronized with `state`, until `stop_observing`."""

    def __init__(self, runtime: Runtime, state: State, source: CellSource) -> None:
        self._runtime, self._state, self._source = runtime, state, source
        loaded_names, bound_names = source.predict_names()
        predicted_names = state.find_global_closure(loaded_names - bound_names, bound_names)
        state.wait_until_saved(predicted_names)
        runtime.variables.load_variables(predicted_names | state.list_library_classes())
        runtime.process_settings.take_snapshot()
        runtime.assigned_environment.clear()
        runtime.modules.record_initial_data()
        runtime.modules.loaded_names.clear()
        runtime.modules.reloaded_names.clear()
        self.tracker = AccessTracker(runtime.variables)
        self._setup = SetupRecorder(runtime.variables, runtime.libraries, self.tracker, source.digest)
        runtime.on_assignment = self._setup.record_assignment
        runtime.libraries.start_listening(self._setup)
        runtime.lazy_arrays.begin_cell()
        self.tracker.read_variables(runtime.background_work.exposed_names)
        self._reads: set[Read] = set()
        self._observed_imports: set[str] = set()
        take_imports()
        runtime.shell.namespace.set_listener(self.tracker)

    def prepare_statement(self, statement: ast.stmt) -> None:
        self._setup.prepare_statement(statement)

    def handle_statement(self, statement: ast.stmt) -> None:
        self._runtime.modules.record_initial_data()
        self._setup.record_imports(self.tracker.outer_imports)
        self._setup.record_statement(statement)

    def stop_observing(self) -> None:
        self._runtime.shell.namespace.set_listener(self._runtime.shell.passive_listener)
        if "get_ipython" in self.tracker.reads:
            self._runtime.libraries.watch_modules(["IPython"])
        if not {"__import__", "import_module"}.isdisjoint(self.tracker.reads | self.tracker.attributes):
            self._runtime.libraries.watch_modules(["sys"])
        if self._runtime.libraries.has_used_unaudited_package():
            self.tracker.read_variables(self._state.list_library_classes())
        self._runtime.libraries.stop_listening(commits_changes=not self._source.is_empty)

    def has_accessed_state(self) -> bool:
        variables = self._runtime.variables
        loaded = {
            (name, id(value))
            for name, value in variables.get_loaded_values().items()
            if not get_owner_module(name)
        }
        return (
            any(map(is_tracked_name, self.tracker.reads | self.tracker.writes))
            or bool(self._runtime.modules.reloaded_names or self._setup.settings)
            or loaded != {(name, id(value)) for name, value in variables.collect_namespace_values().items()}
        )

    def capture_cell(
        self, messages: list[Message], log: AccessLog | None, view: View, digests: FileDigests
    ) -> CellCapture:
        """Describe the cell, which produced `messages` and made the accesses in `log` under `view`."""
        runtime, tracker = self._runtime, self.tracker
        record = CellRecord(self._source.digest, volatile_reasons=self._find_volatile_reasons())
        runtime.modules.record_initial_data()
        self._setup.record_imports([*tracker.outer_imports, *runtime.modules.loaded_names])
        if self._source.is_empty:
            self._setup.commit_changes()
        # A job that is not listed has ended, so the variables that are captured next have its changes.
        background_work = runtime.background_work
        for job in (jobs := background_work.list_jobs()):
            tracker.read_variables(job.global_names)
            runtime.libraries.watch.mark_opaque(map(get_package, job.modules))
        read_names = set(filter(is_tracked_name, tracker.reads))
        search = HolderSearch(runtime.variables, self._setup, self._reads)
        holder_names = search.find_library_object_holders() - tracker.writes
        tracker.read_variables(holder_names)
        modules, imported_modules = self._find_used_modules(read_names)
        self._setup.record_local_modules(imported_modules)
        local_modules = {name for name in modules | imported_modules if is_local_module(name)}
        local_modules |= background_work.local_modules
        uses_plots = has_mime_type(messages, "image/") or not _PLOT_ATTRIBUTES.isdisjoint(tracker.attributes)
        if uses_plots and "matplotlib" in sys.modules:
            modules.add("matplotlib")

        uses_plots = "matplotlib" in get_environment(modules)
        if log is not None:
            # One batch can be hashed by the workers. Lazily opened datasets would ask file by file.
            digests.get_versions([item.subject for item in log.inputs if item.kind == ObservationKind.FILE])
        variables = self._capture_variables(read_names | holder_names, local_modules, uses_plots)
        if (
            holders := (
                search.find_definition_holders(variables) | search.find_index_holders(read_names, variables)
            )
            - tracker.writes
        ):
            # Each holder was saved with a copy of what the cell changed.
            tracker.read_variables(holders)
            tracker.writes |= {name for name in holders if not get_owner_module(name)}
            variables = self._capture_variables(
                set(filter(is_tracked_name, tracker.reads)), local_modules, uses_plots
            )
        source_names = [*sorted(tracker.reads), *sorted(variables.values.keys() - tracker.writes)]
        indexes = runtime.variables.indexes.link_groups(
            variables.groups, variables.indexes, self._state, source_names
        )
        record.cached_arrays = self._capture_array_caches(indexes, variables)
        record.volatile_reasons += background_work.capture_jobs(jobs, variables, self._state)
        for group in variables.groups:
            modules.update(*(variable.modules for variable in group.variables.values()))
        environment = get_environment(modules)
        self._capture_library_state(modules, read_names, variables)
        replaced_variables = self._capture_replaced_variables(view)
        self._read_warning_settings(messages, modules)
        record.settings = self._capture_settings({*environment, *modules}, imported_modules)
        record.volatile_reasons += [
            f"set the secret {name}" for name, value in record.settings.items() if is_secret(name, value)
        ]
        record.groups, record.deleted_names = variables.groups, variables.deleted_names
        record.setup, record.inherited_names = self._setup.actions, variables.inherited_names
        if paths := take_new_directories():
            record.temporary_directories, record.inherited_names = paths, []
        record.dependencies = resolve_reads(self._state, sorted(self._reads))

        printed = [item.content["text"].encode() for item in messages if item.content.get("name") == "stdout"]
        outputs = [*map(bytes, variables.pickles), *record.settings.values(), *printed]
        trace = resolve_trace(log, view, digests, outputs)
        values = runtime.variables.get_loaded_values() | variables.values
        observations, reasons = runtime.modules.inherit_cached_inputs(
            local_modules, values.values(), trace.observations, trace.volatile_reasons
        )
        observations = runtime.library_caches.inherit_observations(
            self._find_library_usage(modules).packages.union(map(get_package, modules)), observations, view
        )
        trace.observations = [
            *observations,
            *replaced_variables,
            *self._observe_process(modules, outputs, view),
        ]
        record.settings |= self._setup.add_inputs(observations)
        record.volatile_reasons += self._setup.volatile_reasons + sorted(reasons)
        return CellCapture(
            record, variables, trace, messages, task_options=resolve_reads(self._state, TASK_OPTION_READS)
        )

    def _find_volatile_reasons(self) -> list[str]:
        reasons = []
        if reloaded_names := self._runtime.modules.reloaded_names:
            reasons.append(f"reloaded module {', '.join(reloaded_names)}")
            variables = self._state.get_variables()
            names = {
                name for name in variables if not set(reloaded_names).isdisjoint(variables[name].modules)
            }
            self.tracker.read_variables(names)
            self.tracker.writes |= names
        return reasons

    def _capture_replaced_variables(self, view: View) -> list[Observation]:
        """Make the values that the cell replaced part of the state of the libraries that read them."""
        observations, inputs = set(), LibraryInputs(view)
        for variable in self._setup.replaced_variables:
            self._reads.add(Read(ReadKind.IMPORT))
            if packages := set(find_reading_packages(variable, inputs)):
                self._setup.extend_library_digests(packages, variable.name.encode(), variable.state)
                state = get_variable_state(variable.name, view.environ)
                observations.add(Observation(ObservationKind.ENVIRONMENT_VARIABLE, variable.name, state))
        return list(observations)

    def _read_warning_settings(self, messages: list[Message], modules: set[str]) -> None:
        """Ignoring warnings cannot affect a cell that showed none while none were ignored or raised."""
        settings = (SetupScope.WARNINGS.value, NUMPY_ERROR_STATE)
        if (
            "warnings" in modules
            or any(message.content.get("name") == "stderr" for message in messages)
            or any(setting in self._state.settings for setting in settings)
            or any("warnings" in action.packages for action in self._state.setup)
            or self._source.text.lstrip().startswith("%%capture")
        ):
            self._reads.update(Read(ReadKind.SETTING, setting) for setting in settings)

    def _capture_array_caches(
        self, indexes: dict[IndexLink, Any], changes: VariableChanges
    ) -> list[tuple[IndexLink, bytes]]:
        """Return the caches among `indexes` that the cell left filled. Depend on them if they mattered."""
        monitor = self._runtime.lazy_arrays
        caches = {link: index for link, index in indexes.items() if is_array_cache(index)}
        if earlier_names := {link.name for link in caches if link.is_earlier} & self.tracker.reads:
            new_names = changes.values.keys() - changes.inherited_names
            if shares_memory := monitor.is_memory_shared(changes.collect_object_ids(new_names)):
                changes.inherited_names = []  # A saved dataset lacks that memory, so rebasing would lose it.
            if shares_memory or not all(link.is_earlier for link in caches) or monitor.is_cell_dependent():
                self._reads.update(Read(ReadKind.CACHED_ARRAYS, name) for name in earlier_names)
        return [
            (link, digest)
            for link, cache in caches.items()
            if (digest := get_cached_digest(cache)) and (monitor.is_requested(cache) or not link.is_earlier)
        ]

    def _capture_library_state(
        self, modules: set[str], read_names: set[str], changes: VariableChanges
    ) -> None:
        """Depend on the state of the libraries that `modules` use, and complete the setup."""
        packages = self._runtime.libraries.find_reachable_packages(self._find_library_usage(modules).packages)
        self._reads.update(
            Read(ReadKind.SETTING, get_library_setting(package)) for package in packages - PLOT_PACKAGES
        )
        variables = {name: item for name in read_names if (item := self._state.get_variable(name))}
        variables.update(item for group in changes.groups for item in group.variables.items())
        called_modules = self._observed_imports - self.tracker.imports
        if "ctypes" in modules or not all(map(is_audited, packages.union(map(get_package, modules)))):
            called_modules |= find_called_modules(self._setup.statements, read_names, variables)
        self._setup.complete_actions(
            called_modules,
            self._runtime.modules.is_opaque,
            any(group.has_errors() for group in changes.groups),
        )

    def _find_used_modules(self, read_names: set[str]) -> tuple[set[str], set[str]]:
        """Return the modules that the cell could use, and the local modules that it could have imported."""
        tracker = self.tracker
        accessor_modules = find_accessor_modules(tracker.attributes)
        accessor_packages = {name.partition(".")[0] for name in accessor_modules} - {"pandas", "xarray"}
        for action in self._state.setup:
            package, _, submodule = action.module.partition(".")
            if package in accessor_packages or submodule.rpartition(".")[2] in tracker.attributes:
                self._reads.add(Read(ReadKind.IMPORT, action.module))
        imported = {*tracker.imports, *self._runtime.modules.loaded_names, *accessor_modules}
        modules = set(imported)
        for variable in filter(None, map(self._state.get_variable, read_names)):
            modules.update(variable.modules)
            if variable.has_notebook_code:
                imported.update(variable.modules)
        imported |= self._find_library_usage(modules).local_modules
        closure = find_import_closure(imported)
        search_path = self._runtime.process_settings.describe_search_path() if closure else ""
        self._reads.update(Read(ReadKind.LOCAL_MODULE, f"{name} {search_path}".rstrip()) for name in closure)
        return modules, closure

    def _find_library_usage(self, modules: set[str]) -> Usage:
        self._observed_imports.update(
            name for importer, name in take_imports() if not importer.startswith("recell.")
        )
        subpackages = find_subpackages(modules, self.tracker.attributes)
        return find_usage(frozenset(modules | subpackages | self._observed_imports))

    def _capture_variables(
        self, read_names: set[str], local_modules: set[str], uses_plots: bool
    ) -> VariableChanges:
        state, runtime, tracker = self._state, self._runtime, self.tracker
        external_values = collect_external_values(local_modules)
        owner_modules = {name for name in local_modules if name in sys.modules}
        if uses_plots:
            owner_modules.add(PYPLOT)
            if get_open_figures() or OPEN_FIGURES in state.bindings:
                external_values[OPEN_FIGURES] = get_open_figures()
        read_names = read_names | {name for name in state.bindings if get_owner_module(name) in owner_modules}
        changes = capture_variables(
            runtime.variables, read_names, tracker.writes, external_values, runtime.modules.initial_digests
        )
        bound_names = sorted(read_names & state.bindings.keys())
        self._reads.update(
            (Read(ReadKind.VALUE, name) for name in read_names),
            (Read(ReadKind.PRESENCE, name) for name in tracker.probes - read_names if is_tracked_name(name)),
            (Read(ReadKind.NAMES, name) for name in [*owner_modules, *[""] * tracker.lists_names]),
            (
                Read(ReadKind.ALIASES, name)
                for name in bound_names
                if state.bindings[name] in changes.mutated_bindings
            ),
            [Read(ReadKind.SHARING, " ".join(bound_names))] * (len(bound_names) > 1),
        )
        return changes

    def _capture_settings(self, libraries: set[str], imported_modules: set[str]) -> dict[str, bytes]:
        runtime = self._runtime
        settings = runtime.process_settings.capture_changes(self._source.text, runtime.assigned_environment)
        read_settings = {BACKGROUND_WORK, WORKING_DIRECTORY, SetupScope.PROCESS.value}
        if (
            is_running := bool(runtime.background_work.descriptions)
        ) or BACKGROUND_WORK in self._state.settings:
            settings[BACKGROUND_WORK] = b"running" if is_running else b""
        read_settings.update(runtime.library_options.list_used_settings(libraries, self.tracker.attributes))
        cumulative_settings = {}
        try:
            cumulative_settings = runtime.library_options.capture_changes()
        except SerializationError as error:
            self._setup.record_unrestorable_change(f"set a library option that cannot be saved ({error})")
        cumulative_settings |= self._setup.settings
        read_settings.update(cumulative_settings)
        if "matplotlib" in libraries:
            read_settings.add(SetupScope.PLOTS.value)
        if MODULE_PATH in settings or ("sys" in libraries and "path" in self.tracker.attributes):
            read_settings.add(MODULE_PATH)
        for random_state in runtime.random_states:
            changes, is_read = random_state.capture_changes()
            settings |= changes
            read_settings.update([random_state.setting] * is_read)
        for name in imported_modules & runtime.modules.import_digests.keys():
            read_settings.add(get_import_setting(name))
            settings[get_import_setting(name)] = runtime.modules.import_digests[name]
        self._reads.update(Read(ReadKind.SETTING, name) for name in read_settings)
        return dict(sorted((settings | cumulative_settings).items()))

    def _observe_process(self, modules: set[str], outputs: list[bytes], view: View) -> list[Observation]:
        """Return the inputs that the cell used without a traced access."""
        observations = [
            Observation(ObservationKind.ENVIRONMENT_VARIABLE, "TZ", get_variable_state("TZ", view.environ))
        ]
        observations += LibraryInputs(view).observe_subjects(self._find_library_usage(modules).subjects)
        directory = os.fsencode(view.directory)
        if view.directory not in self._source.text and any(directory in output for output in outputs):
            observations.append(observe_location(view))
        return observations
