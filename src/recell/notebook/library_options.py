"""Process-wide options of libraries, saved as their differences from the values at import.

Display options are a setting of their own, and their use is observed: changing how tables print must
not invalidate the cells that only compute.
"""

import contextlib
import functools
import re
import sys
from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass, replace
from typing import Any

from recell.formats.trace import Observation, ObservationKind
from recell.notebook.packed_values import pack_values, unpack_values
from recell.notebook.records import CellRecord, Dependency, Read, ReadKind
from recell.notebook.watched_storage import watch_reads
from recell.tracing.hooks.patching import wrap_function
from recell.tracing.hooks.plot_options import BACKEND_PARAMETERS, PlotOptionMonitor
from recell.tracing.import_hooks import call_after_import

Options = dict[str, Any]

# Ignoring an error only hides a warning, so most cells depend on the other modes alone.
NUMPY_ERROR_STATE = "numpy error state"
_NUMPY_ERROR_HANDLING = "numpy error handling"

_PLOT_OPTIONS = "matplotlib rcParams"
_UNOBSERVED_ATTRIBUTES = frozenset({"get_options", "OPTIONS"})
_DECIMAL_ATTRIBUTES = ("prec", "rounding", "Emin", "Emax", "capitals", "clamp")


@dataclass(frozen=True)
class _OptionSet:
    """The options of `module_name` whose keys match `key_pattern`.

    `storage_path` leads from `sys.modules` to an object through which the library reads all of them.
    """

    module_name: str
    get_all_options: Callable[[Any], Options]
    set_option: Callable[[Any, str, Any], object]
    key_pattern: str = ""
    storage_path: tuple[str, ...] = ()

    def get_options(self) -> Options:
        options, is_selected = (
            self.get_all_options(sys.modules[self.module_name]),
            re.compile(self.key_pattern).match,
        )
        return {key: value for key, value in options.items() if is_selected(key)}

    def set_options(self, options: Options) -> None:
        for key, value in _subtract_options(options, self.get_options()).items():
            self.set_option(sys.modules[self.module_name], key, value)


def _get_numpy_options(numpy: Any) -> Options:
    return {**numpy.get_printoptions(), **{f"error.{key}": value for key, value in numpy.geterr().items()}}


def _set_numpy_option(numpy: Any, key: str, value: Any) -> None:
    setter = numpy.seterr if key.startswith("error.") else numpy.set_printoptions
    # set_printoptions resets the formatter unless it is passed again.
    kept = {} if setter is numpy.seterr else {"formatter": numpy.get_printoptions()["formatter"]}
    setter(**kept | {key.removeprefix("error."): value})


def _get_pandas_options(pandas: Any) -> Options:
    config = sys.modules["pandas._config.config"]
    return {key: config._get_root(key)[0][key.rpartition(".")[2]] for key in config._registered_options}


def _get_matplotlib_options(matplotlib: Any) -> Options:
    return {
        key: list(value) if type(value) is list else value
        for key, value in dict.items(matplotlib.rcParams)
        if key not in BACKEND_PARAMETERS
    }


def _get_decimal_options(decimal: Any) -> Options:
    context = decimal.getcontext()
    return {"traps": dict(context.traps), **{name: getattr(context, name) for name in _DECIMAL_ATTRIBUTES}}


_NUMPY = _OptionSet("numpy", _get_numpy_options, _set_numpy_option, "legacy")
_PANDAS = _OptionSet(
    "pandas", _get_pandas_options, lambda module, key, value: module.set_option(key, value), "(?!display)"
)
_XARRAY = _OptionSet(
    "xarray",
    lambda module: module.get_options(),
    lambda module, key, value: module.set_options(**{key: value}),
    "(?!display)",
)
_OPTION_SETS = {
    "decimal context": _OptionSet(
        "decimal", _get_decimal_options, lambda module, key, value: setattr(module.getcontext(), key, value)
    ),
    _PLOT_OPTIONS: _OptionSet(
        "matplotlib", _get_matplotlib_options, lambda module, key, value: module.rcParams.update({key: value})
    ),
    "numpy options": _NUMPY,
    NUMPY_ERROR_STATE: replace(_NUMPY, key_pattern="error"),
    "numpy print options": replace(
        _NUMPY, key_pattern="(?!error|legacy)", storage_path=("numpy._core.arrayprint", "format_options")
    ),
    "pandas options": _PANDAS,
    "pandas display options": replace(
        _PANDAS, key_pattern="display", storage_path=("pandas._config.config", "_global_config", "display")
    ),
    "xarray options": _XARRAY,
    "xarray display options": replace(
        _XARRAY, key_pattern="display", storage_path=("xarray.core.formatting", "OPTIONS")
    ),
}
# Each name starts with its package. The other options that tasks adopt are set by setup statements.
TASK_OPTION_READS = [
    Read(ReadKind.SETTING, name) for name in (_PLOT_OPTIONS, "pandas options", "xarray options")
]


def add_task_options(
    record: CellRecord, candidates: list[Dependency], observations: set[Observation]
) -> None:
    """Replace the `observations` of options, which a cell's tasks made, by dependencies of its `record`."""
    observations -= (options := {item for item in observations if item.kind is ObservationKind.OPTIONS})
    packages = {item.subject for item in options}
    used = (item for item in candidates if item.read.name.split()[0] in packages)
    record.dependencies = sorted({*record.dependencies, *used}, key=lambda item: item.read)


class LibraryOptions:
    """Detects and restores changes to library options. Each set of options is one setting."""

    def __init__(self, namespace: dict[str, Any]) -> None:
        self._namespace = namespace
        self._defaults: dict[str, Options] = {}
        self._snapshots: dict[str, Options] = {}
        self._applied: dict[str, bytes] = {}
        # Has only the settings whose use is observed.
        self._is_used = {NUMPY_ERROR_STATE: False}
        self._plot_options = PlotOptionMonitor()
        for function_name in ("geterr", "seterr"):
            wrap_function("numpy", function_name, self._use_error_state)
        for name, option_set in _OPTION_SETS.items():
            call_after_import(option_set.module_name, functools.partial(self._handle_import, name))

    def apply_settings(self, settings: dict[str, bytes]) -> None:
        self._set_options(settings)
        self._is_used = dict.fromkeys(self._is_used, False)
        self._plot_options.reset_usage()

    def _set_options(self, settings: dict[str, bytes]) -> None:
        for name, option_set in _OPTION_SETS.items():
            packed = settings.get(name, b"")
            if packed != self._applied.get(name, b""):
                __import__(option_set.module_name)
                option_set.set_options(self._defaults[name] | unpack_values(packed, self._namespace))
                self._applied[name], self._snapshots[name] = packed, option_set.get_options()

    @contextlib.contextmanager
    def use_settings(self, settings: dict[str, bytes]) -> Iterator[None]:
        """Apply `settings` temporarily. Changes that were not captured yet are restored as well."""
        applied, snapshots, is_used = dict(self._applied), dict(self._snapshots), dict(self._is_used)
        present = {name: _OPTION_SETS[name].get_options() for name in self._defaults}
        try:
            self._set_options(settings)
            self._is_used = dict.fromkeys(self._is_used, False)
            yield
        finally:
            for name, options in (self._defaults | present).items():
                _OPTION_SETS[name].set_options(options)
            self._applied, self._snapshots = applied, self._defaults | snapshots
            self._is_used |= is_used

    def list_used_settings(self, libraries: Container[str], attributes: set[str]) -> list[str]:
        """Return the settings that a cell, which names `libraries` and `attributes`, may have used."""
        is_used = self._is_used
        if not _UNOBSERVED_ATTRIBUTES.isdisjoint(attributes):
            is_used = {name: True for name in is_used if is_used[name]}
        is_used = is_used | {_PLOT_OPTIONS: self._plot_options.is_used(libraries)}
        return [_NUMPY_ERROR_HANDLING] * ("numpy" in libraries) + [
            name for name, item in _OPTION_SETS.items() if is_used.get(name, item.module_name in libraries)
        ]

    def capture_changes(self) -> dict[str, bytes]:
        """Return the settings that changed since they were applied or captured. Raises SerializationError."""
        changes = {}
        for name, defaults in list(self._defaults.items()):
            options = _OPTION_SETS[name].get_options()
            if _subtract_options(options, self._snapshots[name]):
                self._snapshots[name] = options
                difference = _subtract_options(options, defaults)
                changes[name] = self._applied[name] = pack_values(difference, self._namespace)
                if name == NUMPY_ERROR_STATE:
                    modes = (f"{key}={mode}" for key, mode in difference.items() if mode != "ignore")
                    changes[_NUMPY_ERROR_HANDLING] = " ".join(modes).encode()
        return changes

    def _handle_import(self, name: str, module: Any) -> None:
        self._defaults[name] = self._snapshots[name] = _OPTION_SETS[name].get_options()
        if watch_reads(_OPTION_SETS[name].storage_path, lambda: self._is_used.update({name: True})):
            self._is_used[name] = False

    def _use_error_state(self, original: Callable[..., Any], *arguments: Any, **keywords: Any) -> Any:
        self._is_used[NUMPY_ERROR_STATE] = True
        return original(*arguments, **keywords)


def _subtract_options(options: Options, base: Options) -> Options:
    return {
        key: value
        for key, value in options.items()
        if key not in base or not (value is base[key] or (value == base[key]) is True)
    }
