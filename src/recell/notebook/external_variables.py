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


def install_external_value(name: str, value: Any, can_keep_identity: bool) -> Any:
    """Give the external variable `name` the loaded `value`, and return the object that now holds it.

    If `can_keep_identity`, the module's own object is updated in place, because default arguments
    and other modules may reference it.
    """
    module_name, _, attribute = name.partition(":")
    module = importlib.import_module(module_name)
    if name == OPEN_FIGURES:
        for figure in get_open_figures():
            if figure not in value:
                module.close(figure)
        for figure in value:
            module.figure(figure)
        return value
    present = vars(module).get(attribute)
    if present is value or (can_keep_identity and _copy_in_place(value, present)):
        return present
    setattr(module, attribute, value)
    return value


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
