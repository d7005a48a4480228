"""Reducers for numba, whose own pickles hold a random id and a private copy of the function's globals."""

import copy
import types
import uuid
import weakref
from collections.abc import Callable
from typing import Any

from recell.fingerprint.code_analysis import analyze_code
from recell.fingerprint.context import get_decoding_context
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.functions import reduce_importable
from recell.fingerprint.modules import find_attribute
from recell.fingerprint.registry import (
    Reduction,
    Reference,
    Sharing,
    Unaliased,
    make_call,
    reduce_immutable,
    register_reducer,
)
from recell.fingerprint.values import hash_value

# By argument types, the data globals that numba turned into constants when it compiled a function.
FrozenGlobals = dict[str, dict[str, Any]]

_SIGNATURE_FIELDS = ("sigs", "typesigs", "siglist")

_uncompiled_states: dict[int, tuple[object, dict[str, Any]]] = {}
_frozen_globals = weakref.WeakKeyDictionary[object, FrozenGlobals]()


def compile_with_frozen_globals(
    function: types.FunctionType, signature: str, compile_function: Callable[[types.FunctionType], Any]
) -> Any:
    """Compile with the globals that `function` had when it was first compiled for `signature`."""
    scope, code = function.__globals__, function.__code__
    values = {name: scope[name] for name in sorted(analyze_code(code).global_names) if name in scope}
    if frozen := _frozen_globals.get(function, {}).get(signature):
        scope = {"__name__": function.__module__, **values, **frozen}
        return compile_function(
            types.FunctionType(code, scope, None, function.__defaults__, function.__closure__)
        )
    result = compile_function(function)
    if frozen := {name: copy.deepcopy(value) for name, value in values.items() if _is_constant(value)}:
        _frozen_globals.setdefault(function, {})[signature] = frozen
    return result


def _is_constant(value: object) -> bool:
    if isinstance(value, tuple):
        return all(map(_is_constant, value))
    return isinstance(value, int | float | complex | str | bytes | None) or (
        type(value).__module__ == "numpy" and not callable(value)
    )


def _select_frozen_globals(function: Any, encoder: Encoder) -> FrozenGlobals:
    """A task needs only those that have changed since, so that a trial call does not change its identity."""
    items = sorted(_frozen_globals.get(function, {}).items()) if function else []
    return {
        key: values
        for key, values in items
        if encoder.context.namespace is not None
        or any(
            hash_value(value) != hash_value(copy.deepcopy(function.__globals__.get(name)))
            for name, value in values.items()
        )
    }


@register_reducer(
    "numba.core.dispatcher.Dispatcher",
    "numba.np.ufunc.ufuncbuilder.UFuncDispatcher",
    "numba.np.ufunc.dufunc.DUFunc",
    "numba.np.ufunc.gufunc.GUFunc",
    subclasses=True,
)
def _reduce_compiled_function(function: Any, encoder: Encoder) -> Reduction | Reference:
    if reference := reduce_importable(function, encoder):
        return reference
    state = function._reduce_states()
    if "uuid" in state:
        state["uuid"] = ""
    if not state.get("frozen") and state.get("is_dynamic", True) and "typesigs" in state:
        state["typesigs"] = []  # Each call with new types compiles a signature again.
    frozen = _select_frozen_globals(_get_python_function(state), encoder)
    arguments = (type(function), Unaliased(state), Unaliased(frozen))
    return Reduction(restore_compiled_function, arguments, sharing=Sharing.PRESERVED)


def _get_python_function(state: dict[str, Any]) -> Any:
    return state.get("py_func") or state.get("pyfunc")


def restore_compiled_function(cls: Any, state: dict[str, Any], frozen: FrozenGlobals) -> Any:
    if frozen:
        _frozen_globals[_get_python_function(state)] = frozen
    # The function's globals are loaded after it, so its declared signatures are compiled last.
    uncompiled = {"uuid": str(uuid.uuid4()), "can_compile": True, "frozen": False}
    uncompiled |= {name: [] for name in _SIGNATURE_FIELDS}
    function = cls._rebuild(**{name: uncompiled.get(name, value) for name, value in state.items()})
    if any(map(state.get, _SIGNATURE_FIELDS)):
        _uncompiled_states[id(function)] = (function, state)
        get_decoding_context().finalizers.append(lambda: _compile_signatures(function, set()))
    return function


def _compile_signatures(function: Any, visited_ids: set[int]) -> None:
    """Compile the restored functions that `function` calls, and then `function` if it is one."""
    if id(function) in visited_ids or not type(function).__module__.startswith("numba."):
        return
    visited_ids.add(id(function))
    _, state = _uncompiled_states.pop(id(function), (None, {}))
    source: Any = _get_python_function(state) or getattr(state.get("dispatcher", function), "py_func", None)
    for name in analyze_code(source.__code__).global_names if source else ():
        _compile_signatures(dict.get(source.__globals__, name), visited_ids)
    for signature in (item for name in _SIGNATURE_FIELDS for item in state.get(name, ())):
        (function.compile if "sigs" in state else function.add)(signature)
    if "typesigs" in state:
        function.build_ufunc()
    if state.get("frozen") or not state.get("can_compile", True):
        function.disable_compile()


register_reducer("numba.core.typing.templates.Signature")(reduce_immutable)


@register_reducer("numba.core.types.abstract.Type", subclasses=True)
def _reduce_type(numba_type: Any, encoder: Encoder) -> Reduction | Reference:
    """The common types go by name, because their state has a serial number and cached properties."""
    if type(numba_type).__name__ == "Array":
        fields = (numba_type.dtype, numba_type.ndim, numba_type.layout, not numba_type.mutable)
        return make_call(type(numba_type), *fields, None, numba_type.aligned)
    reference = Reference("numba.core.types", numba_type.name)
    return reference if find_attribute(*reference) is numba_type else reduce_immutable(numba_type, encoder)
