"""Bringing this process to a state: its imports, its settings and the replays that code needs."""

import contextlib
import functools
import os
import sys
import threading
import traceback
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FunctionType
from typing import Any, Protocol

from recell.fingerprint.modules import is_user_module
from recell.fingerprint.variables import set_variable_resolver
from recell.formats.content import ContentStore
from recell.formats.digest import hash_parts
from recell.formats.errors import SerializationError
from recell.formats.module_names import get_package
from recell.formats.stopwatch import preparation_time
from recell.libraries.core import is_core
from recell.libraries.packages import ENGINE_PACKAGES
from recell.libraries.patching import patch_function
from recell.libraries.plugins import PLUGIN_SELECTORS
from recell.notebook.events import EventSink
from recell.notebook.held_files import FileHolders
from recell.notebook.interrupts import defer_first_interrupt
from recell.notebook.ipython.tracked_shell import TrackedShell
from recell.notebook.libraries.accessors import find_accessor_modules, find_pending_accessor_modules
from recell.notebook.libraries.deferred_imports import DeferredImports
from recell.notebook.libraries.frozen_libraries import LibraryFreezer
from recell.notebook.libraries.import_records import ImportRecords
from recell.notebook.libraries.imports import has_pending_local_imports, list_repeated_imports, repeat_import
from recell.notebook.libraries.internal_writes import FUNCTION_EVENTS, FUNCTION_FIELDS
from recell.notebook.libraries.local_modules import can_look_up_modules
from recell.notebook.libraries.module_state import ModuleState
from recell.notebook.libraries.shell_settings import read_interpreter_settings, read_shell_settings
from recell.notebook.libraries.tracker import LibraryTracker, RepeatedImports
from recell.notebook.process.background_work import BackgroundWork
from recell.notebook.process.library_options import LibraryOptions
from recell.notebook.process.log_paths import LogPaths
from recell.notebook.process.plot_backend import PlotBackend
from recell.notebook.process.random_state import create_random_states
from recell.notebook.process.settings import ProcessSettings
from recell.notebook.process.warning_filters import WarningFilters
from recell.notebook.records import CONTINUED_CHECKPOINT
from recell.notebook.replay.errors import ReplayError, record_engine_errors
from recell.notebook.replay.interrupted_cell import InterruptedCell
from recell.notebook.replay.isolation import convert_failure, execute_in_isolation
from recell.notebook.replay.lineage import get_use_setting
from recell.notebook.replay.replayer import Replayer
from recell.notebook.replay.temporary_names import install_name_hooks
from recell.notebook.restored_datasets import unlink_listeners, write_listeners
from recell.notebook.state import Binding, Origin, State
from recell.notebook.temporary_directories import register_directory_reducer
from recell.notebook.variables.access_tracker import AccessTracker
from recell.notebook.variables.bytecode import find_code_names
from recell.notebook.variables.lazy_arrays import LazyArrayMonitor, fill_cache, is_filled
from recell.notebook.variables.live_variables import GroupValues, LiveVariables
from recell.notebook.variables.value_description import search_references
from recell.tracing.environment.variables import copy_environ, is_session_variable
from recell.tracing.hooks.audit_events import set_audit_handler
from recell.tracing.hooks.callers import is_library_import, is_user_call
from recell.tracing.hooks.patching import Function, wrap_function, wrap_permanently
from recell.tracing.library_state.library_caches import LibraryCaches
from recell.tracing.library_state.owners import find_defining_package
from recell.tracing.scope import is_recording, mark_volatile, suspend_tracing

_FORWARDING_MODULES = frozenset(
    {
        __name__,
        ModuleState.__module__,
        "os",
        "pydoc",
        "recell.libraries.patching",
        "recell.tracing.library_state.setter_calls",
    }
)
# These modules execute code only in namespaces of their own.
_CODE_GENERATORS = frozenset({"importlib._bootstrap", "_frozen_importlib", "collections", "dataclasses"})


class AccumulatedState(Protocol):
    """Process state such as a random generator."""

    def apply_settings(self, settings: dict[str, bytes]) -> None: ...

    def use_settings(self, settings: dict[str, bytes]) -> contextlib.AbstractContextManager[None]:
        """Apply `settings` temporarily, leaving no trace."""

    def capture_changes(self) -> tuple[dict[str, bytes], set[str]]:
        """Return the changed settings, and the names of those whose earlier value had an effect."""


class InterpreterState:
    """There is one per process, created when the first cell has to execute, or by a preload server.

    Only `preload_modules` may precede `attach_run`. Calls build up the settings `accumulated_states`.
    `assigned_environment` has the environment variables that a cell set, and whether its own code did.
    `on_assignment` is called before it sets one that libraries may depend on.
    """

    def __init__(
        self, shell: TrackedShell, directory: str, process_settings: ProcessSettings, is_interactive: bool
    ) -> None:
        self.shell = shell
        self.process_settings = process_settings
        self.running_cell: InterruptedCell | None = None
        self.find_unused_settings: Callable[[Origin, list[str]], set[str]] = lambda origin, names: set()
        self.imports = DeferredImports(lambda: self.freezer.prepare_deferred_import())
        self.variables = self.create_variables()
        self.replayer = Replayer(
            self.variables,
            functools.partial(execute_in_isolation, self, self._isolate_replay),
            lambda event: self._emit(event),
            is_interactive,
        )
        self.freezer: LibraryFreezer = LibraryFreezer(self.variables.collect_namespace_values)
        self.modules = ModuleState(
            shell.namespace.globals,
            directory,
            lambda: self.process_settings.describe_search_path(),
            self._load_module_holders,
            self._hash_assigned_variables,
        )
        self.library_options = LibraryOptions(shell.namespace.globals)
        self._random_states = create_random_states()
        self.accumulated_states: list[AccumulatedState] = [
            *self._random_states,
            WarningFilters(shell.namespace.globals),
            LogPaths(directory),
        ]
        self.assigned_environment: dict[str, bool] = {}
        self.on_assignment: Callable[[str], None] = lambda name: None
        self.lazy_arrays = LazyArrayMonitor(self.variables.indexes.has_array_caches)
        self.background_work = BackgroundWork()
        self.variables.thread_names = self.background_work.thread_names
        self.libraries = LibraryTracker(self.modules.record_initial_data)
        self.accumulated_states.append(PlotBackend(self.libraries.watch))
        self.library_caches = LibraryCaches(self.libraries.watch)
        self.import_records = ImportRecords()
        self.restore_import_records: Callable[[Origin], None] = lambda origin: None
        self._prepared_origins: set[Origin] = set()
        self._exit_handler_names: set[str] = set()
        set_variable_resolver(self._resolve_variable)
        register_directory_reducer()
        install_name_hooks()
        self._install_hooks(directory)

    def attach_run(
        self,
        store: ContentStore,
        process_settings: ProcessSettings,
        isolate_files: Callable[[Origin], contextlib.AbstractContextManager[None]],
        isolate_imports: Callable[[Origin], contextlib.AbstractContextManager[None]],
        emit: EventSink,
    ) -> None:
        """A cell is replayed inside `isolate_files(origin)`, and imports inside `isolate_imports(origin)`."""
        self.store, self.process_settings = store, process_settings
        self._isolate_files: Callable[[Origin], contextlib.AbstractContextManager[None]] = isolate_files
        self._isolate_imports = isolate_imports
        self._emit: EventSink = emit
        self.libraries.watch.add_probe("IPython", functools.partial(read_shell_settings, self.shell))
        self.libraries.watch.add_probe("IPython", read_interpreter_settings)
        self.background_work.record_engine_threads()

    def preload_modules(
        self, names: Iterable[str], *contexts: contextlib.AbstractContextManager[None]
    ) -> None:
        """Perform deferred imports inside `contexts`, as `synchronize_process` would for restored cells."""
        listener = RepeatedImports(self.libraries.objects)
        with (
            self.shell.mute_outputs(),
            self.libraries.use_listener(listener),
            contextlib.ExitStack() as stack,
        ):
            for context in contexts:
                stack.enter_context(context)
            for name in names:
                self.imports.preload_module(name)

    def synchronize_process(self, state: State) -> None:
        """Repeat the imports and setup of the cells that were restored, and apply the settings of `state`."""
        if state is not self.variables.state:
            self.replayer.retain_inputs(state)
        self.variables.activate_state(state)
        origins = [origin for origin in state.library_origins if origin not in self._prepared_origins]
        if origins:
            self._prepare_libraries(origins)
        self.modules.record_initial_data()
        self.library_options.apply_settings(state.settings, resets_options=bool(origins))
        self.variables.load_variables(state.external_names)
        for item in self.accumulated_states:
            item.apply_settings(state.settings)

    def prepare_exit(self, state: State) -> None:
        """Load the variables of `state` that exit handlers read. The store is closed before they run."""
        if self._exit_handler_names:
            self.synchronize_process(state)
            self.variables.load_variables(state.find_global_closure(self._exit_handler_names))

    def adopt_values(self, origin: Origin, state: State, values: GroupValues) -> None:
        """Continue from `state` after the cell `origin`, which executed in this process and made `values`."""
        self._prepared_origins.add(origin)
        self.variables.activate_state(state, values)

    def prepare_use(self, state: State, bindings: list[Binding], module_names: set[str]) -> None:
        if not (bindings or module_names):
            return
        with preparation_time, record_engine_errors():
            with defer_first_interrupt():
                self.imports.complete_imports(module_names)
                self.libraries.watch_modules(module_names)
            has_pending_changes = self.replayer.has_pending_changes(state)
            if has_pending_changes or any(map(state.is_unsaved, bindings)):
                with suspend_tracing():
                    settings = self.libraries.list_lineages(module_names) if has_pending_changes else ()
                    self.replayer.replay_cells(state, bindings, settings)
            tracker = self.shell.namespace.listener
            packages = set(map(get_package, module_names)) - ENGINE_PACKAGES
            if isinstance(tracker, AccessTracker) and not all(map(is_core, packages)):
                tracker.observe_native_reads()

    def take_replayed_values(self, binding: Binding) -> dict[str, Any] | None:
        # A replay gets its own copy of a saved group, so that the present state keeps the original.
        is_copied = self.variables.is_replay and not binding.group.has_errors()
        return None if is_copied else self.replayer.take_values(binding)

    def rebuild_group(self, state: State, binding: Binding) -> dict[str, Any]:
        self.replayer.replay_cells(state, [binding], origins=[binding.origin])
        return self.replayer.take_values(binding) or {}

    def fill_cache(self, cache: Any, origin: Origin, expected_digest: bytes) -> None:
        with suspend_tracing(), contextlib.suppress(OSError, RuntimeError, LookupError, SerializationError):
            if fill_cache(cache) == expected_digest:
                return

        def refuse_use() -> None:
            self.replayer.failure = ReplayError("the file of a dataset has changed since it ran", [origin])
            raise self.replayer.failure

        if is_filled(cache):
            refuse_use()
        # The cell may need only another member of the group, such as an array with the same coordinate.
        self.lazy_arrays.guard_cache(cache, refuse_use)

    def create_variables(self) -> LiveVariables:
        shell = self.shell
        return LiveVariables(shell.namespace, shell.user_ns_hidden, self.imports, self)

    @contextlib.contextmanager
    def use_settings(self, settings: dict[str, bytes]) -> Iterator[None]:
        """Apply the settings of an earlier state, possibly in the middle of a cell."""
        with contextlib.ExitStack() as stack:
            stack.enter_context(self.process_settings.use_settings(settings))
            stack.enter_context(self.library_options.use_settings(settings))
            for item in self.accumulated_states:
                stack.enter_context(item.use_settings(settings))
            yield

    def _isolate_replay(self, origin: Origin) -> contextlib.AbstractContextManager[None]:
        self.freezer.record_replay()
        return self._isolate_files(origin)

    def _prepare_libraries(self, origins: list[Origin]) -> None:
        listener = RepeatedImports(self.libraries.objects)
        with self.shell.mute_outputs(), self.libraries.use_listener(listener):
            for origin in origins:
                self._restore_import_records(origin)
                self.replayer.replay_setup(origin)
                if has_pending_local_imports(origin, self.process_settings):
                    self._repeat_local_imports(origin)
                else:
                    for item in list_repeated_imports(origin):
                        repeat_import(origin, item, self.imports, self.process_settings)
                self._prepared_origins.add(origin)

    def _restore_import_records(self, origin: Origin) -> None:
        if origin.record.import_subjects:
            try:
                self.restore_import_records(origin)
            except ReplayError as error:
                self._prepared_origins.add(origin)
                self.replayer.reject_imports(origin, error.reason, [])

    def _repeat_local_imports(self, origin: Origin) -> None:
        """A module's body is part of the cell `origin`, so it is isolated and verified as a replay is."""
        modules, settings = self.modules, origin.state.settings | origin.record.settings
        earlier_count = len(modules.loaded_names)
        self.replayer.imported_origins.add(origin)
        try:
            with contextlib.ExitStack() as stack:
                for random_state in self._random_states:
                    stack.enter_context(random_state.use_settings(origin.state.settings))
                with self._isolate_imports(origin), convert_failure(origin):
                    for item in list_repeated_imports(origin):
                        repeat_import(origin, item, self.imports, self.process_settings)
                        with suspend_tracing():
                            modules.record_initial_data()
            names = modules.list_changed_modules(modules.loaded_names[earlier_count:], settings)
            # The saved digest dates from the end of a statement, which may have imported further modules.
            modules.record_data_again(names)
            names = modules.list_changed_modules(names, settings)
            if names and CONTINUED_CHECKPOINT not in settings:
                raise ReplayError(f"importing {names[0]} again gives other data", [origin])
        except ReplayError as error:
            self._prepared_origins.add(origin)
            self.replayer.reject_imports(origin, error.reason, modules.loaded_names[earlier_count:])

    def _hash_assigned_variables(self) -> list[bytes]:
        environ = copy_environ()
        return [
            hash_parts(repr((name, environ.get(name))).encode()) for name in sorted(self.assigned_environment)
        ]

    def _load_module_holders(self, module_name: str) -> None:
        if type(tracker := self.shell.namespace.listener) is AccessTracker and not self.variables.is_replay:
            variables = self.variables.state.get_variables()
            tracker.read_variables(name for name in variables if module_name in variables[name].modules)

    def _handle_magic(self, module_name: str) -> None:
        if type(tracker := self.shell.namespace.listener) is AccessTracker:
            tracker.used_packages.add(get_package(module_name))
            self.prepare_use(self.variables.state, [], {module_name})

    def _import_by_name(self, original: Function, /, *arguments: Any, **keywords: Any) -> Any:
        module, tracker = original(*arguments, **keywords), self.shell.namespace.listener
        if type(tracker) is AccessTracker and is_recording() and is_user_call(_FORWARDING_MODULES):
            name = getattr(module, "__name__", "sys")
            self._use_libraries(tracker, [name])
            if is_core(get_package(name)):  # The cell may patch it, or read an earlier cell's patch.
                tracker.imports.add(name)
                self.prepare_use(self.variables.state, [], {name})
        return module

    def _prepare_module_lookups(self, tracker: AccessTracker, code: CodeType) -> None:
        """Count `code` as using all of the notebook's modules if it can look one up unobserved."""
        names, state = find_code_names(code), self.variables.state
        global_names = state.find_global_closure(names.accessed)
        variables = filter(None, map(state.get_variable, global_names))
        module_names = tracker.imports.union(*(item.modules for item in variables))
        if (
            "__import__" in global_names
            or "sys.modules" in module_names
            or ("sys" in module_names and ("modules" in names.attributes or "modules" in code.co_consts))
            or any(_can_look_up_modules(name, state) for name in module_names)
        ):
            self._use_libraries(tracker, [item.module for item in state.imports if item.module])
            tracker.imports.update(self.modules.import_digests)
            self.prepare_use(state, [], set(self.modules.import_digests))

    def _use_libraries(self, tracker: AccessTracker, module_names: list[str]) -> None:
        packages = {
            name
            for name in set(map(get_package, module_names)) - ENGINE_PACKAGES
            if not (is_core(name) or is_user_module(name))
        }
        tracker.imports |= packages
        tracker.used_packages |= packages
        self.prepare_use(self.variables.state, [], packages)

    def _select_plugin(self, original: Function, /, *arguments: Any, **keywords: Any) -> Any:
        """Count the plugin that the core is about to call as a library that the cell uses."""
        plugin, tracker = original(*arguments, **keywords), self.shell.namespace.listener
        package = find_defining_package(plugin)
        if type(tracker) is AccessTracker and not is_core(package) and package not in tracker.plugin_packages:
            tracker.plugin_packages.add(package)
            state, is_main_thread = (
                self.variables.state,
                threading.current_thread() is threading.main_thread(),
            )
            if is_main_thread and self.replayer.has_pending_changes(state):
                with preparation_time, suspend_tracing():
                    libraries = self.libraries.list_untrusted_libraries([package])
                    self.replayer.replay_cells(state, settings=map(get_use_setting, libraries))
        return plugin

    def _register_exit_handler(self, original: Function, /, *arguments: Any, **keywords: Any) -> Any:
        """A run that executes no cell replays none, so the handler's cell has to execute every time."""
        caller = dict.get(sys._getframe(2).f_globals, "__name__", "")
        if caller in sys.modules and is_user_module(caller):
            mark_volatile("called atexit.register")
            self._exit_handler_names |= search_references(arguments)[1]
        return original(*arguments, **keywords)

    def _resolve_variable(self, name: str) -> Any:
        self.shell.namespace.listener.handle_read(name)
        return self.shell.namespace.get(name)

    def _handle_assignment(self, name: str) -> None:
        self.assigned_environment[name] = is_user_call(_FORWARDING_MODULES)
        if is_recording() and not is_session_variable(name):
            with suspend_tracing():
                self.imports.complete_imports(item.module for item in self.variables.state.imports)
            self.on_assignment(name)

    def _install_hooks(self, directory: str) -> None:
        namespace = self.shell.namespace

        def handle_frame_access(frame: object = None) -> None:
            namespace.listener.resume_observing()

        def handle_unpickling(module_name: str, name: str) -> None:
            # Dask loads a pickle that it has just made, and only to compare its token.
            is_tokenizing = dict.get(sys._getframe(2).f_globals, "__name__") == "dask.tokenize"
            if type(namespace.listener) is AccessTracker and not is_tokenizing:
                self.modules.record_dynamic_import(module_name)
                namespace.listener.parts.unpickled_modules.add(module_name)

        def handle_assignment(name: bytes, value: bytes = b"") -> None:
            is_in_cell = type(namespace.listener) is AccessTracker and not self.variables.is_replay
            if is_in_cell and not is_library_import():
                self._handle_assignment(name.decode(errors="replace"))

        def add_user_code(code: CodeType, is_persistent: bool) -> None:
            namespace.holders.add_code(code)
            self.libraries.add_code(code, is_persistent)

        def handle_code(code: object) -> None:
            if type(tracker := namespace.listener) is AccessTracker and isinstance(code, CodeType):
                caller = str(dict.get(sys._getframe(2).f_globals, "__name__"))
                if caller not in _CODE_GENERATORS and not is_library_import():
                    is_cell = caller.startswith(("IPython.", TrackedShell.__module__))
                    tracker.handle_code(code, has_separate_locals=not is_cell)
                    module_names = tracker.imports | find_accessor_modules(tracker.attributes)
                    module_names |= find_pending_accessor_modules(tracker.attributes)
                    self.prepare_use(self.variables.state, [], module_names)
                    self._prepare_module_lookups(tracker, code)
                    add_user_code(code, is_persistent=self.variables.is_replay)
                    return
            if isinstance(code, CodeType) and self.libraries.is_importing_local_module():
                add_user_code(code, is_persistent=True)

        def handle_new_function(code: CodeType) -> None:
            if str(dict.get(sys._getframe(2).f_globals, "__name__")).startswith("recell.fingerprint."):
                add_user_code(code, is_persistent=True)

        def handle_field_access(owner: object, name: str, value: object = None) -> None:
            if type(owner) is FunctionType and name in FUNCTION_FIELDS and is_recording():
                caller = str(dict.get(sys._getframe(2).f_globals, "__name__"))
                if caller in sys.modules and is_user_module(caller):
                    self.libraries.internal_writes.add_function(owner)

        def prepare_fork() -> None:
            # A shell escape forks too, but its child runs no notebook code.
            names = (
                str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_stack(sys._getframe())
            )
            caller = next((name for name in names if get_package(name) != "recell"), "")  # Below the hooks.
            if isinstance(namespace.listener, AccessTracker) and caller != "pty":
                namespace.listener.read_named_globals()
                if caller == "multiprocessing.popen_fork":
                    namespace.listener.load_functions()

        holders: FileHolders | None = None

        def get_file_holders() -> FileHolders | None:
            nonlocal holders
            if type(tracker := namespace.listener) is AccessTracker:
                if holders is None or holders.written_names is not tracker.writes:
                    holders = FileHolders(self.variables, self.replayer, tracker, directory)
                return holders
            return None

        def load_file_holders(paths: set[str] | None) -> None:
            if file_holders := get_file_holders():
                file_holders.load_holders(paths)

        def close_released_files() -> None:
            if file_holders := get_file_holders():
                file_holders.close_released_files()

        write_listeners.append(close_released_files)
        unlink_listeners.append(load_file_holders)
        self.shell.on_magic = self._handle_magic
        wrap_permanently("os", "umask", lambda *arguments: self.process_settings.set_umask(*arguments))
        wrap_function("importlib", "import_module", self._import_by_name)
        wrap_function("pydoc", "safeimport", self._import_by_name)
        wrap_function("atexit", "register", self._register_exit_handler)
        set_audit_handler("sys._getframe", handle_frame_access)
        set_audit_handler("pickle.find_class", handle_unpickling)
        set_audit_handler("os.chdir", lambda path: self.process_settings.record_chdir(path))
        set_audit_handler("os.putenv", handle_assignment)
        set_audit_handler("os.unsetenv", handle_assignment)
        set_audit_handler("exec", handle_code)
        set_audit_handler("function.__new__", handle_new_function)
        for event in FUNCTION_EVENTS:
            set_audit_handler(event, handle_field_access)
        for module_name, function_name in PLUGIN_SELECTORS:
            patch_function(module_name, function_name, self._select_plugin)
        os.register_at_fork(
            before=prepare_fork, after_in_child=lambda: namespace.set_listener(self.shell.passive_listener)
        )


@functools.lru_cache(maxsize=256)
def _can_look_up_modules(module_name: str, state: State) -> bool:
    """`state` limits a cached result to one cell, because the module can be edited between cells."""
    return can_look_up_modules(module_name)
