"""Observes imports, also of loaded modules, and searches for modules, plugins and shared libraries."""

import builtins
import os
import sys
import threading
from collections.abc import Sequence
from types import ModuleType
from typing import Any

from recell.fingerprint.binaries import is_platform_library
from recell.fingerprint.environment import (
    ALL_MODULES,
    find_native_packages,
    follow_installations,
    get_conda_prefixes,
    get_providers,
    normalize_name,
)
from recell.fingerprint.modules import is_user_module, preimported_paths
from recell.formats.module_names import get_package
from recell.formats.trace import ObservationKind
from recell.tracing.environment.late_variables import changed_variables
from recell.tracing.environment.library_graph import (
    VERSIONLESS_PACKAGES,
    add_dynamic_import,
    add_library_input,
    add_module,
    add_opaque_package,
    pending_imports,
)
from recell.tracing.environment.library_inputs import LIBRARY_PREFIX, PACKAGE_PREFIX, find_conda_dependencies
from recell.tracing.environment.package_variables import NATIVE_VARIABLES
from recell.tracing.environment.preimported_modules import check_preimported_modules, check_relative_import
from recell.tracing.hooks.audit_events import set_audit_handler
from recell.tracing.hooks.callers import find_caller, get_library_prefixes, is_user_call
from recell.tracing.hooks.imports import check_shadowed_library, record_module_test
from recell.tracing.hooks.library_data import install_library_data_hooks
from recell.tracing.hooks.patching import Function, wrap_permanently
from recell.tracing.locations.path_literals import source_paths
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.scope import add_note, is_recording

# xarray imports every installed backend to list them. Only the one that opens a dataset is used.
_XARRAY_PLUGINS = "xarray.backends.plugins"
_XARRAY_GROUP = "xarray.backends"
_PREFERRED_ENGINES = {"netcdf4": "netCDF4", "h5netcdf": "h5netcdf", "scipy": "scipy"}

# The modules whose bodies are executing, and whether each is compiled.
_executing_modules: list[tuple[str, bool]] = []


class _ThreadImports(threading.local):
    """`compiled_module` is the innermost module that this thread executes, or "" if that is not compiled."""

    compiled_module = ""


_thread_imports = _ThreadImports()


def _is_checked_importer(scope: object) -> bool:
    """Return whether an import statement with the globals `scope` may get an outdated snapshot."""
    if not ((preimported_paths or changed_variables) and isinstance(scope, dict)):
        return False
    is_snapshot = "__recell_importable__" in scope
    return is_snapshot or bool(changed_variables and is_user_module(dict.get(scope, "__name__")))


def install_installation_hooks() -> None:
    original_import, add_import = builtins.__import__, pending_imports.add

    def import_module(
        name: str,
        globals: Any = None,
        locals: Any = None,
        fromlist: Sequence[str] | None = (),
        level: int = 0,
    ) -> ModuleType:
        if level:
            if _is_checked_importer(globals):
                check_relative_import(name, fromlist or (), level, globals.get("__package__"))
        elif not isinstance(globals, dict) or not globals:
            _add_dynamic_import(name)
        else:
            # C code, such as pickle's, passes a list and looks the module up again for every use.
            is_kept = (
                True if _executing_modules else False if type(fromlist) is list and not fromlist else None
            )
            add_import((importer := dict.get(globals, "__name__"), name, is_kept))
            for item in fromlist if fromlist and "." not in name and name not in VERSIONLESS_PACKAGES else ():
                if _is_subpackage(name, item):
                    add_import((importer, f"{name}.{item}", is_kept))
            if type(fromlist) is not list and _is_checked_importer(globals):
                check_preimported_modules(name, fromlist or ())
        return original_import(name, globals, locals, fromlist, level)

    # The serializer finds a library function by its module and name.
    import_module.__module__, import_module.__qualname__ = "builtins", "__import__"
    builtins.__import__ = import_module
    wrap_permanently("importlib", "import_module", _import_by_name)
    wrap_permanently("importlib.util", "find_spec", _find_module)
    wrap_permanently("importlib.machinery", "SourceFileLoader.exec_module", _execute_source)
    wrap_permanently("importlib.machinery", "ExtensionFileLoader.exec_module", _execute_extension)
    wrap_permanently("pkgutil", "iter_modules", _list_modules)
    for module_name in ("importlib.metadata", "importlib_metadata"):
        wrap_permanently(module_name, "distribution", _find_distribution)
        wrap_permanently(module_name, "distributions", _list_distributions)
        wrap_permanently(module_name, "EntryPoints.select", _select_plugins)
    wrap_permanently("importlib.metadata", "SelectableGroups.get", _select_plugins)
    wrap_permanently("importlib.metadata", "SelectableGroups.__getitem__", _select_plugins)
    wrap_permanently("ctypes", "CDLL.__init__", _load_library)
    set_audit_handler("ctypes.dlsym", _record_symbol)
    wrap_permanently("cffi.api", "FFI.dlopen", _load_library)
    wrap_permanently(_XARRAY_PLUGINS, "get_backend", _get_backend)
    wrap_permanently(_XARRAY_PLUGINS, "guess_engine", _guess_engine)
    sys.meta_path.insert(0, _ImportObserver())
    install_library_data_hooks()
    for package in set(map(get_package, list(sys.modules))):
        add_opaque_package(package)


class _ImportObserver:
    """Finds nothing. Cython's imports bypass `builtins.__import__`, but consult the finders."""

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        if path is None:
            follow_installations()
        if importer := _thread_imports.compiled_module:
            pending_imports.add((importer, name, True))


def _is_subpackage(package: str, name: str) -> bool:
    """Return False if `name` is known to be another kind of attribute of `package`."""
    return type(getattr(sys.modules.get(package), "__dict__", {}).get(name, sys)) is ModuleType


def _add_input(kind: ObservationKind, subject: str) -> None:
    caller, is_library = find_caller()
    if not is_library:
        _add_work_input(kind, subject)
    else:
        add_library_input(caller, kind, subject)


def _add_work_input(kind: ObservationKind, subject: str) -> None:
    if is_recording():
        add_note(NoteKind.LIBRARY_INPUT, subject, kind.name)


def _add_dynamic_import(name: str) -> None:
    caller, is_library = find_caller()
    add_dynamic_import(caller, name, bool(_executing_modules))
    if not is_library and isinstance(name, str):
        check_shadowed_library(get_package(name))


def _import_by_name(original: Function, name: str, package: str | None = None) -> Any:
    _add_dynamic_import(package if package and name.startswith(".") else name)
    return original(name, package)


def _find_module(original: Function, name: str, package: str | None = None) -> Any:
    if (top_level_name := get_package(name)) not in VERSIONLESS_PACKAGES:
        _add_input(ObservationKind.MODULE, top_level_name)
    if top_level_name and top_level_name not in sys.modules and not find_caller()[1]:
        check_shadowed_library(top_level_name)
    spec = original(name, package)
    if top_level_name and name not in sys.modules and not find_caller()[1]:
        record_module_test(name, spec)
    return spec


def _execute_source(original: Function, loader: Any, module: ModuleType, is_compiled: bool = False) -> None:
    entry = (loader.name, is_compiled)
    add_module(loader.name, (get_package(loader.name), False) in _executing_modules)
    if not is_compiled and not loader.path.startswith(get_library_prefixes()):
        source_paths.add_file(loader.path)
    _executing_modules.append(entry)
    outer_module = _thread_imports.compiled_module
    _thread_imports.compiled_module = loader.name if is_compiled else ""
    try:
        original(loader, module)
    finally:
        _thread_imports.compiled_module = outer_module
        _executing_modules.remove(entry)


def _execute_extension(original: Function, loader: Any, module: ModuleType) -> None:
    _execute_source(original, loader, module, is_compiled=True)
    package = get_package(loader.name)
    add_opaque_package(package)
    values = getattr(module, "__dict__", {}).values()
    pending_imports.update((package, value.__name__, True) for value in values if type(value) is ModuleType)
    if package not in NATIVE_VARIABLES:
        add_library_input(package, ObservationKind.BINARY_VARIABLES, PACKAGE_PREFIX + package)
    for pattern in NATIVE_VARIABLES.get(package, "").split():
        add_library_input(package, ObservationKind.LIBRARY_VARIABLES, pattern)
    if get_conda_prefixes() and package not in VERSIONLESS_PACKAGES:
        is_described = any(map(find_native_packages, get_providers(package)))
        for name in () if is_described else find_conda_dependencies(loader.path):
            add_library_input(package, ObservationKind.DISTRIBUTION, name)


def _list_modules(original: Function, path: Any = None, prefix: str = "") -> Any:
    # The path of a regular package is a list. Any distribution can extend that of a namespace package.
    if type(path) is not list:
        _add_input(ObservationKind.MODULE, ALL_MODULES)
    return original(path, prefix)


def _find_distribution(original: Function, distribution_name: str) -> Any:
    if distribution_name and distribution_name != "recell":
        _add_input(ObservationKind.DISTRIBUTION, normalize_name(distribution_name))
    return original(distribution_name)


def _list_distributions(original: Function, **filters: Any) -> Any:
    if sys._getframe(2).f_code.co_name != "entry_points":
        _add_input(ObservationKind.MODULE, ALL_MODULES)
    return original(**filters)


def _select_plugins(original: Function, entry_points: Any, *args: Any, **kwargs: Any) -> Any:
    if group := args[0] if args else kwargs.get("group"):
        _add_input(ObservationKind.PLUGINS, str(group))
    return original(entry_points, *args, **kwargs)


def _load_library(original: Function, loader: Any, name: Any, *args: Any, **kwargs: Any) -> Any:
    if isinstance(name, str | os.PathLike) and not is_platform_library(file_name := os.path.basename(name)):
        _add_input(ObservationKind.BINARY_VARIABLES, LIBRARY_PREFIX + file_name)
        for conda_name in find_conda_dependencies(os.fspath(name)):
            _add_input(ObservationKind.DISTRIBUTION, conda_name)
        caller, is_library = find_caller()
        if is_library:
            add_opaque_package(get_package(caller))
        if is_library and (package := get_package(caller)) not in NATIVE_VARIABLES:
            add_library_input(package, ObservationKind.BINARY_VARIABLES, PACKAGE_PREFIX + package)
    return original(loader, name, *args, **kwargs)


def _record_symbol(library: Any, name: Any) -> None:
    if name in ("getenv", "secure_getenv") and is_recording() and is_user_call(("ctypes",)):
        add_note(NoteKind.VARIABLE, "*")


def _get_backend(original: Function, engine: object) -> object:
    backend = original(engine)
    pending_imports.add(("xarray.backends", type(backend).__module__, False))
    return backend


def _guess_engine(original: Function, *args: Any, **kwargs: Any) -> Any:
    """The choice depends on the engines that are tried before the chosen one."""
    engine = original(*args, **kwargs)
    for name, module_name in _PREFERRED_ENGINES.items():
        if name == engine:
            return engine
        _add_work_input(ObservationKind.MODULE, module_name)
    _add_work_input(ObservationKind.PLUGINS, _XARRAY_GROUP)
    return engine
