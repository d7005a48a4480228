"""Mutable state outside the notebook's namespace, presented as variables named `module:attribute`.

It covers the data of local modules and pyplot's open figures. Such a variable enters the state only
when a cell changes it or a notebook variable shares objects with it.
"""

import collections
import contextlib
import enum
import functools
import importlib
import sys
from collections.abc import Iterable, Iterator, Mapping
from types import FunctionType, ModuleType
from typing import Any

from recell.fingerprint.function_caches import CACHED_FUNCTION_TYPE, list_stateful_entries, set_cache_entries
from recell.fingerprint.modules import is_local_module

PYPLOT = "matplotlib.pyplot"
OPEN_FIGURES = f"{PYPLOT}:figures"

_CACHE_KEY = "<cache>"


def collect_external_values(module_names: Iterable[str]) -> dict[str, Any]:
    """Return the data of the imported modules among `module_names`, their classes and their functions."""
    return {
        f"{name}:{path}": value
        for name in module_names
        for path, value in _iterate_data(getattr(sys.modules.get(name), "__dict__", {}), name)
    }


def find_cached_functions(attributes: Mapping[str, Any], module_name: str) -> list[Any]:
    """Return the `functools` caches among `attributes`, and in those that `module_name` defines."""
    items = _iterate_attributes(attributes, module_name)
    return [value for _, value in items if type(value) is CACHED_FUNCTION_TYPE]


def get_open_figures() -> tuple[Any, ...]:
    """Return pyplot's figures, the current one last."""
    if PYPLOT not in sys.modules:
        return ()
    managers = sys.modules["matplotlib._pylab_helpers"].Gcf.get_all_fig_managers()
    return tuple(manager.canvas.figure for manager in managers)


def set_open_figures(figures: tuple[Any, ...]) -> None:
    pyplot = importlib.import_module(PYPLOT)
    for figure in get_open_figures():
        if figure not in figures:
            pyplot.close(figure)
    for figure in figures:
        if figure.canvas.manager is None:  # Before matplotlib 3.11, `pyplot.figure` rejects such a figure.
            number = max(pyplot.get_fignums(), default=0) + 1
            manager = pyplot._get_backend_mod().new_figure_manager_given_figure(number, figure)
            pyplot._pylab_helpers.Gcf._set_new_active_manager(manager)
        pyplot.figure(figure)


@contextlib.contextmanager
def hide_figures() -> Iterator[None]:
    """Let pyplot have no figures, and afterwards only those that it has now."""
    managers = sys.modules["matplotlib._pylab_helpers"].Gcf.figs if PYPLOT in sys.modules else {}
    present_managers = managers.copy()
    managers.clear()
    try:
        yield
    finally:
        if PYPLOT in sys.modules:
            set_open_figures(())
        managers.update(present_managers)
        if inline := sys.modules.get("matplotlib_inline.backend_inline"):
            inline.show._to_draw = list(get_open_figures())
            inline.show._draw_called = bool(present_managers)


def install_external_values(values: dict[str, Any], may_mutate: bool = True) -> dict[str, Any]:
    """Assign the external variables among the loaded `values` of one group. Return the group's objects.

    If the group is one object and `may_mutate`, the module's own object is updated in place and takes its
    role, because default arguments and other modules may reference it.
    """
    is_single_object = may_mutate and len(set(map(id, values.values()))) == 1
    for name in list(values):
        module_name, _, attribute = name.partition(":")
        if name == OPEN_FIGURES:
            set_open_figures(values[name])
        elif attribute:
            *path, key = attribute.split(".")
            owner: Any = functools.reduce(_get_child, path, importlib.import_module(module_name))
            present = _get_child(owner, key)
            is_in_place = is_single_object or (may_mutate and key.isdecimal())
            if is_in_place and present is not values[name] and _copy_in_place(values[name], present):
                values = {
                    other: present if value is values[name] else value for other, value in values.items()
                }
            if key == _CACHE_KEY:
                set_cache_entries(owner, values[name])
            elif not key.isdecimal():
                setattr(owner, key, values[name])
            elif not may_mutate:
                function = functools.reduce(_get_child, path[:-1], sys.modules[module_name])
                setattr(function, path[-1], (*owner[: int(key)], values[name], *owner[int(key) + 1 :]))
    return values


def _iterate_data(attributes: Mapping[str, Any], module_name: str) -> Iterator[tuple[str, Any]]:
    """Yield the dotted path and the value of each datum in `attributes` or in a definition among them."""
    for path, value in _iterate_attributes(attributes, module_name):
        cls = type(value)
        if cls is CACHED_FUNCTION_TYPE:
            if value.__module__ == module_name:
                yield f"{path}.{_CACHE_KEY}", tuple(list_stateful_entries(value))
        elif not (
            path.endswith("__")
            or issubclass(cls, type | ModuleType)
            or hasattr(cls, "__get__")
            or (callable(value) and hasattr(value, "__name__"))
        ):
            yield path, value


def _iterate_attributes(attributes: Mapping[str, Any], module_name: str) -> Iterator[tuple[str, Any]]:
    """Yield the items of `attributes` and of the nested definitions, each by its shortest dotted path."""
    pending, visited_ids = collections.deque(attributes.items()), set[int]()
    while pending:
        path, value = pending.popleft()
        if type(value) in (staticmethod, classmethod):
            path, value = f"{path}.__func__", value.__func__
        if not _is_own_definition(value, module_name):
            yield path, value
        elif id(value) not in visited_ids:
            visited_ids.add(id(value))
            yield path, value
            pending.extend((f"{path}.{name}", part) for name, part in _get_parts(value).items())


def _is_own_definition(value: Any, module_name: str) -> bool:
    """Return whether `value` is a class or function of `module_name`, or a decorator's wrapper of one."""
    cls = type(value)
    if cls is FunctionType and value.__closure__ and "<locals>" in value.__qualname__:
        return value.__module__ == module_name or is_local_module(str(value.__module__))
    if cls in (FunctionType, CACHED_FUNCTION_TYPE) or issubclass(cls, type):
        return value.__module__ == module_name and not issubclass(cls, enum.EnumType)
    is_wrapper = callable(value) and cls.__dictoffset__ and is_local_module(str(cls.__module__))
    return bool(is_wrapper and "__name__" in vars(value))


def _get_parts(definition: Any) -> dict[str, Any]:
    parts = dict(vars(definition))
    if isinstance(definition, FunctionType):
        for index, default in enumerate(definition.__defaults__ or ()):
            if isinstance(default, list | dict | set):
                parts[f"__defaults__.{index}"] = default
        for index, cell in enumerate(definition.__closure__ or ()):
            with contextlib.suppress(ValueError):  # The cell is empty.
                parts[f"__closure__.{index}.cell_contents"] = cell.cell_contents
    return parts


def _get_child(owner: Any, key: str) -> Any:
    if isinstance(owner, type) and key in vars(owner):  # `getattr` would unwrap a static method.
        return vars(owner)[key]
    return owner[int(key)] if key.isdecimal() else getattr(owner, key, None)


def _copy_in_place(source: Any, target: Any) -> bool:
    cls: Any = type(target)
    if cls is not type(source):
        return False
    if isinstance(target, list):
        target[:] = source
    elif isinstance(target, dict | set):
        target.clear()
        target.update(source)
    elif (
        cls.__new__.__qualname__ == "object.__new__"
        and hasattr(target, "__dict__")
        and not hasattr(cls, "__slots__")
    ):
        _copy_in_place(vars(source), vars(target))
    else:
        return cls is object
    return True
