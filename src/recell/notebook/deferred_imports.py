"""Repeating the imports of restored cells.

An import may register an accessor or patch another library, so it is repeated before any cell executes.
The packages listed here are known not to, and slow to import: theirs wait until something uses them.
"""

import contextlib
import importlib
import sys
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from recell.tracing.hooks.patching import call_untraced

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
    """`duration` is the time spent importing, in seconds.

    Create it before the tracer starts: its thread then has no seccomp filter, and imports faster.
    """

    def __init__(self) -> None:
        self.duration = 0.0
        self._thread = ThreadPoolExecutor(1, "recell-import")
        self._thread.submit(lambda: None)  # Starts the thread.
        self._used_packages: set[str] = set()
        self._pending: dict[str, list[str]] = {}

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
                with contextlib.suppress(ImportError):
                    self._import_module(package, module_name)
        self.duration += time.monotonic() - start_time

    def _import_module(self, package: str, module_name: str) -> None:
        if package in _SELF_CONTAINED_PACKAGES - _HDF5_PACKAGES and module_name not in sys.modules:
            self._thread.submit(call_untraced, importlib.import_module, module_name).result()
        else:
            importlib.import_module(module_name)
