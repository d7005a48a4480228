"""Reducers for numba, whose own pickles hold a random id and a private copy of the function's globals."""

import copy
import types
import uuid
import weakref
from collections.abc import Callable
from typing import Any

from numba.core import ir

from recell.fingerprint.code_analysis import analyze_code
from recell.fingerprint.context import get_decoding_context
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.functions import reduce_importable
from recell.fingerprint.modules import find_attribute, is_user_module
from recell.fingerprint.registry import (
    Reduction,
    Reference,
    Sharing,
    Unaliased,
    find_reducer,
    make_call,
    reduce_immutable,
    register_reducer,
)
from recell.fingerprint.values import hash_value
from recell.formats.digest import hash_parts

# By argument types, the values that numba turned into constants when it compiled a function.
# A key is a global, a free variable, or a dotted path to an attribute of a local module.
FrozenGlobals = dict[str, dict[str, Any]]

_SIGNATURE_FIELDS = ("sigs", "typesigs", "siglist")

_uncompiled_states: dict[int, tuple[object, dict[str, Any]]] = {}
_frozen_globals = weakref.WeakKeyDictionary[object, FrozenGlobals]()
# The Python functions of the compiled functions that this process has serialized or loaded.
_transferred_functions = weakref.WeakSet[types.FunctionType]()
# The identity and the argument types of each function whose globals were frozen since this was cleared.
new_compilations: set[tuple[str, str]] = set()


def compile_with_frozen_globals(
    function: types.FunctionType, signature: str, compile_function: Callable[[types.FunctionType], Any]
) -> Any:
    """Compile with the globals that `function` had when it was first compiled for `signature`."""
    if frozen := _frozen_globals.get(function, {}).get(signature):
        return compile_function(_bind_constants(function, frozen))
    result = compile_function(function)
    _frozen_globals.setdefault(function, {})[signature] = _copy_constants(function)
    new_compilations.add((_identify_function(function), signature))
    return result


def freeze_globals(compilations: set[tuple[str, str]]) -> None:
    """Freeze the present globals of the functions that are in another process's `new_compilations`."""
    for function in list(_transferred_functions) if compilations else ():
        identity = _identify_function(function)
        for signature in (signature for name, signature in compilations if name == identity):
            _frozen_globals.setdefault(function, {}).setdefault(signature, _copy_constants(function))


def _identify_function(function: types.FunctionType) -> str:
    """The constants distinguish the closures of one definition."""
    constants = _copy_constants(function).items()
    digests = [key.encode() + hash_value(value) for key, value in constants if _is_constant(value)]
    return hash_parts(function.__qualname__.encode(), function.__code__.co_code, *digests).hex()


def _copy_constants(function: types.FunctionType) -> dict[str, Any]:
    """Return the present values of what a compilation of `function` freezes."""
    variables = {
        name: function.__globals__[name]
        for name in analyze_code(function.__code__).global_names
        if name in function.__globals__
    }
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        variables[name] = cell.cell_contents
    constants = {}
    for name, root in variables.items():
        for path in analyze_code(function.__code__).attribute_paths.get(name, [()]):
            key, value = name, root
            for attribute in path:
                if isinstance(value, types.ModuleType) and is_user_module(value.__name__):
                    key, value = f"{key}.{attribute}", getattr(value, attribute, None)
            if _is_constant(value):
                constants[key] = copy.deepcopy(value)
            elif _is_compiled_function(value) and _find_source(value) is not function:
                constants[key] = value
    return dict(sorted(constants.items()))


def _bind_constants(function: types.FunctionType, constants: dict[str, Any]) -> types.FunctionType:
    """Return a copy of `function` that sees `constants`."""
    code, scope = function.__code__, {"__name__": function.__module__}
    scope |= {
        name: function.__globals__[name]
        for name in analyze_code(code).global_names
        if name in function.__globals__
    }
    for key, value in constants.items():
        *module_names, name = key.split(".")
        owner: dict[str, Any] = scope
        for module_name in module_names:
            original, owner[module_name] = owner.get(module_name), types.ModuleType(module_name)
            owner = vars(owner[module_name])
            owner.update(getattr(original, "__dict__", {}))
        owner[name] = value
    cells = zip(code.co_freevars, function.__closure__ or (), strict=True)
    closure = tuple(types.CellType(constants[name]) if name in constants else cell for name, cell in cells)
    return types.FunctionType(code, scope, None, function.__defaults__, closure)


def _is_constant(value: object) -> bool:
    if isinstance(value, tuple):
        return all(map(_is_constant, value))
    return isinstance(value, int | float | complex | str | bytes | None) or (
        type(value).__module__ == "numpy" and not callable(value)
    )


def _is_compiled_function(value: object) -> bool:
    return find_reducer(type(value)) is _reduce_compiled_function


def _recover_frozen_globals(function: types.FunctionType, dispatcher: Any) -> None:
    """Read the constants of compilations that recell did not see, as in a script, from numba's IR."""
    for compilation in getattr(dispatcher, "overloads", {}).values():
        known, signature = _frozen_globals.setdefault(function, {}), repr(compilation.signature.args)
        if signature not in known and not compilation.objectmode:
            known[signature] = constants = _copy_constants(function)
            for block in getattr(compilation.type_annotation, "blocks", {}).values():
                for load in (getattr(statement, "value", None) for statement in block.body):
                    if isinstance(load, ir.Global | ir.FreeVar) and load.name in constants:
                        is_data = _is_constant(load.value)
                        constants[load.name] = copy.deepcopy(load.value) if is_data else load.value


def _select_frozen_globals(function: Any, encoder: Encoder) -> FrozenGlobals:
    """A task needs only those that have changed since, so that a trial call does not change its identity."""
    frozen = {key: values for key, values in sorted(_frozen_globals.get(function, {}).items()) if values}
    if encoder.context.namespace is not None or not frozen:
        return frozen
    present = _identify_constants(_copy_constants(function))
    return {key: values for key, values in frozen.items() if _identify_constants(values) != present}


def _identify_constants(constants: dict[str, Any]) -> dict[str, object]:
    """A restored dispatcher may exist twice, around one Python function."""
    return {
        key: hash_value(value) if _is_constant(value) else id(_find_source(value))
        for key, value in constants.items()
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
    frozen = {}
    if source := _get_python_function(state):
        _transferred_functions.add(source)
        _recover_frozen_globals(source, function)
        frozen = _select_frozen_globals(source, encoder)
    arguments = (type(function), Unaliased(state), Unaliased(frozen))
    return Reduction(restore_compiled_function, arguments, sharing=Sharing.PRESERVED)


def _get_python_function(state: dict[str, Any]) -> Any:
    return state.get("py_func") or state.get("pyfunc")


def _find_source(compiled_function: Any) -> Any:
    state = compiled_function._reduce_states()
    return _get_python_function(state) or state["dispatcher"].py_func


def restore_compiled_function(cls: Any, state: dict[str, Any], frozen: FrozenGlobals) -> Any:
    if source := _get_python_function(state):
        _transferred_functions.add(source)
        _frozen_globals.setdefault(source, {}).update(frozen)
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
    if id(function) in visited_ids or not _is_compiled_function(function):
        return
    visited_ids.add(id(function))
    _, state = _uncompiled_states.pop(id(function), (None, {}))
    source = _find_source(function)
    for name in analyze_code(source.__code__).global_names:
        _compile_signatures(dict.get(source.__globals__, name), visited_ids)
    for constants in _frozen_globals.get(source, {}).values():
        for value in constants.values():
            _compile_signatures(value, visited_ids)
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
