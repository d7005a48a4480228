"""Observing one execution of a cell, and turning what it read and changed into a cell record."""

import ast
import math
import os
from contextlib import AbstractContextManager
from dataclasses import dataclass, field

from msgspec.structs import replace

from recell.client.dask.dataframe_caches import clear_dataframe_caches
from recell.client.dask.held_leases import held_leases
from recell.fingerprint.files import get_file_states
from recell.formats.context_variables import use_value
from recell.formats.module_names import get_package
from recell.formats.stopwatch import preparation_time
from recell.formats.trace import FileEffect, Observation, ObservationKind, View, compute_variant
from recell.formats.volatility import VolatileKind, VolatileReason, sort_reasons
from recell.notebook.cell_source import CELL_VERSION, CellSource
from recell.notebook.dependencies import resolve_reads
from recell.notebook.interpreter_state import InterpreterState
from recell.notebook.interrupts import record_interrupts
from recell.notebook.libraries.cell_libraries import CellLibraries
from recell.notebook.libraries.changes import LibraryChanges
from recell.notebook.libraries.held_objects import capture_library_objects
from recell.notebook.libraries.imports import CellImports
from recell.notebook.libraries.module_state import has_module_path, iterate_nearby_paths
from recell.notebook.libraries.pending_imports import expand_library_imports
from recell.notebook.process.known_text import CellInputs, cell_inputs, is_known_text
from recell.notebook.process.random_state import take_unseeded_draws
from recell.notebook.process.settings import list_unsaved_variables
from recell.notebook.records import STARTUP_CODE, CellRecord, Message, Read, ReadKind
from recell.notebook.replay.interrupted_cell import InterruptedCell
from recell.notebook.replay.lineage import MAX_CHEAP_DURATION
from recell.notebook.replay.nested_reads import predict_nested_reads
from recell.notebook.replay.temporary_names import take_drawn_names, take_kept_root
from recell.notebook.state import State
from recell.notebook.variables.access_tracker import AccessTracker
from recell.notebook.variables.capture import VariableChanges
from recell.notebook.variables.cell_variables import CellVariables
from recell.notebook.variables.live_variables import is_tracked_name
from recell.tracing.environment.library_graph import Subject, take_imports
from recell.tracing.environment.variables import get_variable_state
from recell.tracing.files.digests import FileDigests
from recell.tracing.hooks.faults import fault_reasons
from recell.tracing.library_state.plugins import PluginCalls
from recell.tracing.locations.paths import iterate_ancestors
from recell.tracing.observations.identity import observe_outer_paths
from recell.tracing.observations.resolution import Trace, observe_location, resolve_trace
from recell.tracing.outputs.private_files import withhold_private_files
from recell.tracing.recording.access_log import AccessLog
from recell.tracing.scope import state as tracing_state

# A kernel replays a cell that took fewer seconds than this in case it is needed, to spare the user a restart.
MAX_SPECULATIVE_DURATION = 10.0

# Such code is not traced, so a cell that uses what it left in a cache is volatile too.
_RAN_BETWEEN_CELLS = "ran between cells"
_CONTENT_KINDS = (ObservationKind.FILE, ObservationKind.ENVIRONMENT_VARIABLE, ObservationKind.URL)


@dataclass
class CellCapture:
    """An executed cell before it is saved. `record` lacks its outputs, and `trace` its tasks."""

    record: CellRecord
    variables: VariableChanges
    trace: Trace
    messages: list[Message]
    initial_state: State
    effects: list[FileEffect] = field(default_factory=list)


class CellExecution:
    """Starts observing a process that is synchronized with `state`, until `stop_observing`."""

    def __init__(self, interpreter: InterpreterState, state: State, source: CellSource) -> None:
        self._interpreter, self._state, self._source = interpreter, state, source
        record_interrupts()
        read_names = source.predict_reads()
        predicted_names = state.find_global_closure(read_names, source.predict_names()[1] - read_names)
        interpreter.replayer.deferred_failures.clear()
        state.wait_until_saved(predicted_names)
        if interpreter.replayer.has_pending_changes(state):
            interpreter.replayer.replay_cells(
                state,
                settings=interpreter.libraries.list_lineages(expand_library_imports(source.list_imports())),
            )
        interpreter.variables.load_variables(predicted_names | state.list_library_classes())
        self._prepare_nested_reads()
        interpreter.process_settings.take_snapshot()
        interpreter.assigned_environment.clear()
        interpreter.modules.record_initial_data()
        interpreter.modules.loaded_names.clear()
        interpreter.modules.loads.clear()
        interpreter.modules.reloaded_names.clear()
        self.tracker = AccessTracker(interpreter.variables)
        self._duration = 0.0
        self._plugin_calls = PluginCalls()
        self._changes = LibraryChanges(interpreter.libraries.objects, interpreter.shell.namespace.globals)
        interpreter.running_cell = (
            None if source.is_empty else InterruptedCell(interpreter.shell, self._changes)
        )
        self._imports = CellImports(state, interpreter.libraries, self._changes, interpreter.process_settings)
        interpreter.on_assignment = self._imports.record_assignment
        interpreter.libraries.start_listening(self._changes)
        interpreter.libraries.internal_writes.begin_cell()
        interpreter.libraries.has_written_descriptor = False
        interpreter.lazy_arrays.begin_cell()
        self._observed_imports: set[str] = set()
        clear_dataframe_caches()
        held_leases.take_volatile_reasons()
        self.tracker.read_variables(interpreter.background_work.exposed_names)
        take_imports()
        take_unseeded_draws()
        take_drawn_names()
        take_kept_root()
        self._earlier_fault_count = len(fault_reasons)
        self.faults: list[VolatileReason] = []
        interpreter.shell.namespace.set_listener(self.tracker)
        self._start_time = preparation_time.read_clock()

    def _prepare_nested_reads(self) -> None:
        """Replay for the cell's own functions. A failure matters only if the cell then reads the variable."""
        interpreter, state, replayer = self._interpreter, self._state, self._interpreter.replayer
        unconditional_names, conditional_names = predict_nested_reads(self._source, state)
        if unconditional_names:
            state.wait_until_saved(unconditional_names)
            with replayer.defer_failure():
                interpreter.variables.load_variables(unconditional_names)
        for name in sorted(filter(state.bindings.__contains__, conditional_names)):
            binding = state.bindings[name]
            modules = {module for item in binding.group.variables.values() for module in item.modules}
            settings = (
                interpreter.libraries.list_lineages(modules) if replayer.has_pending_changes(state) else ()
            )
            if replayer.needs_cheap_replay(state, binding, settings):
                with replayer.defer_failure():
                    interpreter.variables.load_variables([name])

    def prepare_statement(self, statement: ast.stmt) -> AbstractContextManager[None]:
        return self._interpreter.freezer.prepare_statement(statement)

    def finish_statement(self) -> None:
        self._interpreter.modules.record_initial_data()
        self._imports.record_imports(self.tracker.outer_imports)

    def measure_cost(self, has_pending_tasks: bool) -> None:
        """Is called when the wait for the cell's tasks ends."""
        self._duration = math.inf if has_pending_tasks else preparation_time.read_clock() - self._start_time

    def stop_observing(self) -> None:
        self.faults = list(dict.fromkeys(fault_reasons[self._earlier_fault_count :]))
        self._interpreter.running_cell = None
        self._interpreter.replayer.deferred_failures.clear()
        self._interpreter.shell.namespace.remove_traps()
        self._interpreter.shell.namespace.set_listener(self._interpreter.shell.passive_listener)
        if "get_ipython" in self.tracker.reads:
            self._interpreter.libraries.watch_modules(["IPython"])
        if not {"__import__", "import_module"}.isdisjoint(self.tracker.reads | self.tracker.attributes):
            self._interpreter.libraries.watch_modules(["sys"])
        if self._interpreter.libraries.has_used_unaudited_package():
            self.tracker.read_variables(self._state.list_library_classes())
        self._interpreter.libraries.stop_listening(commits_changes=not self._source.is_empty)
        namespace = self._interpreter.shell.namespace
        read_values = [
            (self._state.get_variable(name), namespace.get(name)) for name in list(self.tracker.reads)
        ]
        self._interpreter.libraries.internal_writes.end_cell(read_values)
        self.tracker.uncalled_plugins = self._plugin_calls.find_uncalled_plugins()

    def list_library_subjects(self) -> list[Subject]:
        """As `CellLibraries.list_subjects`, for the stopped cell before its capture."""
        return CellLibraries(
            self._interpreter, self.tracker, self._changes, self._imports, set(), self._observed_imports
        ).list_subjects()

    def has_accessed_state(self) -> bool:
        return (
            any(map(is_tracked_name, self.tracker.reads | self.tracker.writes))
            or bool(
                self._interpreter.modules.reloaded_names
                or self._changes.patches
                or self._changes.list_packages()
            )
            or bool(self.tracker.imports)
            or self._interpreter.variables.has_rebound_names()
        )

    def capture_cell(
        self, messages: list[Message], log: AccessLog | None, view: View, digests: FileDigests
    ) -> CellCapture:
        """Describe the cell, which produced `messages` and made the accesses in `log` under `view`."""
        interpreter, tracker = self._interpreter, self.tracker
        record = CellRecord(
            self._source.digest, volatile_reasons=self._find_volatile_reasons(), cell_version=CELL_VERSION
        )
        record.is_cheap, record.has_unseeded_draws = (
            self._duration < MAX_CHEAP_DURATION,
            take_unseeded_draws(),
        )
        record.temporary_names = take_drawn_names()
        record.has_result = any(message.type == "execute_result" for message in messages)
        interpreter.modules.record_initial_data()
        self._imports.record_imports([*tracker.outer_imports, *interpreter.modules.loaded_names])
        if self._source.is_empty:
            self._changes.commit_changes()
        # A job that is not listed has ended, so the variables that are captured next have its changes.
        background_work = interpreter.background_work
        for job in (jobs := background_work.list_jobs()):
            tracker.read_variables(job.global_names)
            interpreter.libraries.watch.mark_opaque(map(get_package, job.modules))
        if log is not None:
            # One batch can be checked by the workers. Lazily opened datasets would ask file by file.
            get_file_states([item.subject for item in log.inputs if item.kind == ObservationKind.FILE])

        reads = {Read(ReadKind.SETTING, STARTUP_CODE)}
        libraries = CellLibraries(
            interpreter, tracker, self._changes, self._imports, reads, self._observed_imports
        )
        variables = CellVariables(
            interpreter, tracker, reads, libraries.unsaved_changes.append, libraries.modules
        ).capture_changes(
            record, libraries.local_modules | background_work.local_modules, libraries.detect_plots(messages)
        )
        record.volatile_reasons += map(
            VolatileReason, background_work.capture_jobs(jobs, variables, self._state)
        )
        read_variables = filter(None, map(self._state.get_variable, tracker.reads))
        previews = " ".join([*(item.preview for item in read_variables), *variables.format_plain_values()])
        uses_module_inputs = bool(libraries.local_modules) and self._state.has_import_inputs()
        inputs = (
            None
            if self._source.is_empty
            else CellInputs(log or AccessLog(), view, previews, uses_module_inputs)
        )
        with use_value(cell_inputs, inputs):
            settings = libraries.capture_settings(self._source.text, messages, variables)
        printed = [item.content["text"].encode() for item in messages if item.content.get("name") == "stdout"]
        outputs = [*map(bytes, variables.pickles.values()), *settings.values(), *printed]
        record.temporary_root = take_kept_root(outputs)
        trace = resolve_trace(log, view, digests, outputs)
        known_source = f"{self._source.text} {previews}".replace("\\n", "\n").replace("\\t", "\t")
        with use_value(cell_inputs, inputs):
            withhold_private_files(trace, view, lambda text: is_known_text(text, known_source))
        import_input_settings = libraries.capture_import_inputs(
            record, log or AccessLog(), trace, view, lambda: self._identify_inputs(trace)
        )
        reasons = self._add_untraced_inputs(trace, libraries, variables, outputs, view)
        self._add_module_paths(record, trace, libraries, variables, view)

        if libraries.unsaved_changes:
            self._changes.add_patch(["sys"], *self._identify_inputs(trace))
        record.settings = dict(
            sorted((settings | import_input_settings | libraries.capture_lineages(record)).items())
        )
        libraries.add_module_reads(record, self._source.text)
        variables.trees += capture_library_objects(
            record,
            self._state,
            interpreter.libraries.objects,
            self._changes.list_changed_nodes(),
            interpreter.shell.namespace.globals,
        )
        if record.used_libraries and MAX_CHEAP_DURATION <= self._duration < MAX_SPECULATIVE_DURATION:
            record.is_replayed_early = any(group.has_errors() for group in record.groups)
        record.dependencies = resolve_reads(
            self._state, sorted(reads), interpreter.process_settings.get_search_base()
        )
        redact_variables = interpreter.process_settings.redact_variables
        with use_value(cell_inputs, inputs):
            record.imports = [
                replace(item, environment=redact_variables(item.environment, self._source.text))
                for item in record.imports
            ]
        import_settings = [setting for item in record.imports for setting in item.environment]
        record.volatile_reasons += [
            VolatileReason(name, VolatileKind.UNSAVED_VARIABLE)
            for name in list_unsaved_variables([*settings.items(), *import_settings])
        ]
        record.volatile_reasons += [
            VolatileReason(f"used module {name}, whose import gave other data in this process")
            for name in interpreter.modules.list_changed_modules(
                libraries.local_modules, self._state.settings
            )
            if name not in interpreter.modules.reloaded_names
        ]
        record.volatile_reasons += [*map(VolatileReason, libraries.unsaved_changes), *sort_reasons(reasons)]
        return CellCapture(record, variables, trace, messages, self._state)

    def _identify_inputs(self, trace: Trace) -> list[bytes]:
        """Return the identity of a change that cannot be hashed: the cell's source and all that it read."""
        variables = filter(None, map(self._state.get_variable, sorted(self.tracker.reads)))
        inputs = compute_variant(item for item in trace.observations if item.kind in _CONTENT_KINDS)
        return [self._source.digest, inputs, *(variable.get_content_digest() for variable in variables)]

    def _add_untraced_inputs(
        self,
        trace: Trace,
        libraries: CellLibraries,
        variables: VariableChanges,
        outputs: list[bytes],
        view: View,
    ) -> set[VolatileReason]:
        """Add to `trace` what the cell used without a traced access. Return all of its volatile reasons."""
        values = [*self._interpreter.variables.list_callables(), *variables.values.values()]
        observations, reasons = self._interpreter.modules.inherit_cached_inputs(
            libraries.local_modules,
            values,
            trace.observations,
            [
                *trace.volatile_reasons,
                *self.faults,
                *[VolatileReason(_RAN_BETWEEN_CELLS)] * self._source.is_empty,
            ],
        )
        time_zone = Observation(
            ObservationKind.ENVIRONMENT_VARIABLE, "TZ", get_variable_state("TZ", view.environ)
        )
        trace.observations = [*libraries.add_observations(observations, view), time_zone]
        directory = os.fsencode(view.directory)
        if view.directory not in self._source.text and any(directory in output for output in outputs):
            trace.observations.append(observe_location(view))
        return reasons

    def _add_module_paths(
        self,
        record: CellRecord,
        trace: Trace,
        libraries: CellLibraries,
        variables: VariableChanges,
        view: View,
    ) -> None:
        """Add to `trace` the inputs of the paths in `variables` that may stem from a module's `__file__`."""
        if (location := observe_location(view)) in trace.observations:
            return
        pickles = variables.pickles
        if view.directory not in self._source.text and has_module_path(
            map(bytes, pickles.values()), view.directory
        ):
            trace.observations.append(location)
            record.module_path_names = sorted(
                name
                for name, pickle in pickles.items()
                if any(iterate_nearby_paths([bytes(pickle)], view.directory))
            )
        elif tracing_state.has_module_location and libraries.local_modules:
            paths = set(iterate_nearby_paths(map(bytes, pickles.values()), view.directory))
            trace.observations += observe_outer_paths(paths, view)
            if any(
                path not in self._source.text
                for path in paths.intersection(iterate_ancestors(view.directory))
            ):
                trace.observations.append(observe_location(view))

    def _find_volatile_reasons(self) -> list[VolatileReason]:
        reasons = list(map(VolatileReason, held_leases.take_volatile_reasons()))
        if reloaded_names := self._interpreter.modules.reloaded_names:
            reasons.append(VolatileReason(f"reloaded module {', '.join(dict.fromkeys(reloaded_names))}"))
            variables = self._state.get_variables()
            names = {
                name for name in variables if not set(reloaded_names).isdisjoint(variables[name].modules)
            }
            self.tracker.read_variables(names)
            self.tracker.writes |= names
        return reasons
