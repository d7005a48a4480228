"""Wrappers around library functions that take effect only while the tracer observes work."""

import functools
import inspect
import sys
from typing import Any

from recell.formats.module_names import get_package
from recell.libraries.patching import Function as Function
from recell.libraries.patching import replace_function
from recell.tracing.scope import state, suspend_tracing


def wrap_function(module_name: str, qualified_name: str, wrapper: Function) -> None:
    """Route calls during observations through `wrapper(original, *args, **kwargs)`.

    It takes effect when the module is imported. A third-party package that lacks the function leaves
    the core. The wrapper of a coroutine function must be one too.
    """
    _patch_function(module_name, qualified_name, wrapper, is_permanent=False)


def wrap_permanently(module_name: str, qualified_name: str, wrapper: Function) -> None:
    """As `wrap_function`, but also between observations."""
    _patch_function(module_name, qualified_name, wrapper, is_permanent=True)


def _patch_function(module_name: str, qualified_name: str, wrapper: Function, is_permanent: bool) -> None:
    create = functools.partial(_create_replacement, wrapper=wrapper, is_permanent=is_permanent)
    # The standard library's functions vary with the platform and the build.
    is_optional = get_package(module_name) in sys.stdlib_module_names
    replace_function(module_name, qualified_name, create, is_optional=is_optional)


def call_untraced(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """A wrapper for functions whose accesses are never inputs."""
    with suspend_tracing():
        return original(*args, **kwargs)


def _create_replacement(original: Function, wrapper: Function, is_permanent: bool) -> Function:
    tracing_state = state  # A finalizer may call `original` after Python has cleared this module's globals.

    def call_function(*args: Any, **kwargs: Any) -> Any:
        if tracing_state.view is None and not is_permanent:
            return original(*args, **kwargs)
        return wrapper(original, *args, **kwargs)

    async def call_coroutine(*args: Any, **kwargs: Any) -> Any:
        return await call_function(*args, **kwargs)

    return call_coroutine if inspect.iscoroutinefunction(original) else call_function
