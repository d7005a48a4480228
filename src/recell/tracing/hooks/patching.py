"""Replacing a function of a module or class by a wrapper."""

import functools
import inspect
import os
from collections.abc import Callable
from types import ModuleType
from typing import Any

from recell.tracing.import_hooks import call_after_import
from recell.tracing.scope import state, suspend_tracing

Function = Callable[..., Any]


def wrap_function(module_name: str, qualified_name: str, wrapper: Function) -> None:
    """Route calls during observations through `wrapper(original, *args, **kwargs)`.

    It takes effect when the module is imported. A name that this version of the module lacks is
    skipped. The wrapper of a coroutine function must be one too.
    """
    _patch_function(module_name, qualified_name, wrapper, is_permanent=False)


def wrap_permanently(module_name: str, qualified_name: str, wrapper: Function) -> None:
    """As `wrap_function`, but also between observations."""
    _patch_function(module_name, qualified_name, wrapper, is_permanent=True)


def _patch_function(module_name: str, qualified_name: str, wrapper: Function, is_permanent: bool) -> None:
    def patch_module(module: ModuleType) -> None:
        class_name, _, name = qualified_name.rpartition(".")
        owner = getattr(module, class_name, None) if class_name else module
        if original := getattr(owner, name, None):
            replacement = _create_replacement(original, wrapper, is_permanent)
            if inspect.isbuiltin(original):
                # Pickling by name must find the replacement, not the original in the C module.
                replacement.__module__ = module_name
            for functions in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks):
                if original in functions:
                    functions.add(replacement)
            setattr(owner, name, replacement)

    call_after_import(module_name, patch_module)


def call_untraced(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """A wrapper for functions whose accesses are never inputs."""
    with suspend_tracing():
        return original(*args, **kwargs)


def _create_replacement(original: Function, wrapper: Function, is_permanent: bool) -> Function:
    def call_function(*args: Any, **kwargs: Any) -> Any:
        if state.view is None and not is_permanent:
            return original(*args, **kwargs)
        return wrapper(original, *args, **kwargs)

    async def call_coroutine(*args: Any, **kwargs: Any) -> Any:
        return await call_function(*args, **kwargs)

    replacement: Function = call_coroutine if inspect.iscoroutinefunction(original) else call_function
    return functools.wraps(original)(replacement)
