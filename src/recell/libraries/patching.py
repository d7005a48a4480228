"""Replacing a function of a library's module or class with a wrapper."""

import functools
import inspect
import os
import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any

from recell.formats.module_names import get_package
from recell.libraries.core import exclude_from_core
from recell.libraries.import_hooks import call_after_import

Function = Callable[..., Any]


def patch_function(
    module_name: str, qualified_name: str, wrapper: Function, *, is_optional: bool = False
) -> None:
    """Route the calls of a function through `wrapper(original, *args, **kwargs)`. See `replace_function`."""

    def create_replacement(original: Function) -> Function:
        def call_function(*args: Any, **kwargs: Any) -> Any:
            return wrapper(original, *args, **kwargs)

        return call_function

    replace_function(module_name, qualified_name, create_replacement, is_optional=is_optional)


def replace_function(
    module_name: str,
    qualified_name: str,
    create_replacement: Callable[[Function], Function],
    *,
    is_optional: bool = False,
) -> None:
    """Replace a function, or a method named "Class.method", with `create_replacement(original)`.

    This takes effect when the module is imported. If the installed version has no such function, its package
    leaves the core, unless `is_optional` says that some tested versions or platforms lack it too.
    """

    def patch_module(module: ModuleType) -> None:
        class_name, _, name = qualified_name.rpartition(".")
        owner = getattr(module, class_name, None) if class_name else module
        if (original := getattr(owner, name, None)) is None:
            if not is_optional:
                exclude_from_core(module_name, qualified_name)
            return
        replacement = functools.wraps(original)(create_replacement(original))
        if not class_name and not inspect.isfunction(original):
            # Pickling by name must find the replacement, not a C function or the method of a hidden object.
            replacement.__module__, replacement.__qualname__ = module_name, name
        for functions in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks):
            if original in functions:
                functions.add(replacement)
        setattr(owner, name, replacement)
        if get_package(module_name) in sys.stdlib_module_names and _find_definition(replacement) is original:
            # Pickling by name would find `original` in another module or a base class, such as `genericpath`.
            replacement.__module__, replacement.__qualname__ = module_name, qualified_name

    call_after_import(module_name, patch_module)


def _find_definition(function: Function) -> object:
    value: object = sys.modules.get(function.__module__)
    for name in function.__qualname__.split("."):
        value = getattr(value, name, None)
    return value
