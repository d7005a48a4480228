"""Finding the package that defines an object, without running code of its class or metaclass."""

import itertools
import operator
import sys
import types
from typing import Any

from recell.formats.module_names import get_package
from recell.libraries.packages import is_audited
from recell.tracing.library_state.containers import get_attribute_dict

_get_resolution_order = vars(type)["__mro__"].__get__
get_class_name = vars(type)["__name__"].__get__
_get_module_attribute = vars(type)["__module__"].__get__


def get_class_bases(cls: type) -> tuple[type, ...]:
    """An extension type that its module left unfinished, as f2py does, has no `__mro__` before its use."""
    return _get_resolution_order(cls) or (cls, object)


def get_class_module(cls: type) -> str:
    try:
        module_name = _get_module_attribute(cls)
    except AttributeError:
        return "builtins"
    return module_name if type(module_name) is str else "builtins"


def get_class_package(cls: type) -> str:
    return get_package(get_class_module(cls))


def find_defining_package(value: Any) -> str:
    """Return the package of a module, class or function, or else of the class of `value`."""
    cls = type(value)
    if cls is types.FunctionType or cls is types.BuiltinFunctionType:
        return get_package(value.__module__ or "builtins")
    if issubclass(cls, types.ModuleType):
        return get_package(get_attribute_dict(value).get("__name__"))
    return get_class_package(value if issubclass(cls, type) else cls)


def find_singleton_name(value: object) -> str | None:
    """Return the name of `value` in the module of its class, if it is an instance of an audited class."""
    module_name = type(value).__module__
    if (
        module_name in sys.modules
        and is_audited(package := get_package(module_name))
        and package not in ("builtins", "__main__")
    ):
        attributes = vars(sys.modules[module_name]).copy()
        return next(
            itertools.compress(attributes, map(operator.is_, attributes.values(), itertools.repeat(value))),
            None,
        )
    return None


def is_unaudited_code(value: Any) -> bool:
    """Return whether the notebook or an unaudited package defines `value` or its class."""
    if type(value) is types.FunctionType:
        package = get_package(dict.get(value.__globals__, "__name__", "__main__"))
    else:
        package = find_defining_package(value)
    return package == "__main__" or not is_audited(package)
