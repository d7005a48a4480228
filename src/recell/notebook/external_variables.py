"""Mutable state outside the notebook's namespace, presented as variables named `module:attribute`.

It covers the data of local modules and pyplot's open figures. Such a variable enters the state only
when a cell changes it or a notebook variable shares objects with it.
"""

import importlib
import sys
from collections.abc import Iterable
from types import ModuleType
from typing import Any

PYPLOT = "matplotlib.pyplot"
OPEN_FIGURES = f"{PYPLOT}:figures"


def collect_external_values(module_names: Iterable[str]) -> dict[str, Any]:
    """Return the data attributes of the imported modules among `module_names`."""
    return {
        f"{module_name}:{attribute}": value
        for module_name in module_names
        for attribute, value in list(getattr(sys.modules.get(module_name), "__dict__", {}).items())
        if not attribute.startswith("__") and _is_data(value)
    }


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
        pyplot.figure(figure)


def install_external_values(values: dict[str, Any]) -> dict[str, Any]:
    """Assign the external variables among the loaded `values` of one group. Return the group's objects.

    If the group is one object, the module's own object is updated in place and takes its role, because
    default arguments and other modules may reference it.
    """
    is_single_object = len(set(map(id, values.values()))) == 1
    for name in list(values):
        module_name, _, attribute = name.partition(":")
        if name == OPEN_FIGURES:
            set_open_figures(values[name])
        elif attribute:
            module = importlib.import_module(module_name)
            present = vars(module).get(attribute)
            if is_single_object and present is not values[name] and _copy_in_place(values[name], present):
                values = dict.fromkeys(values, present)
            setattr(module, attribute, values[name])
    return values


def _is_data(value: object) -> bool:
    return not isinstance(value, ModuleType) and not (callable(value) and hasattr(value, "__name__"))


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
