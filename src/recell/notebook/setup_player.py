"""Repeating the setup of restored cells in this process."""

import collections
import sys
from collections.abc import Callable, Iterable
from typing import Any

from recell.formats.module_names import get_package
from recell.notebook.accessors import import_on_access
from recell.notebook.deferred_imports import DeferredImports
from recell.notebook.library_patches import apply_patch
from recell.notebook.library_tracker import EpochListener, LibraryTracker
from recell.notebook.process_settings import ProcessSettings
from recell.notebook.records import SetupAction
from recell.notebook.state import Origin, State
from recell.tracing.library_state.packages import is_audited
from recell.tracing.library_state.watch import IMPORT_EPOCH
from recell.tracing.scope import suspend_tracing


class SetupPlayer:
    """Performs each action once, in order. Replays wait until something uses one of their packages.

    `repeat_statement(action)` executes a statement, and `replay_cell(origin, cause)` a cell.
    """

    def __init__(
        self,
        libraries: LibraryTracker,
        imports: DeferredImports,
        process_settings: ProcessSettings,
        namespace: dict[str, Any],
        repeat_statement: Callable[[SetupAction], None],
        replay_cell: Callable[[Origin, str], None],
    ) -> None:
        self._libraries, self._imports, self._namespace = libraries, imports, namespace
        self._repeat_statement, self._replay_cell = repeat_statement, replay_cell
        self._process_settings = process_settings
        self._applied: tuple[SetupAction, ...] = ()
        self._deferred = collections.deque[tuple[SetupAction, Origin]]()
        self._is_replaying = False

    def list_new_actions(self, state: State) -> list[tuple[SetupAction, Origin]]:
        """Undo the visible effects of the setup that `state` lacks, and return what remains to be done."""
        pairs = zip(self._applied, state.setup, strict=False)
        common_count = next(
            (index for index, (applied, expected) in enumerate(pairs) if applied != expected),
            min(len(self._applied), len(state.setup)),
        )
        # The actions of one cell are undone together.
        undone_epochs = {action.epoch for action in self._applied[common_count:]} - {b""}
        common_count = next(
            (index for index in range(common_count) if state.setup[index].epoch in undone_epochs),
            common_count,
        )
        self._applied = state.setup[:common_count]
        self._deferred = collections.deque(item for item in self._deferred if item[0] in self._applied)
        self._libraries.history.undo_epochs({action.epoch for action in self._applied})
        return list(zip(state.setup, state.setup_origins, strict=True))[common_count:]

    def perform_actions(self, actions: Iterable[tuple[SetupAction, Origin]]) -> None:
        with self._libraries.use_listener(EpochListener(self._libraries, IMPORT_EPOCH)):
            for action, origin in actions:
                self._perform_action(action, origin)
                self._applied += (action,)

    def add_performed_actions(self, actions: Iterable[SetupAction]) -> None:
        """Account for `actions`, which a cell performed in this process."""
        self._applied += tuple(actions)

    def complete_replays(self, module_names: Iterable[str] | None = None) -> None:
        """Perform the deferred replays if `module_names`, by default any module, can reach their state."""
        if self._is_replaying or not self._deferred:
            return
        packages = {package for action, _ in self._deferred for package in action.packages}
        if module_names is None or packages & self._libraries.find_reachable_packages(module_names):
            while self._deferred:
                self._replay_action(*self._deferred[0])
                self._deferred.popleft()

    def _perform_action(self, action: SetupAction, origin: Origin) -> None:
        if action.accessors:
            import_on_access(action.module, action.accessors)
            return
        if action.module:
            if action.module not in sys.modules and not is_audited(get_package(action.module)):
                self.complete_replays()
            # A library may keep what it reads at import, so the import needs the variables of its own time.
            settings = origin.state.settings | dict(action.environment)
            with self._process_settings.use_variables(settings) as is_different:
                self._imports.add_import(action.module)
                self._imports.complete_imports([action.module] if is_different else [])
            return
        self._libraries.watch_modules(action.packages)
        if action.replay_id:
            self._deferred.append((action, origin))
            if any(is_audited(package) for package in action.packages if package != "ctypes"):
                self.complete_replays()
            return
        self.complete_replays(action.packages)
        with self._libraries.use_listener(EpochListener(self._libraries, action.epoch)):
            if action.statement:
                self._repeat_statement(action)
            elif not apply_patch(action.arguments, self._libraries.history, self._namespace):
                self._libraries.history.undo_epochs({item.epoch for item in origin.state.setup})
                self._replay_action(action, origin)

    def _replay_action(self, action: SetupAction, origin: Origin) -> None:
        self._is_replaying = True
        try:
            with (
                suspend_tracing(),
                self._libraries.use_listener(EpochListener(self._libraries, action.epoch)),
            ):
                self._replay_cell(origin, f"the state of {', '.join(action.packages)}")
        finally:
            self._is_replaying = False
