"""Reductions, which say how to rebuild an object, and the table of reducers by type."""

import copyreg
import enum
import importlib
import sys
import types
import weakref
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, Any, NamedTuple, TypeAlias, TypeVar

from recell.fingerprint.file_systems import omit_configured_options
from recell.formats.module_names import get_package

if TYPE_CHECKING:
    from recell.fingerprint.encoder import Encoder


class Sharing(enum.IntEnum):
    """What it means that two references lead to one object."""

    IGNORED = 0  # Nothing: the object is immutable, and each reference is encoded separately.
    PRESERVED = 1  # They are restored as one object, but variables that share it are not aliases.
    ALIASED = 2  # They are restored as one object, and variables that share it are aliases.


class Reduction(NamedTuple):
    """The tuple that `__reduce__` returns, followed by the object's `sharing`."""

    function: Callable[..., Any]
    arguments: tuple[Any, ...]
    state: Any = None
    list_items: Iterable[Any] | None = None
    dict_items: Iterable[tuple[Any, Any]] | None = None
    state_setter: Callable[[Any, Any], Any] | None = None
    sharing: Sharing = Sharing.ALIASED


class Reference(NamedTuple):
    """Stands for the object at `qualified_name` in an importable module."""

    module_name: str
    qualified_name: str


class Unaliased(NamedTuple):
    """Stands for `value`, internal state that is never mutated: variables that share it are not aliases.

    If `is_borrowed`, they are aliases of a variable that holds a part of it directly.
    """

    value: Any
    is_borrowed: bool = False


class Shared(NamedTuple):
    """Stands for `value`, a structure that derived values share and that its library never mutates.

    It is borrowed, as in Unaliased, unless it holds notebook code or an array with a dimension.
    """

    value: Any


Reducer: TypeAlias = Callable[[Any, "Encoder"], Reduction | Reference]
ReducerT = TypeVar("ReducerT", bound=Reducer)

NEW_OBJECT = copyreg.__newobj__  # type: ignore[attr-defined]
_IGNORED = Sharing.IGNORED

# Top-level module of a class -> the module under adapters/ that registers its reducers.
_ADAPTED_PACKAGES = {
    "PIL",
    "cartopy",
    "cftime",
    "geopandas",
    "h5py",
    "holoviews",
    "icechunk",
    "matplotlib",
    "netCDF4",
    "numba",
    "numpy",
    "pandas",
    "pint",
    "pyarrow",
    "regionmask",
    "scipy",
    "shapely",
    "sklearn",
    "statsmodels",
    "sympy",
    "xarray",
    "zarr",
}
_reducers: dict[type | str, tuple[Reducer, bool]] = {}
_overrides: dict[str, tuple[Reducer, bool]] = {}
_resolved_reducers: "weakref.WeakKeyDictionary[type, Reducer | None]" = weakref.WeakKeyDictionary()


def make_call(function: Callable[..., Any], *arguments: Any) -> Reduction:
    """Return a reduction with ignored sharing. Inside another reduction it stands for the call's result."""
    return Reduction(function, arguments, None, None, None, None, _IGNORED)


def convert_reduction(value: Any, reduced: Any, sharing: Sharing) -> Reduction | Reference:
    """Convert `reduced`, a result of the pickle protocol for `value`."""
    if isinstance(reduced, str):
        return Reference(getattr(value, "__module__", None) or _find_module_name(value, reduced), reduced)
    if type(function := reduced[0]) is types.FunctionType and function.__module__ == "fsspec.spec":
        reduced = (*omit_configured_options(value, *reduced[:2]), *reduced[2:])
    return Reduction(*reduced, sharing=sharing)  # type: ignore[misc]


def reduce_by_protocol(value: Any, sharing: Sharing = Sharing.ALIASED) -> Reduction | Reference:
    """Reduce `value` as pickle would."""
    reduce = copyreg.dispatch_table.get(type(value))
    return convert_reduction(value, reduce(value) if reduce else value.__reduce_ex__(5), sharing)


def reduce_unchecked(value: Any, encoder: "Encoder") -> Reduction | Reference:
    """Reduce `value` as pickle would, and have the result checked, because it may lose state."""
    encoder.findings.unchecked_objects.append(value)
    return reduce_by_protocol(value)


def reduce_immutable(value: Any, encoder: "Encoder") -> Reduction | Reference:
    return reduce_by_protocol(value, Sharing.IGNORED)


def reduce_with_state(value: object, state: object, sharing: Sharing = Sharing.ALIASED) -> Reduction:
    """Reduce `value` to an uninitialized instance of its class and `state`."""
    return Reduction(NEW_OBJECT, (type(value),), state, sharing=sharing)


def register_reducer(*classes: type | str, subclasses: bool = False) -> Callable[[ReducerT], ReducerT]:
    """Register a reducer for `classes`. A class named as "module.qualname" need not be imported."""

    def register(reducer: ReducerT) -> ReducerT:
        _reducers.update(dict.fromkeys(classes, (reducer, subclasses)))
        _resolved_reducers.clear()
        return reducer

    return register


def set_overrides(reducers: dict[str, Reducer]) -> None:
    """Replace the reducers, by "module.qualname", that take precedence over the registered ones."""
    _overrides.clear()
    _overrides.update({name: (reducer, True) for name, reducer in reducers.items()})
    _resolved_reducers.clear()


def is_adapted_package(package: str) -> bool:
    return package in _ADAPTED_PACKAGES


def has_inherited_reducer(cls: type) -> bool:
    """Return whether the result of `find_reducer` is neither for `cls` itself nor a custom serializer."""
    names = [f"{base.__module__}.{base.__qualname__}" for base in cls.__mro__]
    return cls not in _reducers and names[0] not in _reducers and _overrides.keys().isdisjoint(names)


def find_reducer(cls: type) -> Reducer | None:
    """Return the reducer registered for `cls` or inherited from its nearest base."""
    try:
        return _resolved_reducers[cls]
    except KeyError:
        pass
    for base in cls.__mro__:
        if (package := get_package(base.__module__)) in _ADAPTED_PACKAGES:
            is_zarr_2 = package == "zarr" and hasattr(sys.modules["zarr.storage"], "DirectoryStore")
            importlib.import_module(f"recell.fingerprint.adapters.{'zarr_2' if is_zarr_2 else package}")
    reducer = None
    for base in cls.__mro__:
        name = f"{base.__module__}.{base.__qualname__}"
        registration = _overrides.get(name) or _reducers.get(base) or _reducers.get(name)
        if registration and (base is cls or registration[1]):
            reducer = registration[0]
            break
    _resolved_reducers[cls] = reducer
    return reducer


def _find_module_name(value: object, name: str) -> str:
    """Return the module that defines `value`, preferring an extension to those that re-export it."""
    names = [
        module_name
        for module_name, module in list(sys.modules.items())
        if type(module) is types.ModuleType and module_name != "__main__" and vars(module).get(name) is value
    ]
    return min(names, key=lambda name: (not _is_extension(name), name), default="builtins")


def _is_extension(module_name: str) -> bool:
    return not str(vars(sys.modules[module_name]).get("__file__")).endswith(".py")
