"""Gives loaded instances the class of their local module, if that is imported after they were saved."""

import contextlib
import enum
import functools
import gc
import inspect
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

# The copies of enums whose members now belong to the enum of their module.
_replaced_enums: "weakref.WeakSet[type]" = weakref.WeakSet()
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
    If that would not make them equal, the new enum takes over the members of the copy instead.
    """
    original, descriptor = enum.EnumType.__new__, vars(enum.EnumType)["__new__"]

    prototype_class = vars(enum)["_proto_member"]
    create_member = prototype_class.__set_name__

    def create_pending_member(prototype: Any, cls: Any, name: str) -> None:
        if cls.__module__ != module.__name__ or (loaded := _find_loaded_member(cls, name)) is None:
            create_member(prototype, cls, name)
            return
        allocate = cls._new_member_
        type.__setattr__(
            cls, "_new_member_", functools.partial(_reuse_member, loaded, allocate, prototype.value)
        )
        try:
            create_member(prototype, cls, name)
        finally:
            type.__setattr__(cls, "_new_member_", allocate)

    def create_enum(*arguments: Any, **keywords: Any) -> Any:
        cells = [
            item["__classcell__"] for item in arguments if isinstance(item, dict) and "__classcell__" in item
        ]
        cls = original(*arguments, **keywords)
        if cls.__module__ != module.__name__ or not _has_constant_members(cls):
            return cls
        for copy in list(_pending_classes):
            if (
                copy.__qualname__ == cls.__qualname__
                and _is_adoptable(copy, cls)
                and _has_equal_code(copy, cls)
            ):
                for name, value in _get_methods(cls).items():
                    type.__setattr__(copy, name, value)
                for cell in cells:  # That of `super()`.
                    cell.cell_contents = copy
                return copy
        return cls

    type.__setattr__(enum.EnumType, "__new__", staticmethod(create_enum))
    prototype_class.__set_name__ = create_pending_member
    try:
        execute_module(module)
    finally:
        prototype_class.__set_name__ = create_member
        type.__setattr__(enum.EnumType, "__new__", descriptor)


def _find_loaded_member(cls: Any, name: str) -> Any:
    """Return the member `name` of a copy that cannot stand for the enum `cls`, which is being defined."""
    for copy in list(_pending_classes):
        is_copy = (copy.__module__, copy.__qualname__) == (cls.__module__, cls.__qualname__)
        if is_copy and isinstance(copy, enum.EnumType) and copy is not cls:
            member: Any = copy.__members__.get(name)
            if type(member) is copy and member._name_ == name:
                _replaced_enums.update([] if copy in _replaced_enums or _is_adoptable(copy, cls) else [copy])
                return member if copy in _replaced_enums else None
    return None


def _reuse_member(loaded: Any, allocate: Any, value: object, cls: type, *arguments: object) -> object:
    """Stand in for the allocation of a member of `cls`. Return `loaded`, reset, if it has the same value."""
    member = allocate(cls, *arguments)
    with contextlib.suppress(SerializationError, TypeError):
        if _hash_value(vars(member).get("_value_", value)) == _hash_value(loaded._value_):
            vars(object)["__class__"].__set__(loaded, cls)
            vars(loaded).clear()
            vars(loaded).update(vars(member))
            if isinstance(allocate, FunctionType):
                _replace_references(member, loaded)
            return loaded
    return member


def _replace_references(old: object, new: object) -> None:
    """A custom `__new__` may have stored the member `old` in a list or as the value of a dictionary."""
    for holder in gc.get_referrers(old):
        if type(holder) in (dict, list):
            for key, item in list(holder.items() if type(holder) is dict else enumerate(holder)):
                if item is old:
                    holder[key] = new


def _is_adoptable(copy: Any, cls: Any) -> bool:
    """Return whether `copy` could stand for the new `cls` after taking over its methods.

    A constructor may have stored `cls` or its members in module variables, and a copied base class keeps
    its own. So does any other descriptor of `copy`, such as a cached method.
    """
    if not isinstance(copy, enum.EnumType) or copy in _replaced_enums or not _has_constant_members(copy):
        return False
    hooks = [
        inspect.getattr_static(copy, "__init__"),
        getattr(copy, "_new_member_", None),
        getattr(copy.__init_subclass__, "__func__", None),
    ]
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
        return not encode_value(unadopted, EncodingContext(is_digest_only=True)).findings.global_values
    return False


def _has_equal_code(copy: type, cls: type) -> bool:
    """Return whether `copy` equals the new `cls`, apart from the module variables that their methods read."""
    with contextlib.suppress(SerializationError):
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
