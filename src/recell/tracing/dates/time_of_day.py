"""Recognizes the computations with a reading of the clock that the date does not determine."""

import ast
import math
import re

from recell.tracing.dates.scopes import SyntaxIndex, get_callee_name

FIELDS = {"hour", "minute", "second", "time", "tm_hour", "tm_min", "tm_sec"}
REASON = "computed with the time of day"

_SECONDS_PER_MINUTE = 60
_SECONDS_PER_DAY = 86_400
_UNITS = {"hours", "minutes", "seconds"}
_UNIT_TEXT = re.compile(r"[\d. ]*(h|hours?|hr|m|min|minutes?|s|sec|seconds?)", re.IGNORECASE)


def is_partial_day(offset: ast.AST, is_number: bool) -> bool:
    """Return whether `offset` is given in hours or smaller units. If `is_number`, it is in seconds."""
    if is_number:
        seconds = _multiply_constants(offset)
        return seconds >= _SECONDS_PER_MINUTE and seconds % _SECONDS_PER_DAY != 0
    if not (isinstance(offset, ast.Call) and re.search("(?i)delta|offset", get_callee_name(offset))):
        return False
    texts = (node.value for node in ast.walk(offset) if isinstance(node, ast.Constant))
    return any(item.arg in _UNITS for item in offset.keywords) or any(
        isinstance(text, str) and _UNIT_TEXT.fullmatch(text) for text in texts
    )


def is_selection(index: SyntaxIndex, comparison: ast.Compare) -> bool:
    """Return whether `comparison` selects records. That of an `if` or a `while` usually tests a deadline."""
    for ancestor in index.iterate_ancestors(comparison):
        if isinstance(ancestor, ast.stmt):
            return not isinstance(ancestor, ast.If | ast.While | ast.Assert | ast.Return)
    return False


def _multiply_constants(node: ast.AST) -> float:
    match node:
        case ast.BinOp(left, ast.Mult(), right):
            return math.prod(map(_multiply_constants, (left, right)))
        case ast.Constant(int(number) | float(number)):
            return number
    return 1
