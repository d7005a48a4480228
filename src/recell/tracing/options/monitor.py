"""Observing which library options the running work reads and assigns."""

import contextlib
import functools
import inspect
import os
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator
from contextvars import ContextVar
from types import FunctionType, ModuleType
from typing import Any

from recell.formats.module_names import get_package
from recell.libraries.import_hooks import call_after_import
from recell.libraries.option_stores import OPTION_STORES
from recell.libraries.packages import is_audited
from recell.tracing.hooks.callers import is_library_import, is_user_call, list_calling_libraries
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.scope import is_recording

# The options that were used since these sets were last cleared, as (package, key).
read_options: set[tuple[str, str]] = set()
assigned_options: set[tuple[str, str]] = set()
# Those that user code replaced with `dask.config.set`. A later read gets the work's own value.
_overwritten_options: set[tuple[str, str]] = set()

_FORK = ("os", "fork")  # A child process may read any option.
# Reading one of these stands for reading any option of its group.
_PLOT_OPTION, _PRINT_OPTION = ("matplotlib", "font.size"), ("numpy", "precision")
_observed_packages: set[str] = set()
# By `dask.config.set` object, the options whose earlier values it holds only to undo its assignments.
_replaced_options: weakref.WeakKeyDictionary[object, set[tuple[str, str]]] = weakref.WeakKeyDictionary()


@functools.cache
def install_option_hooks() -> None:
    os.register_at_fork(before=lambda: read_options.add(_FORK))
    for package, observe_options in _OBSERVERS.items():
        call_after_import(package, functools.partial(_install_observer, observe_options))


def clear_accesses() -> None:
    for options in (read_options, assigned_options, _overwritten_options):
        options.clear()


@contextlib.contextmanager
def ignore_accesses() -> Iterator[None]:
    copies = [(options, options.copy()) for options in (read_options, assigned_options, _overwritten_options)]
    try:
        yield
    finally:
        for options, copy in copies:
            options.clear()
            options.update(copy)


def list_used_options(packages: Iterable[str]) -> set[tuple[str, str]]:
    """Return the options that work, which could reach `packages`, has read or may have read unobserved."""
    unobserved = _OBSERVERS.keys() - (() if _FORK in read_options else _observed_packages)
    held_options = _overwritten_options & set().union(*_replaced_options.copy().values())
    return (read_options | held_options) - {_FORK} | {
        (package, key)
        for package in unobserved.intersection(packages)
        for key in OPTION_STORES[package].read_options()
    }


def list_groups(options: Iterable[tuple[str, str]], packages: Iterable[str]) -> set[str]:
    """Return the groups of `options`, and those that every use of `packages` depends on."""
    groups = {OPTION_STORES[package].get_group(key) for package, key in options}
    return groups | {f"{package} options" for package in OPTION_STORES.keys() & packages}


def _install_observer(observe_options: Callable[[Any], None], module: ModuleType) -> None:
    try:
        observe_options(sys.modules[OPTION_STORES[module.__name__].module_name])
    except (AttributeError, LookupError):  # This version keeps its options elsewhere.
        return
    _observed_packages.add(module.__name__)


class _ObservedDict(dict[str, Any]):
    """A copy of the options of `package` whose keys start with `prefix`. Its own copies are plain."""

    __slots__ = ("_package", "_prefix")

    def __init__(self, options: dict[str, Any], package: str, prefix: str = "") -> None:
        super().__init__(options)
        self._package, self._prefix = package, prefix

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        return dict, (list(self.items()),)

    def __setitem__(self, key: str, value: Any) -> None:
        assigned_options.add((self._package, f"{self._prefix}{key}"))
        super().__setitem__(key, value)


def _observe_method(method: Any, takes_key: bool) -> None:
    def read_observed_options(self: _ObservedDict, *arguments: Any) -> Any:
        for key in arguments[:1] if takes_key else dict.keys(self):
            if (option := (self._package, f"{self._prefix}{key}")) not in _overwritten_options:
                read_options.add(option)
        return method(self, *arguments)

    setattr(_ObservedDict, method.__name__, read_observed_options)


for _name in ("__contains__", "__getitem__", "get", "pop", "setdefault"):
    _observe_method(getattr(dict, _name), takes_key=True)
for _name in ("__iter__", "__repr__", "copy", "items", "keys", "values"):
    _observe_method(getattr(dict, _name), takes_key=False)


def _replace_dictionary(module: Any, name: str) -> None:
    """Observe the attribute `name` of `module`, also in default arguments and the modules that import it."""
    original = getattr(module, name)
    observed = _ObservedDict(original, get_package(module.__name__))
    for key, value in list(vars(module).items()):
        if value is original:
            setattr(module, key, observed)
        elif type(function := value.__init__ if type(value) is type else value) is FunctionType:  # type: ignore[misc]
            defaults = (observed if item is original else item for item in function.__defaults__ or ())
            function.__defaults__ = tuple(defaults) or None
    for importer in list(sys.modules.values()):
        if type(importer) is ModuleType and vars(importer).get(name) is original:
            setattr(importer, name, observed)


def _observe_dask(config: Any) -> None:
    """An earlier value that `set` keeps is an input only if its result is used, or outlives the work."""

    def assign_options(original: Function, setter: Any, /, *arguments: Any, **keywords: Any) -> None:
        earlier_reads = read_options.copy()
        original(setter, *arguments, **keywords)
        if setter.config is config.config and is_user_call([__name__]):
            replaced = {("dask", path[0]) for _, path, _ in vars(setter)["_record"] if len(path) == 1}
            # A nested key keeps the other items of its dictionary.
            replaced = {item for item in replaced if not isinstance(dict.get(config.config, item[1]), dict)}
            _replaced_options[setter] = replaced
            _overwritten_options.update(replaced)
            read_options.difference_update(replaced - earlier_reads)

    def read_undo_record(setter: object) -> Any:
        read_options.update(_replaced_options.get(setter, ()))
        return vars(setter)["_record"]

    _replace_dictionary(config, "config")
    config.set._record = property(read_undo_record, lambda setter, items: vars(setter).update(_record=items))
    wrap_function("dask.config", "set.__init__", assign_options)


def _observe_pandas(config: Any) -> None:
    for key in ("display", "styler"):
        config._global_config[key] = _ObservedDict(config._global_config[key], "pandas", f"{key}.")


class _ObservedPrintOptions:
    """Stands for numpy's context variable in the module that formats arrays."""

    def __init__(self, variable: ContextVar[Any]) -> None:
        self._variable, self.set, self.reset = variable, variable.set, variable.reset

    def get(self) -> Any:
        read_options.add(_PRINT_OPTION)
        return self._variable.get()


def _observe_numpy(numpy: Any) -> None:
    def set_print_options(original: Function, *arguments: Any, **keywords: Any) -> None:
        was_read = _PRINT_OPTION in read_options
        original(*arguments, **keywords)
        values = inspect.signature(original).bind(*arguments, **keywords).arguments
        keys = [key for key, value in values.items() if value is not None]
        assigned_options.update(("numpy", key) for key in (*keys, "formatter", "override_repr"))
        if not was_read:  # It read the other options only to keep them.
            read_options.discard(_PRINT_OPTION)

    printing = sys.modules["numpy._core.arrayprint"]
    vars(printing)["format_options"] = _ObservedPrintOptions(printing.format_options)
    wrap_function("numpy", "set_printoptions", set_print_options)


def _observe_matplotlib(matplotlib: Any) -> None:
    def is_counted(parameters: object, key: object) -> bool:
        """Many libraries import matplotlib in work that draws nothing."""
        return (
            parameters is matplotlib.rcParams
            and is_recording()
            and key not in ("backend", "backend_fallback", "interactive")
            and not (is_library_import() and all(map(is_audited, map(get_package, list_calling_libraries()))))
        )

    def observe_reads(original: Function) -> Function:
        """One figure makes 20,000 reads, which the general wrapper would slow by 7 ms."""

        @functools.wraps(original)
        def read_option(parameters: object, key: object) -> Any:
            if _PLOT_OPTION not in read_options and is_counted(parameters, key if type(key) is str else ""):
                read_options.add(_PLOT_OPTION)
            return original(parameters, key)

        return read_option

    def assign_option(original: Function, parameters: object, key: str, value: object) -> None:
        original(parameters, key, value)
        if _PLOT_OPTION not in read_options and is_counted(parameters, key):
            assigned_options.add(("matplotlib", key))

    for name in vars(matplotlib.RcParams).keys() & {"__getitem__", "_get", "_update_raw"}:
        setattr(matplotlib.RcParams, name, observe_reads(getattr(matplotlib.RcParams, name)))
    wrap_function("matplotlib", "RcParams.__setitem__", assign_option)


_OBSERVERS: dict[str, Callable[[Any], None]] = {
    "dask": _observe_dask,
    "fsspec": lambda config: _replace_dictionary(config, "conf"),
    "matplotlib": _observe_matplotlib,
    "numpy": _observe_numpy,
    "pandas": _observe_pandas,
    "xarray": lambda options: _replace_dictionary(options, "OPTIONS"),
}
