"""Expressions: the code of one graph node, with no Dask key in it.

An expression is a msgpack scalar or a list that starts with a tag. Equal computations have equal
encodings, so the encoding serves as identity.
"""

import functools
from collections.abc import Callable, Sequence
from typing import Any, TypeAlias

import msgspec

OPERAND = 0  # [OPERAND, index]
CONSTANT = 1  # [CONSTANT, index]
CALL = 2  # [CALL, function, [argument, ...], {name: argument}]
TUPLE = 3  # [TUPLE, item, ...]
LIST = 4  # [LIST, item, ...]
DICT = 5  # [DICT, key, value, ...]
SLICE = 6  # [SLICE, start, stop, step]
ITEM = 7  # [ITEM, container, index]

# Larger literals become constants, which are serialized once per graph instead of once per node.
MAX_LITERAL_LENGTH = 32
MAX_LITERAL_DEPTH = 4
MAX_STRING_LENGTH = 256

Expression: TypeAlias = Any
Evaluator: TypeAlias = Callable[[Sequence[Any], Sequence[Any]], Any]

_CONSTRUCTORS: dict[int, Callable[[list[Any]], Any]] = {
    TUPLE: tuple,
    LIST: list,
    DICT: lambda items: dict(zip(items[::2], items[1::2], strict=True)),
    SLICE: lambda items: slice(*items),
    ITEM: lambda items: items[0][items[1]],
}


def encode_literal(value: Any, constants: list[Any], depth: int = 0) -> Expression:
    """Return an expression for `value`, appending the objects that have no encoding to `constants`."""
    value_type = type(value)
    if value is None or value_type is bool or value_type is float:
        return value
    if value_type is int:
        if -(2**63) <= value < 2**63:
            return value
    elif value_type is slice:
        return [SLICE, *[encode_literal(bound, constants) for bound in (value.start, value.stop, value.step)]]
    elif value_type is str:
        if len(value) <= MAX_STRING_LENGTH and value.isascii():
            return value
    elif value_type in (tuple, list, dict) and len(value) <= MAX_LITERAL_LENGTH and depth < MAX_LITERAL_DEPTH:
        if value_type is dict:
            tag, items = DICT, [item for pair in value.items() for item in pair]
        else:
            tag, items = (TUPLE if value_type is tuple else LIST), value
        return [tag, *[encode_literal(item, constants, depth + 1) for item in items]]
    constants.append(value)
    return [CONSTANT, len(constants) - 1]


def is_mutable_literal(value: Any) -> bool:
    """Return whether the expression for `value` may build a copy of a list or a dict."""
    if type(value) is tuple:
        return len(value) <= MAX_LITERAL_LENGTH and any(map(is_mutable_literal, value))
    return type(value) in (list, dict) and len(value) <= MAX_LITERAL_LENGTH


@functools.lru_cache(maxsize=4096)
def compile_code(code: bytes) -> Evaluator:
    """Return a function of (constants, operands) that evaluates the encoded expression `code`."""
    return _compile_expression(msgspec.msgpack.decode(code))


def _compile_expression(expression: Expression) -> Evaluator:
    if type(expression) is not list:
        return lambda constants, operands: expression
    tag, *fields = expression
    if tag == OPERAND:
        return lambda constants, operands: operands[fields[0]]
    if tag == CONSTANT:
        return lambda constants, operands: constants[fields[0]]
    if tag == CALL:
        function = _compile_expression(fields[0])
        arguments = [_compile_expression(argument) for argument in fields[1]]
        keywords = [(name, _compile_expression(argument)) for name, argument in fields[2].items()]
        return lambda constants, operands: function(constants, operands)(
            *[argument(constants, operands) for argument in arguments],
            **{name: argument(constants, operands) for name, argument in keywords},
        )
    construct = _CONSTRUCTORS[tag]
    items = [_compile_expression(item) for item in fields]
    return lambda constants, operands: construct([item(constants, operands) for item in items])
