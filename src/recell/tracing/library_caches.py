"""Files that an installed library may keep in memory, so that a later cell uses them with no system call."""

import os
import sys
from collections.abc import Iterable
from types import FrameType
from typing import Any

from recell.fingerprint.environment import get_environment, get_providers
from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.hooks.callers import is_library_code
from recell.tracing.paths import PathMapper
from recell.tracing.scope import is_recording, make_absolute

# Packages that keep no data from a user's file, or whose caches have an adapter, or that only call back.
_NON_CACHING_PACKAGES = (sys.stdlib_module_names - {"gettext", "mimetypes", "zoneinfo"}) | {
    *("numpy", "scipy", "pandas", "xarray", "dask", "zarr", "fsspec", "pyarrow", "h5py", "h5netcdf"),
    *("netCDF4", "PIL", "matplotlib", "openpyxl", "joblib", "toolz", "tqdm", "IPython", "recell"),
}


class LibraryCaches:
    """Attributes each file that Python code opens to the other libraries on the stack. Create at most one."""

    def __init__(self) -> None:
        self._packages_by_path: dict[str, set[str]] = {}
        self._observations_by_package: dict[str, set[Observation]] = {}
        record_open = self._record_open

        def handle_event(event: str, arguments: tuple[Any, ...]) -> None:
            if event == "open" and not isinstance(arguments[0], int) and is_recording():
                record_open(arguments[0], sys._getframe().f_back)

        sys.addaudithook(handle_event)

    def inherit_observations(
        self, module_names: Iterable[str], observations: Iterable[Observation], view: View
    ) -> set[Observation]:
        """Return a cell's `observations`, with the files that its libraries read during earlier cells."""
        packages = {name.partition(".")[0] for name in module_names}
        result = set(observations)
        opened, self._packages_by_path = self._packages_by_path, {}
        mapper = PathMapper(view)
        for item in result:
            if item.subject.endswith("/matplotlibrc"):  # Read, or found absent, once at import.
                self._observations_by_package.setdefault("matplotlib", set()).add(item)
            elif opened and item.kind is ObservationKind.FILE:
                for package in opened.get(mapper.to_path(item.subject) or "", ()):
                    self._observations_by_package.setdefault(package, set()).add(item)
        for package, cached in self._observations_by_package.items():
            if package in packages or get_environment(packages).keys() & get_providers(package):
                result |= cached
        return result

    def _record_open(self, path: Any, frame: FrameType | None) -> None:
        while frame and is_library_code(frame.f_code):
            package = str(frame.f_globals.get("__name__")).partition(".")[0]
            if package not in _NON_CACHING_PACKAGES:
                self._packages_by_path.setdefault(os.path.normpath(make_absolute(path)), set()).add(package)
            frame = frame.f_back
