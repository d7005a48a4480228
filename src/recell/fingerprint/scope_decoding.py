"""The functions that a payload calls to rebuild the globals of its code."""

import builtins
import types
from typing import Any

from recell.fingerprint.context import get_decoding_context
from recell.fingerprint.modules import (
    MAIN_MODULE,
    ModuleSnapshot,
    PackagePath,
    replace_modules,
)


def get_namespace() -> dict[str, Any]:
    context = get_decoding_context()
    if context.namespace is None:
        context.namespace = {"__name__": MAIN_MODULE, "__builtins__": builtins}
    return context.namespace


def create_scope(name: str, is_importable: bool, is_package: bool) -> types.ModuleType:
    if is_importable and (shared := get_decoding_context().shared_modules.pop(name, None)):
        return get_decoding_context().modules.setdefault(name, shared)
    module = ModuleSnapshot(name)
    vars(module).update(__builtins__=builtins, __recell_importable__=is_importable)
    if is_package:
        vars(module)["__path__"] = PackagePath(name)
    if is_importable:
        get_decoding_context().modules.setdefault(name, module)
    return module


def retain_subclasses(cls: type, subclasses: tuple[type, ...]) -> None:
    """Make `cls.__subclasses__()` give `subclasses` in order, although a base references them weakly."""
    context = get_decoding_context()
    context.subclasses += subclasses

    def sort_subclasses() -> None:
        if type.__subclasses__(cls) != list(subclasses) and id(cls) not in context.reused_ids:
            for subclass in subclasses:  # The assignment moves it to the end of its bases' lists.
                type.__setattr__(subclass, "__bases__", subclass.__bases__)

    context.finalizers.append(sort_subclasses)


def evaluate_global(scope: types.ModuleType, package: str | None, source: str, name: str) -> None:
    """Bind an unserializable global of a local module by running the module's saved `source`."""
    context = get_decoding_context()

    def execute_source() -> None:
        variables = {
            "__name__": scope.__name__,
            "__package__": package,
            "__file__": vars(scope).get("__file__"),
        }
        displaced = replace_modules(context.modules)
        try:
            exec(compile(source, f"<saved module {scope.__name__}>", "exec"), variables)
        finally:
            replace_modules(displaced)
        setattr(scope, name, variables[name])

    context.finalizers.append(execute_source)
