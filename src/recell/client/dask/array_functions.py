"""Recognizes the user functions that cannot reach a file, because they name only numbers and numpy."""

import dis
import sys
import types

from recell.client.dask.graph.costs import is_opaque_function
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


def is_numeric_function(function: object) -> bool:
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
    if isinstance(value, type):  # Any other class, such as `memmap`, may open a file.
        return issubclass(value, sys.modules["numpy"].generic)
    return (
        name in _ARRAY_PROPERTIES
        or type(value) is float
        or (callable(value) and not is_opaque_function(value))
    )


def _is_numeric_value(value: object) -> bool:
    return value is sys.modules["numpy"] or type(value) in _SCALAR_TYPES
