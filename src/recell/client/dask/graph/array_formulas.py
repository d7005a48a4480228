"""Recognizes the user functions that are formulas, such as `lambda u, v: np.sqrt(u**2 + v**2)`.

A formula has no branch, loop, subscript or side effect, and names only numbers and numpy. It therefore costs
what the same expression over Dask arrays would.
"""

import dis
import functools
import numbers
import re
import sys
import types

_PLAIN_OPCODES = re.compile(
    "RESUME|COPY_FREE_VARS|(LOAD|STORE)_FAST.*|LOAD_(CONST|DEREF)|PUSH_NULL|PRECALL|KW_NAMES|CALL(_KW)?|RETURN_VALUE"
)
_OPERATOR_OPCODES = ("BINARY_OP", "COMPARE_OP", "UNARY_INVERT", "UNARY_NEGATIVE")
_IN_PLACE_OR_MATRIX_OPERATOR = re.compile(r"@|.*[-+*/%&|^@]=|<<=|>>=")
# With these, an intermediate value may be much larger than the blocks.
_RESHAPING_NAMES = re.compile(
    "broadcast_to|expand_dims|full|ones|repeat|reshape|sliding_window_view|swapaxes|transpose|zeros"
)


def list_formula_steps(function: types.FunctionType) -> list[str] | None:
    """Return the name of a numpy function for each step of `function`, or None if it is not a formula."""
    if (analysis := _analyze_code(function.__code__)) is None:
        return None
    global_names, steps = analysis
    try:
        values = [cell.cell_contents for cell in function.__closure__ or ()]
        values += [function.__globals__[name] for name in global_names]
    except (KeyError, ValueError):  # A built-in, or an unbound variable.
        return None
    values += [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
    numpy = sys.modules.get("numpy")
    return steps if all(value is numpy or isinstance(value, numbers.Number) for value in values) else None


@functools.lru_cache(maxsize=1024)
def _analyze_code(code: types.CodeType) -> tuple[list[str], list[str]] | None:
    """Return the global names and the steps of `code`. An operator counts as one of similar cost."""
    global_names, steps = [], []
    for instruction in dis.get_instructions(code):
        name, argument = instruction.opname, instruction.argrepr
        if name == "LOAD_GLOBAL":
            global_names.append(instruction.argval)
        elif name in ("LOAD_ATTR", "LOAD_METHOD") and not _RESHAPING_NAMES.fullmatch(instruction.argval):
            steps.append(instruction.argval)
        elif name in _OPERATOR_OPCODES and not _IN_PLACE_OR_MATRIX_OPERATOR.fullmatch(argument):
            steps.append("power" if argument in ("**", "//", "%") else "add")
        elif not _PLAIN_OPCODES.fullmatch(name):
            return None
    has_output_argument = any(type(constant) is tuple and "out" in constant for constant in code.co_consts)
    return None if has_output_argument else (global_names, steps)
