"""The core: the libraries whose values and settings recell is tested with, and the versions tested.

Reducers and hooks read private attributes, so they are evidence only for the releases that the tests ran on.
Any other release is handled like an unknown library, which costs checks and replays but not correctness.
"""

import functools
import re
import sys

# The first and the last tested release series of each package.
TESTED_VERSIONS = {
    "cftime": ((1, 6), (1, 6)),
    "dask": ((2025, 5), (2027, 1)),
    "fsspec": ((2024, 12), (2027, 1)),
    "h5netcdf": ((1, 4), (1, 9)),
    "h5py": ((3, 12), (3, 16)),
    "matplotlib": ((3, 9), (3, 11)),
    "netCDF4": ((1, 7), (1, 7)),
    "numcodecs": ((0, 13), (0, 18)),
    "numpy": ((1, 26), (2, 5)),
    "pandas": ((2, 2), (3, 1)),
    "pyarrow": ((18, 0), (27, 0)),
    "scipy": ((1, 14), (1, 18)),
    "xarray": ((2024, 11), (2026, 12)),
    "zarr": ((2, 18), (3, 5)),
}
# What those require. recell has no reducer or hook that depends on the version of one of these.
_DEPENDENCIES = frozenset(
    """
    PIL certifi click cloudpickle contourpy cycler cytoolz dateutil donfig fontTools google_crc32c
    importlib_metadata kiwisolver locket packaging partd pyparsing pytz six tlz toolz typing_extensions tzdata
    yaml zipp
    """.split()  # noqa: SIM905
)
_PARENT_PACKAGES = {"mpl_toolkits": "matplotlib", "pylab": "matplotlib"}

_packages_with_missing_targets: set[str] = set()


def is_core(package: str) -> bool:
    """Return whether the top-level `package` has a tested version, and every hook found its target in it."""
    package = _PARENT_PACKAGES.get(package, package)
    if package in _packages_with_missing_targets:
        return False
    if package in TESTED_VERSIONS:
        return _has_tested_version(package)
    return package in sys.stdlib_module_names or package in _DEPENDENCIES or package == "recell"


def exclude_from_core(package: str) -> None:
    """Record that the installed version of `package` lacks something that a hook relies on."""
    _packages_with_missing_targets.add(package)


@functools.cache
def _has_tested_version(package: str) -> bool:
    first, last = TESTED_VERSIONS[package]
    return first <= tuple(map(int, re.findall(r"\d+", _find_version(package))[:2])) <= last


def _find_version(package: str) -> str:
    if version := getattr(sys.modules.get(package), "__version__", ""):
        return str(version)
    import importlib.metadata

    try:
        return importlib.metadata.version(package)
    except importlib.metadata.PackageNotFoundError:
        return ""
