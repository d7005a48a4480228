"""Gives loaded instances the class of their local module, if that is imported after they were saved."""

import contextlib
import enum
import functools
import gc
import sys
import weakref
from typing import Any

from recell.fingerprint.classes import get_structure_key
from recell.fingerprint.context import DecodingContext, EncodingContext
from recell.fingerprint.late_enums import execute_with_enum_copies, hash_member_values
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
                execution_wrappers[cls.__module__] = functools.partial(
                    execute_with_enum_copies, _pending_classes
                )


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


def _is_equal_enum(copy: Any, cls: Any) -> bool:
    """Return whether the imported `cls` has the methods and the member values of `copy`."""
    if isinstance(cls, enum.EnumType) and get_structure_key(copy) == get_structure_key(cls):
        return hash_member_values(copy) == hash_member_values(cls) != b""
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
