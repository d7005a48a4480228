"""Files that an installed library may keep in memory, so that a later cell uses them with no system call."""

import os
import sys
import threading
from collections.abc import Iterable
from typing import Any

from recell.formats.module_names import get_package
from recell.formats.trace import Observation, ObservationKind, View
from recell.libraries.packages import is_audited
from recell.tracing.hooks.audit_events import set_audit_handler
from recell.tracing.hooks.callers import is_library_code
from recell.tracing.library_state.watch import LibraryWatch
from recell.tracing.locations.paths import PathMapper
from recell.tracing.scope import is_recording, make_absolute, record_read

# These keep no data from a user's file once its handle is closed.
NON_CACHING_LIBRARIES = frozenset(
    """
    bottleneck cf_xarray cftime cytoolz dask flox gsw h5netcdf h5py llvmlite msgspec netCDF4 numba numbagg
    numcodecs numexpr numpy numpy_groupies pandas pyarrow recell scipy shapely skimage sklearn statsmodels
    tlz toolz xarray zarr
    """.split()  # noqa: SIM905
)
# In the kernel, the caches of the others have an adapter, or the packages only call back.
_NON_CACHING_PACKAGES = (sys.stdlib_module_names - {"gettext", "mimetypes", "zoneinfo"}) | {
    *NON_CACHING_LIBRARIES,
    *("fsspec", "PIL", "matplotlib", "openpyxl", "joblib", "tqdm", "IPython"),
}


# Files that the native code of audited packages keeps: fonts and datum grids.
_CACHING_PACKAGES_BY_SUFFIX = {
    **dict.fromkeys((".otf", ".ttc", ".ttf"), ("matplotlib",)),
    **dict.fromkeys((".byn", ".ct2", ".gsb", ".gtx"), ("pyproj", "rasterio")),
}


class LibraryCaches:
    """Attributes each file that a cell read to the libraries that may have kept it. Create at most one.

    For a file opened through Python, those are the libraries on the stack. For one opened by native code,
    they are the libraries whose `functools` caches grew. `watch` sees their other data.
    """

    def __init__(self, watch: LibraryWatch) -> None:
        self._watch = watch
        self._miss_counts: dict[str, int] = {}
        self._packages_by_path: dict[str, set[str]] = {}
        self._observations_by_package: dict[str, set[Observation]] = {}
        self._unfiltered_threads = set(threading.enumerate()) - {threading.current_thread()}
        set_audit_handler("open", self._record_open)

    def inherit_observations(
        self, packages: frozenset[str], observations: Iterable[Observation], view: View
    ) -> set[Observation]:
        """Return a cell's `observations`, with the files that its `packages` read during earlier cells."""
        filled_packages = list(filter(self._has_filled_cache, packages))
        result = set(observations)
        opened, self._packages_by_path = self._packages_by_path, {}
        self._add_observations(packages, result, view, opened, filled_packages)
        for package, cached in self._observations_by_package.items():
            if package in packages:
                result |= cached
        return result

    def add_repeated_inputs(self, observations: Iterable[Observation], view: View) -> None:
        """Attribute the inputs of a restored cell to the libraries that its replay or its imports called."""
        filled_packages = [
            package
            for package in self._watch.list_packages()
            if not is_audited(package) and self._count_misses(package) != self._miss_counts.get(package, 0)
        ]
        self._add_observations(frozenset(), observations, view, self._packages_by_path, filled_packages)

    def _add_observations(
        self,
        packages: frozenset[str],
        observations: Iterable[Observation],
        view: View,
        opened: dict[str, set[str]],
        filled_packages: list[str],
    ) -> None:
        mapper, has_keepers = PathMapper(view), bool(filled_packages) or any(opened.values())
        for item in observations:
            if item.kind is ObservationKind.FILE:
                suffix = os.path.splitext(item.subject)[1]
                keepers = (
                    opened.get(mapper.to_path(item.subject) or "", filled_packages) if has_keepers else []
                )
                if suffix == ".tif" and "pyproj" in packages and "rasterio" not in packages:
                    suffix = ".gtx"
                for package in (*keepers, *_CACHING_PACKAGES_BY_SUFFIX.get(suffix, ())):
                    self._observations_by_package.setdefault(package, set()).add(item)

    def _count_misses(self, package: str) -> int:
        return sum(item.cache_info().misses for item in self._watch.list_cached_functions(package))

    def _has_filled_cache(self, package: str) -> bool:
        miss_count = self._count_misses(package)
        previous_count, self._miss_counts[package] = self._miss_counts.get(package, 0), miss_count
        return miss_count != previous_count and not is_audited(package)

    def _record_open(self, path: Any, *options: object) -> None:
        if isinstance(path, int) or not is_recording():
            return
        if (path := os.path.normpath(make_absolute(path))).endswith(".dist-info/entry_points.txt"):
            return  # A search for plugins opens hundreds of these, and is observed as a whole.
        if threading.current_thread() in self._unfiltered_threads:  # They are older than the tracer.
            record_read(path)
        packages = self._packages_by_path.setdefault(path, set())
        frame = sys._getframe(1).f_back
        while frame and is_library_code(frame.f_code):
            package = get_package(frame.f_globals.get("__name__"))
            if package not in _NON_CACHING_PACKAGES:
                packages.add(package)
            frame = frame.f_back
