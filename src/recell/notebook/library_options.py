"""Process-wide options of libraries, saved as their differences from the values at import."""

import contextlib
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

from recell.notebook.packed_values import pack_values, unpack_values
from recell.tracing.import_hooks import call_after_import

Options = dict[str, Any]

# Activating a backend sets these, whenever the first figure is created.
_BACKEND_PARAMETERS = ("backend", "backend_fallback", "interactive")
_DECIMAL_ATTRIBUTES = ("prec", "rounding", "Emin", "Emax", "capitals", "clamp")


@dataclass(frozen=True)
class _Library:
    get_options: Callable[[Any], Options]
    set_option: Callable[[Any, str, Any], object]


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
        if key not in _BACKEND_PARAMETERS
    }


def _get_decimal_options(decimal: Any) -> Options:
    context = decimal.getcontext()
    return {"traps": dict(context.traps), **{name: getattr(context, name) for name in _DECIMAL_ATTRIBUTES}}


LIBRARIES = {
    "decimal": _Library(
        _get_decimal_options, lambda module, key, value: setattr(module.getcontext(), key, value)
    ),
    "matplotlib": _Library(
        _get_matplotlib_options, lambda module, key, value: module.rcParams.update({key: value})
    ),
    "numpy": _Library(_get_numpy_options, _set_numpy_option),
    "pandas": _Library(_get_pandas_options, lambda module, key, value: module.set_option(key, value)),
    "xarray": _Library(
        lambda module: dict(module.get_options()),
        lambda module, key, value: module.set_options(**{key: value}),
    ),
}


def get_options_setting(library: str) -> str:
    return f"{library} options"


class LibraryOptions:
    """Detects and restores changes to the options of LIBRARIES."""

    def __init__(self, namespace: dict[str, Any]) -> None:
        self._namespace = namespace
        self._defaults: dict[str, Options] = {}
        self._snapshots: dict[str, Options] = {}
        self._applied: dict[str, bytes] = {}
        for name in LIBRARIES:
            call_after_import(name, self._record_defaults)

    def apply_settings(self, settings: dict[str, bytes]) -> None:
        for name, library in LIBRARIES.items():
            packed = settings.get(get_options_setting(name), b"")
            if packed == self._applied.get(name, b""):
                continue
            module = __import__(name)
            _set_options(name, self._defaults[name] | unpack_values(packed, self._namespace))
            self._applied[name], self._snapshots[name] = packed, library.get_options(module)

    @contextlib.contextmanager
    def use_settings(self, settings: dict[str, bytes]) -> Iterator[None]:
        """Apply `settings` temporarily. Changes that were not captured yet are restored as well."""
        applied, snapshots = dict(self._applied), dict(self._snapshots)
        present = {name: LIBRARIES[name].get_options(sys.modules[name]) for name in self._defaults}
        try:
            self.apply_settings(settings)
            yield
        finally:
            for name, options in (self._defaults | present).items():
                _set_options(name, options)
            self._applied, self._snapshots = applied, self._defaults | snapshots

    def capture_changes(self) -> dict[str, bytes]:
        """Return the settings that changed since they were applied or captured. Raises SerializationError."""
        changes = {}
        for name, defaults in list(self._defaults.items()):
            options = LIBRARIES[name].get_options(sys.modules[name])
            if _subtract_options(options, self._snapshots[name]):
                self._snapshots[name] = options
                packed = pack_values(_subtract_options(options, defaults), self._namespace)
                changes[get_options_setting(name)] = self._applied[name] = packed
        return changes

    def _record_defaults(self, module: Any) -> None:
        name = module.__name__
        self._defaults[name] = self._snapshots[name] = LIBRARIES[name].get_options(module)


def _set_options(name: str, options: Options) -> None:
    library, module = LIBRARIES[name], sys.modules[name]
    for key, value in _subtract_options(options, library.get_options(module)).items():
        library.set_option(module, key, value)


def _subtract_options(options: Options, base: Options) -> Options:
    return {
        key: value
        for key, value in options.items()
        if key not in base or not (value is base[key] or (value == base[key]) is True)
    }
