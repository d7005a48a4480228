"""What the installed libraries of this process have imported, searched for and read.

A library keeps the answer to `try: import bottleneck`, so all later work that uses the library depends on
that answer, although only the first asks. The hooks that report here stay active between observations.
"""

import collections
import functools
import sys
from collections.abc import Callable, Container, Iterable, Iterator
from typing import NamedTuple

from recell.fingerprint.conda import CONDA_PREFIX
from recell.fingerprint.edited_packages import can_have_edits
from recell.fingerprint.environment import (
    get_conda_prefixes,
    get_environment,
    get_packages,
    get_providers,
    has_modules,
    select_environment,
)
from recell.fingerprint.modules import is_local_module, is_user_module
from recell.fingerprint.registry import is_adapted_package
from recell.formats.module_names import get_package
from recell.formats.trace import ObservationKind
from recell.libraries.incidental_imports import is_incidental_import
from recell.libraries.packages import is_audited

Subject = tuple[ObservationKind, str]

_ADAPTER_PREFIX = "recell.fingerprint.adapters."
VERSIONLESS_PACKAGES = sys.stdlib_module_names | {"recell", "__main__", "__mp_main__", ""}
# Their functions import an optional dependency in every call that uses it, and a subpackage that is not
# imported with them, such as dask.dataframe, is used only by code that names it.
_MODULAR_PACKAGES = frozenset(
    {"numpy", "scipy", "pandas", "pyarrow", "xarray", "dask", "sklearn", "matplotlib"}
)
_REIMPORTING_MODULES = frozenset({"pandas.compat._optional", "xarray.core.utils"})
# _MODULAR_PACKAGES look these up only to draw, to schedule, to name tasks or to recognize their types.
_INCIDENTAL_PACKAGES = frozenset(
    {"bokeh", "ipywidgets", "jinja2", "matplotlib", "mpl_toolkits", "nc_time_axis", "rich", "distributed"}
    | {"psutil", "tblib", "cityhash", "mmh3", "xxhash", "cupy", "cupyx", "cython", "uarray"}
)
# xarray's backends count when one opens a dataset, and Dask's arrays when work has one.
_INCIDENTAL_XARRAY_PROBES = frozenset({"dask", "h5netcdf", "netCDF4", "pydap", "scipy", "zarr"})
_INCIDENTAL_IMPORTERS = frozenset(
    {
        "numpy._core.function_base",
        "numpy.core.function_base",
        "xarray.backends.plugins",
        "xarray.namedarray.pycompat",
    }
)
_SHELL_PACKAGES = frozenset({"IPython", "ipykernel", "matplotlib_inline"})
# Work that reaches none of these, and only audited packages, cannot get a time zone from a cache.
_TIME_ZONE_PACKAGES = frozenset({"datetime", "dateutil", "pandas", "pyarrow", "pytz", "zoneinfo"})


class Usage(NamedTuple):
    """`packages` are the loaded libraries that work can reach, and `local_modules` their local plugins.

    `subjects` are the inputs of the work. Unlike `packages`, they leave out a declared requirement that no
    library of the work has imported.
    """

    subjects: frozenset[Subject]
    packages: frozenset[str]
    local_modules: frozenset[str]


# The importing module, the imported one, and whether the importer may keep it (None: by its package).
pending_imports: set[tuple[object, str, bool | None]] = set()

# A unit is a top-level package or one of `_separate_subpackages`.
_imports_by_unit: dict[str, set[str]] = {}
_subjects_by_unit: dict[str, set[Subject]] = {}
_separate_subpackages: set[str] = set()
_usages: dict[frozenset[str], Usage] = {}
# The packages that have loaded native code, or were imported before the hooks were installed.
_opaque_packages: set[str] = set()
# The distributions with time zone data, once this process has loaded a zone.
_time_zone_distributions: list[str] = []


def add_opaque_package(package: str) -> None:
    """Record that `package` may use its declared requirements without an observable import."""
    if package not in _opaque_packages:
        _opaque_packages.add(package)
        _usages.clear()


def add_time_zone_data() -> list[str]:
    """Record that a time zone is loaded, which later work gets from a cache. Return its distributions."""
    if not _time_zone_distributions:
        _time_zone_distributions[:] = ["tzdata", *([f"{CONDA_PREFIX}tzdata"] if get_conda_prefixes() else [])]
        _usages.clear()
    return _time_zone_distributions


def add_module(name: str, is_package_executing: bool) -> None:
    """Record that the module `name` starts to execute."""
    if not is_package_executing and name.count(".") == 1 and get_package(name) in _MODULAR_PACKAGES:
        _separate_subpackages.add(name)
        _get_unit.cache_clear()
    _usages.clear()


def add_dynamic_import(importer: str, name: str, is_importing: bool) -> None:
    """Record an import by name. `is_importing` says that a module body is executing."""
    is_repeated = importer in _REIMPORTING_MODULES or get_package(importer) == "recell"
    pending_imports.add((importer, name, is_importing or not is_repeated))


def add_library_input(module_name: str, kind: ObservationKind, subject: str) -> None:
    """Make `subject` an input of all work that uses the library of `module_name` from now on."""
    subjects = _subjects_by_unit.setdefault(_get_unit(module_name), set())
    if (kind, subject) in subjects or module_name in _INCIDENTAL_IMPORTERS:
        return
    package = get_package(module_name)
    if kind is not ObservationKind.MODULE or not (
        _is_ignored(package, subject) or (package == "xarray" and subject in _INCIDENTAL_XARRAY_PROBES)
    ):
        subjects.add((kind, subject))
        _usages.clear()


def add_registered_modules(package: str, module_names: Iterable[str]) -> None:
    """Record that `package` holds functions or objects of `module_names`, to which no import of its leads."""
    if names := {name for name in module_names if get_package(name) not in {package, *VERSIONLESS_PACKAGES}}:
        own_subjects = find_usage(frozenset([package])).subjects
        for kind, subject in find_usage(frozenset(names)).subjects - own_subjects:
            if kind in (ObservationKind.DISTRIBUTION, ObservationKind.EDITS, ObservationKind.MODULE):
                add_library_input(package, kind, subject)


def take_imports() -> list[tuple[str, str]]:
    """Return (importer, module) for the new imports that affect only the work that made them.

    The importer is "" for compiled code that user code called.
    """
    entries_by_importer = collections.defaultdict(list)
    while pending_imports:
        importer, name, is_kept = pending_imports.pop()
        if isinstance(importer, str) and isinstance(name, str):
            entries_by_importer[importer].append((name, is_kept))
    imports = []
    for importer, entries in entries_by_importer.items():
        package = get_package(importer)
        if package == "recell":
            imports += [(importer, name) for name, is_kept in entries if not is_kept]
        elif package in sys.stdlib_module_names or importer in _INCIDENTAL_IMPORTERS:
            continue
        elif package not in _MODULAR_PACKAGES and is_user_module(importer):
            imports += [("" if is_kept is False else importer, name) for name, is_kept in entries]
        else:
            imports += [(importer, name) for name in _add_library_imports(importer, entries)]
    return imports


def _add_library_imports(importer: str, entries: list[tuple[str, bool | None]]) -> list[str]:
    """Record the imports that the library module `importer` may keep, and return the other modules."""
    package, unit, names = get_package(importer), _get_unit(importer), []
    for name, is_kept in entries:
        if name in VERSIONLESS_PACKAGES or _get_unit(name) == unit or _is_ignored(package, get_package(name)):
            continue
        if package in _MODULAR_PACKAGES if is_kept is None else not is_kept or importer == get_package(name):
            names.append(name)
        elif name not in _imports_by_unit.setdefault(unit, set()):
            _imports_by_unit[unit].add(name)
            _usages.clear()
    return names


def find_usage(module_names: frozenset[str]) -> Usage:
    """Return what work that uses `module_names` depends on. Call `take_imports` first."""
    if (usage := _usages.get(module_names)) is None:
        usage = _usages[module_names] = _compute_usage(module_names)
    return usage


def find_subpackages(module_names: Iterable[str], attribute_names: Container[str]) -> set[str]:
    """Return the subpackages that code reaches from `module_names` through `attribute_names`."""
    packages = set(map(get_package, module_names))
    pairs = (name.split(".") for name in _separate_subpackages)
    return {f"{package}.{name}" for package, name in pairs if package in packages and name in attribute_names}


def list_libraries() -> frozenset[str]:
    """Return the packages and subpackages that have imported or read something."""
    return frozenset({*_imports_by_unit, *_subjects_by_unit} - VERSIONLESS_PACKAGES)


def resolve_providers(subjects: Iterable[Subject]) -> Iterator[Subject]:
    """Replace each MODULE in `subjects` by the distributions that provide it, if there are any."""
    for kind, name in subjects:
        providers = get_providers(name) if kind is ObservationKind.MODULE else ()
        yield from [(ObservationKind.DISTRIBUTION, provider) for provider in providers] or [(kind, name)]


def _compute_usage(module_names: frozenset[str]) -> Usage:
    reachable = _follow_imports(module_names, get_environment)
    # The pickle of a numpy scalar names only recell's adapter, but its methods are numpy's.
    adapted = filter(is_adapted_package, (name.removeprefix(_ADAPTER_PREFIX) for name in module_names))
    used = _follow_imports(
        module_names.union(adapted), lambda names: select_environment(names, _is_use_unobservable)
    )
    packages = used.packages.union(map(get_package, module_names))
    has_time_zones = any(package in _TIME_ZONE_PACKAGES or not is_audited(package) for package in packages)
    names = _time_zone_distributions if has_time_zones else ()
    return reachable._replace(
        subjects=used.subjects.union((ObservationKind.DISTRIBUTION, name) for name in names)
    )


def _is_use_unobservable(distribution_name: str, requirement: str) -> bool:
    """Return whether `distribution_name` may use `requirement` although no import of it was observed."""
    loaded_packages = get_packages(distribution_name) & sys.modules.keys()
    return not (loaded_packages and _opaque_packages.isdisjoint(loaded_packages) and has_modules(requirement))


def _follow_imports(
    module_names: frozenset[str], find_environment: Callable[[set[str]], dict[str, str]]
) -> Usage:
    subjects: set[Subject] = set()
    names, visited = set(module_names), set[str]()
    while True:
        named_units = set(map(_get_unit, names))
        packages = {*map(get_package, named_units)} - VERSIONLESS_PACKAGES
        environment = find_environment(named_units)
        required = {package for name in environment for package in get_packages(name)} & sys.modules.keys()
        units = {*packages, *required, *named_units} - VERSIONLESS_PACKAGES - visited
        if not units:
            break
        visited |= units
        for unit in units:
            subjects.update(_subjects_by_unit.get(unit, ()))
            names.update(_imports_by_unit.get(unit, ()))
    libraries = {name for name in packages if not _is_loaded_locally(name)}
    subjects.update((ObservationKind.DISTRIBUTION, name) for name in environment)
    subjects.update((ObservationKind.MODULE, name) for name in libraries)
    loaded = {name for name in libraries | required if name in sys.modules and not is_local_module(name)}
    subjects.update((ObservationKind.EDITS, name) for name in filter(can_have_edits, libraries | loaded))
    return Usage(
        frozenset(resolve_providers(subjects)),
        frozenset(loaded),
        frozenset(filter(_is_loaded_locally, names - module_names)),
    )


@functools.cache
def _get_unit(module_name: str) -> str:
    parts = module_name.split(".", 2)
    return subpackage if (subpackage := ".".join(parts[:2])) in _separate_subpackages else parts[0]


def _is_loaded_locally(name: str) -> bool:
    return name in sys.modules and is_local_module(name)


def _is_ignored(importing_package: str, package: str) -> bool:
    return (
        package in VERSIONLESS_PACKAGES
        or package in _SHELL_PACKAGES
        or is_incidental_import(importing_package, package)
        or (package in _INCIDENTAL_PACKAGES and importing_package in _MODULAR_PACKAGES - {package})
    )
