"""Repeating the imports of restored cells.

An import may register an accessor or patch another library, so it is repeated before any cell executes.
The packages listed here are known not to, and slow to import: theirs wait until something uses them.
"""

import contextlib
import gc
import importlib
import sys
import time
from collections.abc import Iterable
from typing import Any

from recell.notebook.cyclic_gc import pause_cyclic_gc
from recell.tracing.hooks.callers import get_library_prefixes
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.unfiltered_thread import call_unfiltered

_SELF_CONTAINED_PACKAGES = frozenset(
    {
        "cftime",
        "dask",
        "h5py",
        "matplotlib",
        "netCDF4",
        "numpy",
        "pandas",
        "scipy",
        "sklearn",
        "xarray",
        "zarr",
    }
)
# Importing these silences the error output of HDF5, for the importing thread only.
_HDF5_PACKAGES = frozenset({"h5py", "netCDF4"})


class DeferredImports:
    """`duration` is the time spent importing, in seconds."""

    def __init__(self) -> None:
        self.duration = 0.0
        self._used_packages: set[str] = set()
        self._pending: dict[str, list[str]] = {}
        wrap_function("importlib.machinery", "SourceFileLoader.exec_module", _execute_module)

    def add_import(self, module_name: str) -> None:
        package = module_name.partition(".")[0]
        self._pending.setdefault(package, []).append(module_name)
        if package not in _SELF_CONTAINED_PACKAGES or package in self._used_packages:
            self.complete_imports([package])

    def complete_imports(self, module_names: Iterable[str]) -> None:
        """Perform the pending imports of the packages that `module_names` belong to."""
        start_time = time.monotonic()
        for package in {name.partition(".")[0] for name in module_names}:
            self._used_packages.add(package)
            for module_name in self._pending.pop(package, ()):
                # The import may have needed a `sys.path` entry that is gone. Loading a value reports that.
                with contextlib.suppress(ImportError), pause_cyclic_gc():
                    self._import_module(package, module_name)
        self.duration += time.monotonic() - start_time

    def _import_module(self, package: str, module_name: str) -> None:
        if package in _SELF_CONTAINED_PACKAGES - _HDF5_PACKAGES and module_name not in sys.modules:
            call_unfiltered(importlib.import_module, module_name)
        else:
            importlib.import_module(module_name)


def _execute_module(original: Function, loader: Any, module: Any) -> None:
    is_outermost_library = gc.isenabled() and loader.path.startswith(get_library_prefixes())
    with pause_cyclic_gc() if is_outermost_library else contextlib.nullcontext():
        original(loader, module)
