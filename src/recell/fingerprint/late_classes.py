"""Gives loaded instances the class of their local module, if that is imported after they were saved."""

import contextlib
import enum
import functools
import gc
import sys
import weakref
from collections.abc import Callable
from types import ModuleType
from typing import Any

from recell.fingerprint.atoms import ATOM_ENCODERS
from recell.fingerprint.context import DecodingContext, EncodingContext
from recell.fingerprint.modules import find_attribute, is_local_module
from recell.fingerprint.objects import encode_value
from recell.formats.errors import SerializationError
from recell.libraries.import_hooks import call_after_import, execution_wrappers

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
    """Make `module` define the loaded copies of its enums, because their members cannot be replaced."""
    original, descriptor = enum.EnumType.__new__, vars(enum.EnumType)["__new__"]

    def create_enum(*arguments: Any, **keywords: Any) -> Any:
        # With `super()` in a method, Python requires the class that filled the `__class__` cell.
        has_class_cell = any(isinstance(item, dict) and "__classcell__" in item for item in arguments)
        cls = original(*arguments, **keywords)
        if cls.__module__ != module.__name__ or has_class_cell or not _has_constant_members(cls):
            return cls
        copies = (item for item in list(_pending_classes) if item.__qualname__ == cls.__qualname__)
        # The methods may name their own class, which its statement has yet to bind.
        is_unbound = cls.__qualname__ not in vars(module)
        vars(module).setdefault(cls.__qualname__, cls)
        try:
            return next((item for item in copies if _is_equal_enum(item, cls)), cls)
        finally:
            if is_unbound:
                del vars(module)[cls.__qualname__]

    type.__setattr__(enum.EnumType, "__new__", staticmethod(create_enum))
    try:
        execute_module(module)
    finally:
        type.__setattr__(enum.EnumType, "__new__", descriptor)


def _has_constant_members(cls: Any) -> bool:
    """Return whether no member of `cls` holds an object whose identity or mutation a copy would miss."""
    values = [value for member in cls.__members__.values() for value in vars(member).values()]
    for value in values:
        if type(value) in (tuple, frozenset):
            values.extend(value)
        elif type(value) not in ATOM_ENCODERS and value is not cls:
            return False
    return True


def _is_equal_enum(copy: object, cls: object) -> bool:
    """Return whether `copy` can stand for `cls`. It cannot if its methods read other variables than it."""
    with contextlib.suppress(SerializationError):
        saved, live = (encode_value(item, EncodingContext(is_digest_only=True)) for item in (copy, cls))
        reads_variables = any(value is not copy for value in saved.findings.global_values.values())
        return not reads_variables and saved.compute_digest() == live.compute_digest()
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
