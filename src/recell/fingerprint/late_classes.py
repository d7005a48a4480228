"""Gives loaded instances the class of their local module, if that is imported after they were saved."""

import builtins
import contextlib
import enum
import functools
import gc
import sys
import weakref
from collections.abc import Iterable, Iterator, Mapping
from types import ModuleType
from typing import Any

from recell.fingerprint.context import DecodingContext, EncodingContext
from recell.fingerprint.modules import find_attribute, is_local_module
from recell.fingerprint.objects import encode_value
from recell.formats.errors import SerializationError
from recell.libraries.import_hooks import call_after_import

_pending_classes: "weakref.WeakSet[type]" = weakref.WeakSet()


def adopt_module_classes(context: DecodingContext) -> None:
    """Replace the copies of classes that `context` has loaded, now or after the import of their modules."""
    for cls in context.module_classes:
        if cls.__module__ in sys.modules:
            _replace_class(weakref.ref(cls))
        elif cls not in _pending_classes:
            _pending_classes.add(cls)
            call_after_import(cls.__module__, functools.partial(_replace_class, weakref.ref(cls)))


def replace_snapshot_classes(snapshots: Iterable[ModuleType]) -> None:
    """Give the instances of the classes of `snapshots` those of the modules that have replaced them."""
    for module in snapshots:
        for value in list(vars(module).values()):
            if isinstance(value, type) and value.__module__ == module.__name__:
                _replace_class(weakref.ref(value))


@contextlib.contextmanager
def reuse_enums(snapshots: Mapping[str, ModuleType]) -> Iterator[None]:
    """Make a class statement give the equal enum of `snapshots`, whose members the arguments may hold.

    An enum whose methods read variables is excluded, because they would read those of the snapshot.
    """
    original = builtins.__build_class__

    def build_class(*arguments: Any, **keywords: Any) -> Any:
        cls = original(*arguments, **keywords)
        if not (isinstance(cls, enum.EnumType) and cls.__module__ in snapshots):
            return cls
        copy = vars(snapshots[cls.__module__]).get(cls.__qualname__)
        with contextlib.suppress(SerializationError):
            saved, live = (encode_value(item, EncodingContext(is_digest_only=True)) for item in (copy, cls))
            if not saved.findings.global_values and saved.compute_digest() == live.compute_digest():
                return copy
        return cls

    builtins.__build_class__ = build_class
    try:
        yield
    finally:
        builtins.__build_class__ = original


def _replace_class(reference: "weakref.ref[type]", _: object = None) -> None:
    """A copy stays if its methods reach other values than the module's, or members of a copied enum."""
    if (cls := reference()) is None or not is_local_module(cls.__module__):
        return
    live_class = find_attribute(cls.__module__, cls.__qualname__)
    if not isinstance(live_class, type) or live_class is cls:
        return
    with contextlib.suppress(SerializationError, TypeError):
        saved, live = (encode_value(item, EncodingContext(is_digest_only=True)) for item in (cls, live_class))
        has_enum = any(isinstance(item, enum.EnumType) for item in saved.findings.classes)
        if not has_enum and saved.compute_digest() == live.compute_digest():
            for instance in gc.get_referrers(cls):
                if type(instance) is cls:
                    vars(object)["__class__"].__set__(instance, live_class)
