"""Wrapping the methods of a type that is written in C.

Such a type is immutable, and substituting a subclass would change how its instances are serialized.
"""

import ctypes
import functools
import gc
from typing import Any

from recell.libraries.patching import Function

_TP_NEW_SLOT = 65  # `Py_tp_new` of the stable ABI.

_get_slot = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.c_int)(
    ("PyType_GetSlot", ctypes.pythonapi)
)
_NewFunction = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object, ctypes.py_object, ctypes.py_object)


class _PythonConstructor:
    """Its `tp_new` slot has the interpreter's function that calls `__new__`."""

    def __new__(cls) -> "_PythonConstructor":
        return super().__new__(cls)


def patch_class_method(owner: type, name: str, wrapper: Function) -> None:
    """Route the calls of a class method through `wrapper(original, *args, **kwargs)`. `original` is bound."""
    descriptor = vars(owner)[name]

    @functools.wraps(getattr(owner, name))
    def call_method(cls: type, /, *arguments: Any, **keywords: Any) -> Any:
        return wrapper(descriptor.__get__(None, cls), *arguments, **keywords)

    set_type_attribute(owner, name, classmethod(call_method))


def patch_method(owner: type, name: str, wrapper: Function) -> None:
    """Route the calls of a method through `wrapper(original, instance, *args, **kwargs)`."""
    original = vars(owner)[name]

    @functools.wraps(original)
    def call_method(*arguments: Any, **keywords: Any) -> Any:
        return wrapper(original, *arguments, **keywords)

    set_type_attribute(owner, name, call_method)


def patch_constructor(owner: type, wrapper: Function) -> None:
    """Route the calls of `owner` through `wrapper(original, *args, **kwargs)`."""
    address = _get_slot(owner, _TP_NEW_SLOT)
    create_native = _NewFunction(address)

    def create_instance(cls: type, /, *arguments: Any, **keywords: Any) -> Any:
        return wrapper(lambda *args, **kwargs: create_native(cls, args, kwargs), *arguments, **keywords)

    set_type_attribute(owner, "__new__", staticmethod(create_instance))
    word_count = type.__basicsize__ // ctypes.sizeof(ctypes.c_void_p)
    words = (ctypes.c_void_p * word_count).from_address(id(owner))
    slot_index = next(index for index in range(word_count) if words[index] == address)
    words[slot_index] = _get_slot(_PythonConstructor, _TP_NEW_SLOT)


def set_type_attribute(owner: type, name: str, value: object) -> None:
    gc.get_referents(vars(owner))[0][name] = value
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(owner))
