"""Recording the imports of a cell, and repeating those of a restored one."""

import contextlib
import sys
from collections.abc import Iterable

from recell.fingerprint.modules import is_local_module
from recell.formats.module_names import get_package
from recell.libraries.packages import is_audited
from recell.notebook.libraries.accessors import import_on_access
from recell.notebook.libraries.changes import LibraryChanges
from recell.notebook.libraries.deferred_imports import DeferredImports
from recell.notebook.libraries.local_modules import hash_local_module
from recell.notebook.libraries.names import get_library
from recell.notebook.libraries.replaced_variables import ReplacedVariable, describe_replacement
from recell.notebook.libraries.tracker import LibraryTracker
from recell.notebook.process.settings import (
    WORKING_DIRECTORY,
    ProcessSettings,
    discard_repeated_entries,
    encode_variables,
    use_search_path,
)
from recell.notebook.records import Import, ReadKind
from recell.notebook.replay.lineage import INTERPRETER, get_setting_library, is_state_setting
from recell.notebook.state import Origin, State
from recell.tracing.library_state.plugins import PluginCalls
from recell.tracing.scope import suspend_tracing


class CellImports:
    """The `imports` of a cell that started from `state`, and the environment variables that it replaced."""

    def __init__(
        self, state: State, libraries: LibraryTracker, changes: LibraryChanges, settings: ProcessSettings
    ) -> None:
        self._settings = settings
        self.imports: list[Import] = []
        self.replaced_variables: dict[ReplacedVariable, None] = {}
        self._state, self._libraries, self._changes = state, libraries, changes
        self._module_names = {"__main__"}
        self._plugin_calls = PluginCalls()

    def record_imports(self, module_names: Iterable[str]) -> None:
        """Add those of `module_names` that are imported by now, after the imports that changed a library."""
        observed, self._changes.imports = self._changes.imports, []
        self.imports += [item for item in observed if item.accessors]
        for name in [*(item.module for item in observed if not item.accessors), *module_names]:
            if name in sys.modules and name not in self._module_names:
                self._module_names.add(name)
                environment = encode_variables(sorted({item.name for item in self.replaced_variables}))
                earlier_names = self._settings.modules_before_chdir or sys.modules
                precedes_chdir = name in earlier_names and is_local_module(name)
                self.imports.append(Import(name, (), environment, self._follows_change(name), precedes_chdir))

    def record_assignment(self, name: str) -> None:
        """Is called before the cell sets or deletes the environment variable `name`."""
        module_names = (item.module for item in (*self._state.imports, *self.imports))
        self.replaced_variables[describe_replacement(name, module_names)] = None

    def _follows_change(self, module_name: str) -> bool:
        """Return whether the body of the module could read library state that is replayed only on demand."""
        if is_audited(get_package(module_name)) or any(
            item.module == module_name for item in self._state.imports
        ):
            return False
        changed_libraries = set(map(get_library, self._changes.list_earlier_packages(module_name))).union(
            get_setting_library(setting)
            for origin in self._state.library_origins
            if not origin.record.is_setup
            for setting in filter(is_state_setting, origin.record.library_changes)
        ) - {INTERPRETER}
        if not changed_libraries:
            return False
        plugins = self._plugin_calls.find_uncalled_plugins()
        return bool(changed_libraries & self._libraries.find_libraries([module_name], plugins))


def list_repeated_imports(origin: Origin) -> list[Import]:
    """Return the imports of the restored cell `origin` that no replay performs."""
    replayed_names = {
        item.module for item in (*origin.state.imports, *origin.record.imports) if item.is_replayed
    }
    return [
        item
        for item in origin.record.imports
        if item.accessors or (item.module and item.module not in replayed_names)
    ]


def has_pending_local_imports(origin: Origin, process_settings: ProcessSettings) -> bool:
    return any(
        _find_import_settings(origin, item, process_settings) is not None
        for item in list_repeated_imports(origin)
    )


def _find_import_settings(
    origin: Origin, statement: Import, process_settings: ProcessSettings
) -> dict[str, bytes] | None:
    """Return the settings, from the end or the start of `origin`, with which it executed `statement`.

    Return None if the module is loaded or is not local.
    """
    if (module_name := statement.module) in sys.modules:
        return None
    if statement.search_path is not None:
        return origin.state.settings
    digests = {
        item.state
        for item in origin.record.dependencies
        if item.read.kind is ReadKind.LOCAL_MODULE and item.read.name.partition(" ")[0] == module_name
    }
    candidates = []
    final_settings = origin.state.settings | origin.record.settings
    if statement.precedes_chdir:
        final_settings[WORKING_DIRECTORY] = origin.state.settings.get(WORKING_DIRECTORY, b"")
    for settings in (final_settings, origin.state.settings):
        with suspend_tracing(), process_settings.use_import_paths(settings):
            if is_local_module(module_name):
                if hash_local_module(module_name) in digests:
                    return settings
                candidates.append(settings)
    return next(iter(candidates), None)


def repeat_import(
    origin: Origin, item: Import, imports: DeferredImports, process_settings: ProcessSettings
) -> None:
    """Perform or defer the import `item` of the restored cell `origin`."""
    if item.accessors:
        import_on_access(item.module, item.accessors)
        return
    settings = _find_import_settings(origin, item, process_settings)
    with (
        discard_repeated_entries(),
        contextlib.nullcontext() if settings is None else process_settings.use_import_paths(settings),
        use_search_path(item.search_path or ""),
        # A library may keep what it reads at import, so the import needs the variables of its own time.
        process_settings.use_variables(origin.state.settings | dict(item.environment)) as is_different,
    ):
        imports.add_import(item.module)
        if is_different:
            imports.complete_imports([item.module])
