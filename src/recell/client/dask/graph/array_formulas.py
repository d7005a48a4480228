"""Recognizes the user functions that are formulas, such as `lambda u, v: np.sqrt(u**2 + v**2)`.

A formula has no branch, loop, subscript or side effect, and names only numbers and numpy. It therefore costs
what the same expression over Dask arrays would.
"""

import functools
import inspect
import numbers
import re
import sys
import types
from typing import Any

from recell.formats.instructions import iterate_instructions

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
    for instruction in iterate_instructions(code):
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
    return None if has_output_argument or _may_pass_output(code) else (global_names, steps)


def _may_pass_output(code: types.CodeType) -> bool:
    """Return whether a call in the branchless `code` may have a positional `out` argument."""
    # For each value on the stack: "" if it is a global, (name, is_method) for an attribute, or None.
    stack: list[Any] = []
    keyword_count, constant = 0, ()
    for instruction in iterate_instructions(code):
        name, count = instruction.opname, instruction.arg or 0
        if name in ("LOAD_GLOBAL", "LOAD_DEREF"):
            stack.append("")
        elif name in ("LOAD_ATTR", "LOAD_METHOD"):
            stack.append((instruction.argval, stack.pop() != ""))
        elif name == "KW_NAMES":
            keyword_count = len(code.co_consts[count])
        elif name in ("CALL", "CALL_KW"):
            if name == "CALL_KW":
                keyword_count = len(constant)
                stack.pop()
            callee = stack[-count - 1]
            if not callee or count - keyword_count > _count_input_parameters(*callee):
                return True
            stack[-count - 1 :], keyword_count = [None], 0
        elif name in ("BINARY_OP", "COMPARE_OP"):
            stack[-2:] = [None]
        else:
            constant = instruction.argval
            for action in re.findall("LOAD|STORE", name):
                stack = [*stack, None] if action == "LOAD" else stack[:-1]
    return False


def _count_input_parameters(name: str, is_method: bool) -> int:
    """Return the number of positional parameters before `out` in numpy's function or method `name`."""
    function = getattr(sys.modules.get("numpy"), name, None)
    if not callable(function):
        return sys.maxsize
    if hasattr(function, "nin"):
        return int(function.nin)
    code = getattr(inspect.unwrap(function), "__code__", None)
    if code is None:  # Native functions have no signature in older releases.
        return 2 - is_method if name in ("concatenate", "dot") else sys.maxsize
    names = code.co_varnames[: code.co_argcount]
    return int(names.index("out")) - is_method if "out" in names else sys.maxsize
