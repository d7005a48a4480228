"""Bringing this process to a state, and rebuilding the values that were not saved."""

import contextlib
import functools
import os
import sys
from collections.abc import Callable, Iterator
from types import CodeType
from typing import Any

from recell.fingerprint.variables import set_variable_resolver
from recell.formats.content import ContentStore
from recell.formats.errors import ClusterError, RecellError, SerializationError
from recell.notebook.access_tracker import AccessTracker
from recell.notebook.accessors import find_accessor_modules
from recell.notebook.background_work import BackgroundWork
from recell.notebook.deferred_imports import DeferredImports
from recell.notebook.external_variables import (
    PYPLOT,
    collect_external_values,
    get_open_figures,
    set_open_figures,
)
from recell.notebook.frame_rebuilder import FrameRebuilder
from recell.notebook.frozen_libraries import LibraryFreezer
from recell.notebook.group_values import deserialize_group
from recell.notebook.lazy_arrays import LazyArrayMonitor, fill_cache
from recell.notebook.library_options import LibraryOptions
from recell.notebook.library_tracker import LibraryTracker
from recell.notebook.live_variables import LiveVariables
from recell.notebook.module_state import ModuleState
from recell.notebook.packed_values import unpack_values
from recell.notebook.process_settings import ProcessSettings
from recell.notebook.random_state import create_random_states
from recell.notebook.records import SetupAction, get_owner_module
from recell.notebook.setup_player import SetupPlayer
from recell.notebook.shell import TrackedShell
from recell.notebook.shell_settings import read_shell_settings
from recell.notebook.state import Binding, Origin, State
from recell.notebook.temporary_directories import register_directory_reducer
from recell.notebook.value_description import hash_live_values
from recell.tracing.environment_variables import is_session_variable
from recell.tracing.hooks.audit_events import set_audit_handler
from recell.tracing.hooks.callers import is_library_import, is_user_call
from recell.tracing.library_caches import LibraryCaches
from recell.tracing.scope import is_recording, suspend_tracing

_ENVIRON_MODULES = frozenset({__name__, "os"})
# These modules execute code only in namespaces of their own.
_CODE_GENERATORS = frozenset({"importlib._bootstrap", "_frozen_importlib", "collections", "dataclasses"})


class RebuildError(RecellError):
    """A cell that was executed again, to rebuild a value that cannot be loaded, failed."""


class Runtime:
    """There is one per process, created when the first cell has to execute.

    An earlier cell is executed again inside the context `guard_rebuild(origin, cause)`.
    `assigned_environment` has the environment variables that a cell set, and whether its own code did.
    `on_assignment` is called before it sets one that libraries may depend on.
    """

    def __init__(
        self,
        shell: TrackedShell,
        store: ContentStore,
        directory: str,
        process_settings: ProcessSettings,
        guard_rebuild: Callable[[Origin, str], contextlib.AbstractContextManager[None]],
    ) -> None:
        self.shell = shell
        self.process_settings = process_settings
        self._store = store
        self.imports = DeferredImports()
        self.variables = self._create_variables()
        self.frames = FrameRebuilder(self.variables, self.replay_cell, self._is_reproduced)
        self.freezer = LibraryFreezer(self.variables.collect_namespace_values)
        self.modules = ModuleState(shell.namespace.globals, directory)
        self.library_options = LibraryOptions(shell.namespace.globals)
        self.random_states = create_random_states()
        self.assigned_environment: dict[str, bool] = {}
        self.on_assignment: Callable[[str], None] = lambda name: None
        self._guard_rebuild = guard_rebuild
        self.lazy_arrays = LazyArrayMonitor(self.variables.indexes.has_array_caches)
        self.background_work = BackgroundWork()
        self.libraries = LibraryTracker(self.modules.record_initial_data)
        self.libraries.watch.add_probe("IPython", functools.partial(read_shell_settings, shell))
        self.library_caches = LibraryCaches(self.libraries.watch)
        self._player = SetupPlayer(
            self.libraries,
            self.imports,
            process_settings,
            shell.namespace.globals,
            self._repeat_statement,
            self._replay_setup,
        )
        self._replayed_values: dict[Origin, dict[str, Any]] = {}
        set_variable_resolver(self._resolve_variable)
        register_directory_reducer()
        self._install_hooks()

    def synchronize_process(self, state: State) -> None:
        """Repeat the imports and setup of the cells that were restored, and apply the settings of `state`."""
        self.variables.activate_state(state)
        if actions := self._player.list_new_actions(state):
            with self.shell.mute_outputs():
                self._player.perform_actions(actions)
        self.modules.record_initial_data()
        self.library_options.apply_settings(state.settings, resets_options=bool(actions))
        self.variables.load_variables(filter(get_owner_module, state.bindings))
        for random_state in self.random_states:
            random_state.apply_settings(state.settings)

    def prepare_exit(self, state: State) -> None:
        """Load the variables of `state` that exit handlers read. The store is closed before they run."""
        if names := self.libraries.exit_handler_names:
            self.synchronize_process(state)
            self.variables.load_variables(state.find_global_closure(names, set()))

    def adopt_values(
        self, state: State, values: dict[Binding, dict[str, Any]], setup: list[SetupAction]
    ) -> None:
        """Continue from `state` after a cell that created `values` and performed `setup` in this process."""
        self._player.add_performed_actions(setup)
        self.frames.add_executed_groups(values)
        self.variables.activate_state(state, values)

    def replay_cell(
        self, origin: Origin, cause: str, inputs: dict[Binding, dict[str, Any]] | None = None
    ) -> tuple[dict[str, Any], Any]:
        """Execute an earlier cell silently on copies of its inputs. Return its variables and its result.

        The groups in `inputs` are used as they are, not copied.
        """
        self._player.complete_replays()
        epochs = {action.epoch for action in origin.state.setup}
        with self.libraries.use_listener(None), self.libraries.history.use_epochs(epochs):
            return self._execute_again(origin, cause, inputs)

    def _replay_setup(self, origin: Origin, cause: str) -> None:
        """Execute an earlier cell for its effects on libraries. Its unsaved values may be part of those."""
        values, _ = self._execute_again(origin, cause)
        if origin.has_unsaved_values:
            self._replayed_values[origin] = values

    def prepare_modules(self, module_names: set[str]) -> None:
        if module_names:
            self.libraries.watch_modules(module_names)
            self._player.complete_replays(module_names)

    def _execute_again(
        self, origin: Origin, cause: str, inputs: dict[Binding, dict[str, Any]] | None = None
    ) -> tuple[dict[str, Any], Any]:
        shell, outer_variables = self.shell, self.variables
        with contextlib.ExitStack() as stack:
            stack.enter_context(shell.mute_outputs())
            stack.enter_context(self._isolate_namespace())
            stack.enter_context(self._use_settings(origin.state.settings))
            stack.enter_context(self._guard_rebuild(origin, cause))
            stack.enter_context(self.modules.use_initial_data())
            stack.callback(setattr, self, "variables", outer_variables)
            self.variables = self._create_variables()
            self.variables.activate_state(origin.state)
            for binding, members in (inputs or {}).items():
                self.variables.install_values(binding, members)
            self.variables.load_variables(
                name for name in origin.state.bindings if get_owner_module(name) not in ("", PYPLOT)
            )
            stack.enter_context(shell.use_listener(AccessTracker(self.variables)))
            try:
                result = shell.evaluate_source(origin.source)
            except ClusterError:
                raise
            except Exception as error:
                message = f"Executing cell {origin.index} again to rebuild {cause} failed: {error!r}"
                raise RebuildError(message) from error
            values = self.variables.get_loaded_values() | self.variables.collect_namespace_values()
            values |= collect_external_values(self.modules.import_digests)
        return values, result

    def _create_variables(self) -> LiveVariables:
        shell = self.shell
        return LiveVariables(shell.namespace, shell.user_ns_hidden, self._store, self.imports, self)

    def fill_cache(self, cache: Any, origin: Origin, expected_digest: bytes) -> None:
        with suspend_tracing():
            with contextlib.suppress(OSError, RuntimeError, LookupError, SerializationError):
                if fill_cache(cache) == expected_digest:
                    return
            with self._guard_rebuild(origin, "the data of a dataset"):
                raise RebuildError(f"The file of a dataset has changed since cell {origin.index} read it")

    def rebuild_group(self, binding: Binding, cause: str) -> dict[str, Any]:
        """Return the values of `binding`, and install the other groups that its cell reproduced."""
        self._player.complete_replays()
        values = self._replayed_values.pop(binding.origin, None) or self.replay_cell(binding.origin, cause)[0]
        listener = self.shell.namespace.listener
        overwritten_names = listener.writes if isinstance(listener, AccessTracker) else ()
        for sibling in set(self.variables.state.bindings.values()) - {binding}:
            is_needed = sibling.origin is binding.origin and not self.variables.is_loaded(sibling)
            if is_needed and self._is_reproduced(sibling, values):
                self.variables.install_values(sibling, values, overwritten_names)
        group = binding.group
        if group.has_errors() and group.content and not self._is_reproduced(binding, values):
            values |= deserialize_group(
                group, self._store.get([group.content])[0], self.shell.namespace.globals
            )
        if missing_names := set(self.variables.state.list_members(binding)) - values.keys():
            raise RebuildError(
                f"Cell {binding.origin.index} no longer defines {', '.join(sorted(missing_names))}"
            )
        return values

    def _is_reproduced(self, binding: Binding, values: dict[str, Any]) -> bool:
        variables = binding.group.variables
        if not variables.keys() <= values.keys():
            return False
        digests = hash_live_values({name: values[name] for name in variables}, self.shell.namespace.globals)
        return all(item.error or item.digest == digests[name] for name, item in variables.items())

    def _repeat_statement(self, action: SetupAction) -> None:
        namespace = self.shell.namespace
        with self._isolate_namespace():
            try:
                namespace.update(unpack_values(action.arguments, namespace.globals))
                self.shell.evaluate_source(action.statement)
            except Exception as error:
                raise RebuildError(f"Repeating `{action.statement}` failed: {error!r}") from error

    @contextlib.contextmanager
    def _isolate_namespace(self) -> Iterator[None]:
        """Empty the namespace of notebook variables, and restore them afterwards."""
        namespace = self.shell.namespace
        original_values = namespace.copy_values()
        for name in self.variables.collect_namespace_values():
            namespace.discard(name)
        try:
            yield
        finally:
            for name in self.variables.collect_namespace_values():
                namespace.discard(name)
            namespace.update(original_values)

    @contextlib.contextmanager
    def _use_settings(self, settings: dict[str, bytes]) -> Iterator[None]:
        """Apply the settings of an earlier state, possibly in the middle of a cell."""
        figures = get_open_figures()
        with contextlib.ExitStack() as stack:
            stack.enter_context(self.process_settings.use_settings(settings))
            stack.enter_context(self.library_options.use_settings(settings))
            for random_state in self.random_states:
                stack.enter_context(random_state.use_settings(settings))
            yield
        if PYPLOT in sys.modules:
            set_open_figures(figures)

    def _resolve_variable(self, name: str) -> Any:
        self.shell.namespace.listener.handle_read(name)
        return self.shell.namespace.get(name)

    def _handle_assignment(self, name: str) -> None:
        self.assigned_environment[name] = is_user_call(_ENVIRON_MODULES)
        if is_recording() and not is_session_variable(name):
            with suspend_tracing():
                self.imports.complete_imports(action.module for action in self.variables.state.setup)
            self.on_assignment(name)

    def _install_hooks(self) -> None:
        namespace = self.shell.namespace

        def handle_frame_access(frame: object = None) -> None:
            namespace.listener.resume_observing()

        def handle_unpickling(module_name: str, name: str) -> None:
            if type(namespace.listener) is AccessTracker:
                self.modules.record_dynamic_import(module_name)

        def handle_assignment(name: bytes, value: bytes = b"") -> None:
            if type(namespace.listener) is AccessTracker and not is_library_import():
                self._handle_assignment(name.decode(errors="replace"))

        def handle_code(code: object) -> None:
            if type(tracker := namespace.listener) is AccessTracker and isinstance(code, CodeType):
                caller = str(dict.get(sys._getframe(2).f_globals, "__name__"))
                if caller not in _CODE_GENERATORS and not is_library_import():
                    tracker.handle_code(code, has_separate_locals=not caller.startswith("IPython."))
                    self.prepare_modules(tracker.imports | find_accessor_modules(tracker.attributes))

        def prepare_fork() -> None:
            # A shell escape forks too, but its child runs no notebook code.
            caller = sys._getframe(1).f_globals.get("__name__")
            if isinstance(namespace.listener, AccessTracker) and caller != "pty":
                namespace.listener.read_named_globals()
                if caller == "multiprocessing.popen_fork":
                    namespace.listener.load_functions()

        set_audit_handler("sys._getframe", handle_frame_access)
        set_audit_handler("pickle.find_class", handle_unpickling)
        set_audit_handler("os.putenv", handle_assignment)
        set_audit_handler("os.unsetenv", handle_assignment)
        set_audit_handler("exec", handle_code)
        os.register_at_fork(
            before=prepare_fork, after_in_child=lambda: namespace.set_listener(self.shell.passive_listener)
        )
