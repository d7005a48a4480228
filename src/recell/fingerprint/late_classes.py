"""Gives loaded instances the class of their local module, if that is imported after they were saved."""

import contextlib
import enum
import functools
import gc
import sys
import weakref
from collections.abc import Callable
from types import DynamicClassAttribute, FunctionType, ModuleType
from typing import Any

from recell.fingerprint.atoms import ATOM_ENCODERS
from recell.fingerprint.classes import get_structure_key
from recell.fingerprint.context import DecodingContext, EncodingContext
from recell.fingerprint.modules import find_attribute, is_local_module
from recell.fingerprint.objects import encode_value
from recell.formats.errors import SerializationError
from recell.libraries.import_hooks import call_after_import, execution_wrappers

_METHOD_TYPES = (FunctionType, classmethod, staticmethod, property, DynamicClassAttribute)
_FUNCTION_FIELDS = ("__func__", "fget")

_pending_classes: "weakref.WeakSet[type]" = weakref.WeakSet()


def adopt_module_classes(context: DecodingContext) -> None:
    """Replace the copies of classes that `context` has loaded, now or after the import of their modules."""
    for cls in context.module_classes:
        if cls.__module__ in sys.modules:
            _replace_class(weakref.ref(cls))
        elif cls not in _pending_classes:
            _pending_classes.add(cls)
            call_after_import(cls.__module__, functools.partial(_replace_class, weakref.ref(cls)))
            if isinstance(cls, enum.EnumType):
                execution_wrappers[cls.__module__] = _execute_with_pending_enums


def find_live_enums(context: DecodingContext) -> dict[tuple[str, str], type]:
    """Return, by module and name, the enums of imported modules that equal a new copy in `context`."""
    names = [(cls.__module__, cls.__qualname__) for cls in context.module_classes]
    return {
        (cls.__module__, cls.__qualname__): live_class
        for cls in context.module_classes
        if isinstance(cls, enum.EnumType)
        and names.count((cls.__module__, cls.__qualname__)) == 1
        and id(cls) not in context.reused_ids
        and is_local_module(cls.__module__)
        and _is_equal_enum(cls, live_class := find_attribute(cls.__module__, cls.__qualname__))
    }


def _execute_with_pending_enums(execute_module: Callable[[ModuleType], None], module: ModuleType) -> None:
    """Make `module` define the loaded copies of its enums, because their members cannot be replaced.

    A copy takes over the methods of the class statement, which read the variables of `module`.
    """
    original, descriptor = enum.EnumType.__new__, vars(enum.EnumType)["__new__"]

    def create_enum(*arguments: Any, **keywords: Any) -> Any:
        cells = [
            item["__classcell__"] for item in arguments if isinstance(item, dict) and "__classcell__" in item
        ]
        cls = original(*arguments, **keywords)
        if cls.__module__ != module.__name__ or not _has_constant_members(cls):
            return cls
        for copy in list(_pending_classes):
            if copy.__qualname__ == cls.__qualname__ and _can_adopt_methods(copy, cls):
                for name, value in _get_methods(cls).items():
                    type.__setattr__(copy, name, value)
                for cell in cells:  # That of `super()`.
                    cell.cell_contents = copy
                return copy
        return cls

    type.__setattr__(enum.EnumType, "__new__", staticmethod(create_enum))
    try:
        execute_module(module)
    finally:
        type.__setattr__(enum.EnumType, "__new__", descriptor)


def _can_adopt_methods(copy: type, cls: Any) -> bool:
    """Return whether `copy` equals the new `cls`, apart from the module variables that their methods read.

    A constructor may have stored `cls` or its members in those, and a copied base class keeps its own.
    So does any other descriptor of `copy`, such as a cached method.
    """
    hooks = [cls.__init__, cls._new_member_, getattr(cls.__init_subclass__, "__func__", None)]
    unadopted: list[object] = [item for item in hooks if isinstance(item, FunctionType)]
    unadopted += set(copy.__bases__).difference(cls.__bases__)
    unadopted += (
        value
        for value in vars(copy).values()
        if hasattr(type(value), "__get__")
        and not isinstance(value, _METHOD_TYPES)
        and type(value).__module__ != "builtins"
    )
    with contextlib.suppress(SerializationError):
        if not encode_value(unadopted, EncodingContext(is_digest_only=True)).findings.global_values:
            saved, live = (_hash_value(item, _find_method_globals(item)) for item in (copy, cls))
            # With omitted globals, a local base class is encoded by name and its copy is not.
            return saved == live or _hash_value(copy) == _hash_value(cls)
    return False


def _hash_value(value: object, omitted_globals: dict[str, Any] | None = None) -> bytes:
    return encode_value(value, EncodingContext(omitted_globals, is_digest_only=True)).compute_digest()


def _get_methods(cls: Any) -> dict[str, Any]:
    return {
        name: value
        for name, value in vars(cls).items()
        if isinstance(value, _METHOD_TYPES) and name not in cls.__members__
    }


def _find_method_globals(cls: type) -> dict[str, Any]:
    """Return the globals of the methods that the module of the enum `cls` defined, or an empty dictionary."""
    for method in _get_methods(cls).values():
        function = next((getattr(method, name) for name in _FUNCTION_FIELDS if hasattr(method, name)), method)
        if isinstance(function, FunctionType) and function.__module__ == cls.__module__:
            return function.__globals__
    return {}


def _has_constant_members(cls: Any) -> bool:
    """Return whether no member of `cls` holds an object whose identity or mutation a copy would miss."""
    values = [value for member in cls.__members__.values() for value in vars(member).values()]
    for value in values:
        if type(value) in (tuple, frozenset):
            values.extend(value)
        elif type(value) not in ATOM_ENCODERS and value is not cls:
            return False
    return True


def _is_equal_enum(copy: Any, cls: Any) -> bool:
    """Return whether the imported `cls` has the methods and the member values of `copy`."""
    if isinstance(cls, enum.EnumType) and get_structure_key(copy) == get_structure_key(cls):
        with contextlib.suppress(SerializationError):
            saved, live = ([member._value_ for member in item.__members__.values()] for item in (copy, cls))
            return _hash_value(saved) == _hash_value(live)
    return False


def _replace_class(reference: "weakref.ref[type]", _: object = None) -> None:
    """A copy stays if its methods reach other values than the module's, or members of a copied enum."""
    if (cls := reference()) is None or not is_local_module(cls.__module__):
        return
    live_class = find_attribute(cls.__module__, cls.__qualname__)
    if not isinstance(live_class, type) or live_class is cls:
        return
    with contextlib.suppress(SerializationError, TypeError):
        saved, live = (encode_value(item, EncodingContext(is_digest_only=True)) for item in (cls, live_class))
        copies = set(saved.findings.classes).difference(live.findings.classes)
        has_enum = any(isinstance(item, enum.EnumType) for item in copies)
        if not has_enum and saved.compute_digest() == live.compute_digest():
            for instance in gc.get_referrers(cls):
                if type(instance) is cls:
                    vars(object)["__class__"].__set__(instance, live_class)
