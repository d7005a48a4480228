"""The core: the libraries whose values and settings recell is tested with, and the versions tested.

Reducers and hooks read private attributes, so they are evidence only for the releases that the tests ran on.
A later release must pass a self-test. Any other one is handled like an unknown library, which costs checks
and replays but not correctness.
"""

import functools
import re
import sys
from collections.abc import Callable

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
    "numpy": ((1, 26), (2, 6)),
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

# By package, the first function that a hook did not find in it.
missing_targets: dict[str, str] = {}
# By package, why it was found to be outside the core, and what that costs.
exclusion_notices: dict[str, str] = {}

_self_test: Callable[[str, str], str] | None = None


def set_self_test(self_test: Callable[[str, str], str]) -> None:
    """`self_test` takes a package and its version, and returns what failed, or ""."""
    global _self_test
    _self_test = self_test
    _find_version_problem.cache_clear()


def is_core(package: str) -> bool:
    """Return whether the version of the top-level `package` is trusted, and every hook found its target."""
    package = _PARENT_PACKAGES.get(package, package)
    if package in TESTED_VERSIONS:
        if problem := missing_targets.get(package) or _find_version_problem(package):
            _record_exclusion(package, problem)
        return not problem
    is_listed = package in sys.stdlib_module_names or package in _DEPENDENCIES or package == "recell"
    return is_listed and package not in missing_targets


def exclude_from_core(module_name: str, qualified_name: str) -> None:
    """Record that the installed module lacks a function that a hook relies on."""
    missing_targets.setdefault(module_name.partition(".")[0], f"it has no {module_name}.{qualified_name}")


@functools.cache
def _record_exclusion(package: str, problem: str) -> None:
    if version := find_version(package):
        effect = "Cells that use it are checked and replayed more often"
        exclusion_notices[package] = f"{package} {version} is not trusted, because {problem}. {effect}"


@functools.cache
def _find_version_problem(package: str) -> str:
    (first, last), version = TESTED_VERSIONS[package], find_version(package)
    series = tuple(map(int, re.findall(r"\d+", version)[:2]))
    if series < first:
        return f"it is older than {first[0]}.{first[1]}"
    if series <= last:
        return ""
    failure = _self_test(package, version) if _self_test else "it has not run"
    return failure and f"it failed recell's self-test: {failure}"


def find_version(package: str) -> str:
    if version := getattr(sys.modules.get(package), "__version__", ""):
        return str(version)
    import importlib.metadata

    try:
        return importlib.metadata.version(package)
    except importlib.metadata.PackageNotFoundError:
        return ""
