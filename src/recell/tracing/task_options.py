"""The library options that a client has set and its tasks adopt, such as `xr.set_options` and `rcParams`.

They travel in the view, as differences from the defaults. A task observes those of the libraries that it
used. Options that only affect display, warnings or caches stay in the client.
"""

import contextlib
import functools
import pickle
import re
import sys
import types
from collections.abc import Callable, Mapping, Set
from contextvars import ContextVar
from typing import Any, NamedTuple

from recell.formats.errors import SerializationError
from recell.formats.trace import ObservationKind, PackedOptions
from recell.tracing.hooks.plot_options import PlotOptionMonitor
from recell.tracing.import_hooks import call_after_import

Options = dict[str, Any]

_CLIENT_OPTION = re.compile(
    r"display|styler|warn_|file_cache|mode\.(chained_assignment|performance_warnings)|backend|interactive"
    r"|compute\.use_numexpr"
)
# Importing dask.dataframe sets this, so it would depend on what the client and the worker have loaded.
_FIXED_OPTIONS: dict[str, Options] = {"pandas": {"compute.use_numexpr": False}}


class _OptionStore(NamedTuple):
    """Where a library keeps its options. Each function takes the module first."""

    module_name: str
    read_storage: Callable[[Any], Options]
    read_defaults: Callable[[Any], Options]
    set_option: Callable[[Any, str, Any], object]


def _describe_plain_store(module_name: str) -> _OptionStore:
    """These libraries keep no copy of their defaults, so the module's body is executed again."""

    def read_defaults(module: Any) -> Options:
        scope: dict[str, Any] = {"__name__": module_name, "__package__": module.__package__}
        # The kernel would count the imports of code passed to `exec` as those of the cell.
        types.FunctionType(module.__loader__.get_code(module_name), scope)()
        return resolve_variables(scope["OPTIONS"])

    def resolve_variables(options: Options) -> Options:
        if type(next(iter(options.values()), None)) is not ContextVar:
            return options
        return {key: variable.get(None) for key, variable in options.items()}

    def set_option(module: Any, key: str, value: Any) -> None:
        if type(module.OPTIONS[key]) is ContextVar:
            module.OPTIONS[key].set(value)
        else:
            module.OPTIONS[key] = value

    return _OptionStore(
        module_name, lambda module: resolve_variables(module.OPTIONS), read_defaults, set_option
    )


_STORES = {
    "cf_xarray": _describe_plain_store("cf_xarray.options"),
    "matplotlib": _OptionStore(
        "matplotlib",
        lambda module: module.rcParams,
        lambda module: dict(dict.items(module.rcParamsDefault)),
        lambda module, key, value: dict.__setitem__(module.rcParams, key, value),
    ),
    "pandas": _OptionStore(
        "pandas._config.config",
        lambda config: config._global_config,
        lambda config: {key: option.defval for key, option in config._registered_options.items()},
        lambda config, key, value: config.set_option(key, value),
    ),
    "rioxarray": _describe_plain_store("rioxarray._options"),
    "xarray": _describe_plain_store("xarray.core.options"),
    "xclim": _describe_plain_store("xclim.core.options"),
}
OPTION_PACKAGES = frozenset(_STORES)

# By package, a copy of its dictionary and the result of packing that.
_captured: dict[str, tuple[Options, PackedOptions | None]] = {}


def capture_options() -> dict[str, PackedOptions]:
    """Return the changed options of the loaded libraries, by package. The caller suspends tracing."""
    options = {}
    for package in _STORES:
        if (storage := _find_storage(package)) is None:
            continue
        if package not in _captured or not _is_equal(_captured[package][0].items(), dict.items(storage)):
            _captured[package] = (copy_containers(storage), _pack_changes(package, storage))
        if packed := _captured[package][1]:
            options[package] = packed
    return options


class TaskOptions:
    """Keeps the libraries of a task process, also those that it imports later, at a client's options."""

    def __init__(self) -> None:
        self._options: Mapping[str, PackedOptions] = {}
        self._replaced: dict[str, Options] = {}
        self._plot_options = PlotOptionMonitor()
        for package in _STORES:
            call_after_import(package, lambda module: self._apply_options(module.__name__))

    def adopt_options(self, options: Mapping[str, PackedOptions]) -> None:
        self._options = options
        for package in _STORES:
            self._apply_options(package)

    def take_subjects(self, packages: Set[str]) -> frozenset[tuple[ObservationKind, str]]:
        """Return the options on which the task that just ran, and used `packages`, depends."""
        used = [name for name in _STORES if name in packages and name != "matplotlib"]
        used += ["matplotlib"] * self._plot_options.is_used(packages)
        self._plot_options.reset_usage()
        return frozenset((ObservationKind.OPTIONS, name) for name in used)

    def _apply_options(self, package: str) -> None:
        if (storage := _find_storage(package)) is None:
            return
        store = _STORES[package]
        values = pickle.loads(self._options[package].data) if package in self._options else {}
        values |= _FIXED_OPTIONS.get(package, {})
        replaced = self._replaced.pop(package, {})
        initial = _list_options(package, storage) | replaced if values else {}
        self._replaced[package] = {key: initial[key] for key in values.keys() & initial.keys()}
        for key in replaced.keys() | self._replaced[package].keys():
            store.set_option(sys.modules[store.module_name], key, (replaced | values)[key])


def list_option_readers() -> dict[str, Callable[[Any], Options]]:
    """Return, by module name, the function that returns that module's options without copying them."""
    return {store.module_name: store.read_storage for store in _STORES.values()}


def _find_storage(package: str) -> Options | None:
    store = _STORES[package]
    try:
        return (
            store.read_storage(sys.modules[store.module_name]) if store.module_name in sys.modules else None
        )
    except AttributeError:  # The module is still being imported, or this version keeps them elsewhere.
        return None


def copy_containers(value: Any) -> Any:
    """Copy nested dictionaries and lists, without calling the methods of a subclass."""
    if isinstance(value, dict):
        return {key: copy_containers(item) for key, item in dict.items(value)}
    return list(map(copy_containers, value)) if type(value) is list else value


def _list_options(package: str, storage: Options, prefix: str = "") -> Options:
    """Return the options by their dotted names. Only pandas nests them."""
    options: Options = {}
    for key, value in dict.items(storage):
        if package == "pandas" and isinstance(value, dict):
            options |= _list_options(package, value, f"{prefix}{key}.")
        else:
            options[prefix + key] = value
    return options


def _pack_changes(package: str, storage: Options) -> PackedOptions | None:
    from recell.fingerprint.values import hash_value

    defaults, changes = _read_defaults(package), {}
    for key, value in sorted(_list_options(package, storage).items()):
        if key in defaults and not _CLIENT_OPTION.match(key) and not _is_equal(value, defaults[key]):
            with contextlib.suppress(pickle.PicklingError, AttributeError, TypeError, SerializationError):
                if hash_value(value) and b"__main__" not in pickle.dumps(value):
                    changes[key] = value
    return PackedOptions(hash_value(changes), pickle.dumps(changes)) if changes else None


@functools.cache
def _read_defaults(package: str) -> Options:
    store = _STORES[package]
    return store.read_defaults(sys.modules[store.module_name])


def _is_equal(first: object, second: object) -> bool:
    try:
        return first is second or bool(first == second)
    except ValueError:  # An option holds an array.
        return False
