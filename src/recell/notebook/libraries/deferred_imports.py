"""Repeating the imports of restored cells.

An import may register an accessor or patch another library, so it is repeated before any cell executes.
DEFERRED_PACKAGES are known not to, and slow to import: theirs wait until something uses them.
"""

import contextlib
import importlib
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from recell.fingerprint.environment import is_library_path
from recell.fingerprint.modules import is_local_module
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.module_names import get_package
from recell.libraries.packages import DEFERRED_PACKAGES
from recell.notebook.interrupts import defer_first_interrupt
from recell.notebook.libraries.array_type_probes import defer_dask_probe
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.unfiltered_thread import call_unfiltered

# Importing these silences the error output of HDF5, for the importing thread only.
_HDF5_PACKAGES = frozenset({"h5py", "netCDF4"})


class DeferredImports:
    """`duration` is the time spent importing, in seconds, also for the libraries that cells import.

    `pause_collector` returns the context of each import of one of DEFERRED_PACKAGES.
    """

    def __init__(self, pause_collector: Callable[[], contextlib.AbstractContextManager[None]]) -> None:
        self._pause_collector = pause_collector
        self.duration = 0.0
        self._is_importing = False
        self._used_packages: set[str] = set()
        self._attempted_modules: set[str] = set()
        self._pending: dict[str, list[str]] = {}
        wrap_function("importlib.machinery", "SourceFileLoader.exec_module", self._execute_module)
        defer_dask_probe()

    def add_import(self, module_name: str) -> None:
        package = _get_import_group(module_name)
        self._pending.setdefault(package, []).append(module_name)
        if package not in DEFERRED_PACKAGES or package in self._used_packages:
            self.complete_imports([package])

    def preload_module(self, module_name: str) -> None:
        """Import it before any run has started, so that no cell uses it yet and no run has waited."""
        self._import_module(_get_import_group(module_name), module_name)
        self.duration = 0.0

    def has_pending_modules(self) -> bool:
        return bool(self._pending)

    def is_pending(self, module_name: str) -> bool:
        """Return whether `module_name` awaits import, as part of a deferred package that is in use."""
        group = _get_import_group(module_name)
        is_package_loaded = group in DEFERRED_PACKAGES and group in sys.modules
        is_new = module_name not in sys.modules and module_name not in self._attempted_modules
        return group in self._pending or (is_package_loaded and is_new)

    def complete_imports(self, module_names: Iterable[str]) -> None:
        """Perform the pending imports of the packages that `module_names` belong to."""
        names = set(module_names)
        if "dask" in names:  # Code with the package itself can reach `dask.distributed` as an attribute.
            names.add("distributed")
        for package in set(map(_get_import_group, names)):
            self._used_packages.add(package)
            if package in self._pending:
                self._import_package(package)

    @defer_first_interrupt()  # A native module cannot be initialized a second time.
    def _import_package(self, package: str) -> None:
        module_names = self._pending.pop(package, [])
        for index, module_name in enumerate(module_names):
            try:
                # The import may have needed a `sys.path` entry that is gone. Loading a value reports that.
                with contextlib.suppress(ImportError):
                    self._import_module(package, module_name)
            except KeyboardInterrupt:
                self._pending[package] = module_names[index:]
                raise

    def _import_module(self, package: str, module_name: str) -> None:
        self._attempted_modules.add(module_name)
        is_large = package in DEFERRED_PACKAGES and module_name not in sys.modules
        with (
            self._pause_collector() if is_large else contextlib.nullcontext(),
            contextlib.nullcontext() if is_local_module(package) else self._run_import(),
        ):
            if is_large and package not in _HDF5_PACKAGES:
                call_unfiltered(importlib.import_module, module_name)
            else:
                importlib.import_module(module_name)

    def _execute_module(self, original: Function, loader: Any, module: Any) -> None:
        if self._is_importing or loader.name.startswith("recell.") or not is_library_path(loader.path):
            original(loader, module)
        else:
            with self._run_import():
                original(loader, module)

    @contextlib.contextmanager
    def _run_import(self) -> Iterator[None]:
        was_importing, self._is_importing = self._is_importing, True
        start_time = time.monotonic() - self.duration
        try:
            with pause_cyclic_gc():
                yield
        finally:
            self._is_importing, self.duration = was_importing, time.monotonic() - start_time


def _get_import_group(module_name: str) -> str:
    return "distributed" if module_name.startswith("dask.distributed") else get_package(module_name)
