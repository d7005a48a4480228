"""Recognizes the graphs that cannot reach a file: their user functions name only numbers and numpy."""

import dis
import sys
import types
from typing import Any

from recell.client.dask.graph.costs import Kind, estimate_profile, get_defining_package, is_opaque_function
from recell.formats.instructions import iterate_instructions

_PURE_BUILTINS = {
    item.__name__
    for item in (
        abs,
        all,
        any,
        bool,
        enumerate,
        float,
        int,
        len,
        list,
        max,
        min,
        range,
        round,
        sum,
        tuple,
        zip,
    )
}
_SCALAR_TYPES = (bool, int, float, complex, types.NoneType)
_ARRAY_PROPERTIES = frozenset({"T", "dtype", "ndim", "shape", "size"})


def is_numeric_constant(value: Any) -> bool:
    """A graph reads no file if this holds for all its constants, so that no block has a user's methods."""
    if callable(value):
        profile = estimate_profile([value])
        return (
            _uses_only_arrays(value)
            if is_opaque_function(value)
            else not profile.is_reader and profile.kind <= Kind.INEXACT
        )
    if type(value) in (list, tuple, set, dict):
        return all(map(is_numeric_constant, value.items() if type(value) is dict else value))
    if get_defining_package(type(value)) == "numpy":
        return not getattr(getattr(value, "dtype", value), "hasobject", True)
    return type(value) in (*_SCALAR_TYPES, str, bytes, slice, range, types.EllipsisType)


def _uses_only_arrays(function: object) -> bool:
    """Unlike a formula (graph/array_formulas.py), `function` may have branches, loops and subscripts."""
    if type(function) is not types.FunctionType or "numpy" not in sys.modules:
        return False
    try:
        values = [cell.cell_contents for cell in function.__closure__ or ()]
    except ValueError:  # A variable is unbound.
        return False
    values += [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
    return all(map(_is_numeric_value, values)) and _has_known_names(function.__code__, function.__globals__)


def _has_known_names(code: types.CodeType, namespace: dict[str, object]) -> bool:
    def is_known(instruction: dis.Instruction) -> bool:
        name = instruction.argval
        if instruction.opname == "LOAD_GLOBAL":
            return _is_numeric_value(namespace[name]) if name in namespace else name in _PURE_BUILTINS
        return instruction.opname in ("LOAD_ATTR", "LOAD_METHOD") and _is_array_attribute(name)

    return all(is_known(item) for item in iterate_instructions(code) if item.opcode in dis.hasname) and all(
        _has_known_names(item, namespace) for item in code.co_consts if isinstance(item, types.CodeType)
    )


def _is_array_attribute(name: str) -> bool:
    value = vars(sys.modules["numpy"]).get(name)
    return (
        name in _ARRAY_PROPERTIES
        or type(value) is float
        or (callable(value) and not is_opaque_function(value))
    )


def _is_numeric_value(value: object) -> bool:
    return value is sys.modules["numpy"] or type(value) in _SCALAR_TYPES
