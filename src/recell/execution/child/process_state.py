"""Detects the process-wide changes that one task would pass on to the next."""

import _thread
import contextlib
import gc
import os
import sys
import threading
import warnings
from collections.abc import Callable
from typing import Any

from recell.execution.child.libraries import GroupLibraries
from recell.execution.child.library_changes import LibraryChanges
from recell.execution.messages import TaskGroup
from recell.fingerprint.code import decoded_code
from recell.formats.module_names import get_package
from recell.libraries.loggers import read_logger_settings
from recell.libraries.option_stores import OPTION_STORES, copy_containers, is_equal, read_decimal_settings
from recell.tracing.environment.library_graph import find_usage
from recell.tracing.environment.preimported_modules import repeated_imports
from recell.tracing.hooks.import_files import list_reconfigured_packages
from recell.tracing.scope import suspend_tracing

# For each module, a function that returns its present settings without copying them.
_SETTINGS_READERS: dict[str, Callable[[Any], object]] = {
    **{store.module_name: store.read_storage for store in OPTION_STORES.values()},
    "copyreg": lambda copyreg: copyreg.dispatch_table,
    "decimal": read_decimal_settings,
    "joblib.parallel": lambda parallel: getattr(
        parallel._backend, "config", parallel.default_parallel_config
    ),
    "fsspec.implementations.memory": lambda memory: len(memory.MemoryFileSystem.store),
    "logging": lambda logging: read_logger_settings(),
    "matplotlib._pylab_helpers": lambda helpers: len(helpers.Gcf.figs),
}


class ProcessState:
    """The settings and the library state of this process, as far as the tasks of `group` can reach them."""

    _library_changes: LibraryChanges

    def __init__(self, group: TaskGroup) -> None:
        self.libraries = GroupLibraries(group)
        self._warning_filters = list(warnings.filters)
        self._counts: tuple[int, int] | None = None
        decoded_code.clear()

    def begin_call(self) -> None:
        """Extend the record to what a task can reach, after its function and arguments were loaded."""
        libraries = self.libraries
        libraries.begin_task()
        if self._counts == (counts := (len(libraries.direct_modules), len(decoded_code))):
            return
        self._counts = counts
        with suspend_tracing():
            self._library_changes = LibraryChanges(libraries.direct_modules)
            self._interpreter_settings = copy_containers(_read_interpreter_settings())
            self._module_settings = self._copy_module_settings()
        self._module_names = _SETTINGS_READERS.keys() & sys.modules.keys()
        self._module_count = len(sys.modules)

    def restore_warning_filters(self) -> None:
        """Libraries add filters in ordinary calls, so a change is undone instead of ending the process."""
        if warnings.filters != self._warning_filters:
            warnings.resetwarnings()
            warnings.filters = list(self._warning_filters)

    def has_changed(self) -> bool:
        libraries = self.libraries
        libraries.collect_imports()
        if self._counts is None or self._counts[0] != len(libraries.direct_modules):
            return True  # The task reached a module whose initial state is unknown.
        if repeated_imports or list_reconfigured_packages():
            return True
        if not libraries.direct_modules:
            return False
        if len(sys.modules) != self._module_count:
            self._module_count = len(sys.modules)
            if self._module_names != _SETTINGS_READERS.keys() & sys.modules.keys():
                return True
        for read_settings, module, settings in self._module_settings:
            if not is_equal(read_settings(module), settings):
                return True
        return (
            _read_interpreter_settings() != self._interpreter_settings
            or self._library_changes.has_changed(find_usage(libraries.modules).packages)
        )

    def _copy_module_settings(self) -> list[tuple[Callable[[Any], object], object, object]]:
        """Return the reader, the module and the present settings for each module that a task can reach."""
        modules = frozenset(self.libraries.direct_modules)
        packages = {*find_usage(modules).packages, *map(get_package, modules)}
        if packages - sys.stdlib_module_names or "sys" in packages:
            packages.add("decimal")
        if packages - sys.stdlib_module_names - {"numpy", "scipy"}:
            packages |= {"fsspec", "matplotlib"}  # pandas and xarray use these without requiring them.
        copies: list[tuple[Callable[[Any], object], object, object]] = []
        for name, read_settings in _SETTINGS_READERS.items():
            if get_package(name) in packages and (module := sys.modules.get(name)):
                with contextlib.suppress(AttributeError):  # This version keeps its settings elsewhere.
                    copies.append((read_settings, module, copy_containers(read_settings(module))))
        return copies


def _read_interpreter_settings() -> list[object]:
    return [
        sys.path,
        sys.stdout,
        sys.stderr,
        sys.gettrace(),
        sys.getprofile(),
        gc.isenabled(),
        sys.platform == "linux" and os.sched_getaffinity(0),
        _thread._count() and _count_threads(),
    ]


def _count_threads() -> int:
    """Count the threads besides the main one, except the idle I/O threads that Zarr keeps."""
    return sum(
        not thread.name.startswith(("MainThread", "zarr_", "asyncio_")) for thread in threading.enumerate()
    )
