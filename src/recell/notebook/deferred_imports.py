"""Repeating the imports of restored cells.

An import may register an accessor or patch another library, so it is repeated before any cell executes.
The packages listed here are known not to, and slow to import: theirs wait until something uses them.
"""

import contextlib
import importlib
import time
from collections.abc import Iterable

from recell.notebook.collector import pause_collector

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


class DeferredImports:
    """`duration` is the time spent importing, in seconds."""

    def __init__(self) -> None:
        self.duration = 0.0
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
                with contextlib.suppress(ImportError), pause_collector():
                    importlib.import_module(module_name)
        self.duration += time.monotonic() - start_time
