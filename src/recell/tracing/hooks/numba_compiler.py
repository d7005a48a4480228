"""Lets the tasks of a process share numba's machine code, although each has its own copy of a function."""

import functools
import types
from typing import Any

from recell.fingerprint.modules import is_user_module
from recell.formats.errors import SerializationError
from recell.formats.module_names import get_package
from recell.tracing.hooks.numba_cache import load_or_compile, object_mode_blocks
from recell.tracing.hooks.patching import Function, wrap_permanently
from recell.tracing.scope import state, suspend_tracing

MAX_SHARED_COMPILATIONS = 256

_compilations: dict[object, Any] = {}
# By the id of a shared compilation, its ufunc loops.
_loops: dict[int, dict[object, Any]] = {}


@functools.cache
def install_numba_hooks() -> None:
    wrap_permanently("numba.core.dispatcher", "ObjModeLiftedWith.__init__", _create_object_mode_block)
    wrap_permanently("numba.core.compiler", "compile_extra", _compile_function)
    wrap_permanently("numba.core.base", "BaseContext.remove_user_function", _remove_function)
    wrap_permanently("numba.np.ufunc.ufuncbuilder", "_build_element_wise_ufunc_wrapper", _build_ufunc_loop)
    wrap_permanently("numba.np.ufunc.ufuncbuilder", "build_gufunc_wrapper", _build_gufunc_loop)


def _compile_function(
    original: Function, typingctx: Any, targetctx: Any, func: Any, args: Any, *more: Any, **options: Any
) -> Any:
    if type(func) is not types.FunctionType or get_package(func.__module__) == "numba":
        return original(typingctx, targetctx, func, args, *more, **options)

    def compile_or_load(function: types.FunctionType) -> Any:
        compile_function = functools.partial(original, typingctx, targetctx, function, args, *more, **options)
        settings = repr((type(targetctx), more, options))
        key = b"" if " at 0x" in settings else _hash_shareable_function(function, tuple(args), settings)
        return load_or_compile(key, targetctx, compile_function) if key else compile_function()

    if not is_user_module(func.__module__):
        return compile_or_load(func)
    from recell.fingerprint.adapters.numba import compile_with_frozen_globals

    def compile_once(function: types.FunctionType) -> Any:
        digest = _hash_shareable_function(function)
        key = (digest, targetctx, tuple(args), repr((more, options)))
        if key in _compilations:
            _compilations[key].metadata.pop("timers", None)  # A dispatcher refuses to record them twice.
            return _compilations[key]
        result = compile_or_load(function)
        if (
            digest
            and not (result.objectmode or object_mode_blocks)
            and len(_compilations) < MAX_SHARED_COMPILATIONS
        ):
            _compilations[key], _loops[id(result)] = result, {}
        return result

    return compile_with_frozen_globals(func, repr(tuple(args)), compile_once)


def _hash_shareable_function(function: types.FunctionType, *settings: object) -> bytes:
    """Return b"" outside tasks, and once compiled code may read its globals when it runs."""
    from recell.fingerprint.values import hash_value

    if not state.staging_directory or object_mode_blocks:
        return b""
    try:
        with suspend_tracing():
            return hash_value((function, *settings))
    except SerializationError:
        return b""


def _create_object_mode_block(original: Function, block: object, *args: Any, **kwargs: Any) -> None:
    object_mode_blocks.add(block)
    original(block, *args, **kwargs)


def _remove_function(original: Function, context: object, entry_point: object) -> None:
    """A collected dispatcher unregisters its code, which a later one may share."""
    if all(result.entry_point is not entry_point for result in list(_compilations.values())):
        original(context, entry_point)


def _build_ufunc_loop(original: Function, compilation: object, signature: object) -> Any:
    loops = _loops.get(id(compilation), {})
    return loops.get(signature) or loops.setdefault(signature, original(compilation, signature))


def _build_gufunc_loop(
    original: Function, function: object, compilation: object, *args: Any, **kwargs: Any
) -> Any:
    loops, key = _loops.get(id(compilation), {}), repr((args, kwargs))
    return loops.get(key) or loops.setdefault(key, original(function, compilation, *args, **kwargs))
