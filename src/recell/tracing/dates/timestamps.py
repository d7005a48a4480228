"""Recognizes the expressions that format, and the calls that write, text with the time of day."""

import ast
import re

from recell.tracing.dates.scopes import get_callee_name

# The hour alone does not count, because `%Y%m%d%H` names a forecast cycle.
TIME_FIELD = re.compile(r"%[MRSTXcfrs]")
_FIELD_WITH_SELECTOR = re.compile(r"\{\w*[.:\[]")
_MIN_TIMESTAMP_LENGTH = len("YYYY-MM-DD HH:MM")


def has_time_field(template: ast.AST | None) -> bool:
    """Return whether `template` is a literal `strftime` format with minutes or seconds."""
    match template:
        case ast.Constant(str(text)) | ast.JoinedStr([ast.Constant(str(text))]):
            return bool(TIME_FIELD.search(text))
    return False


def has_only_plain_fields(template: ast.AST | None) -> bool:
    """Return whether `template` is a literal with which `str.format` inserts its arguments whole."""
    match template:
        case ast.Constant(str(text)):
            return not _FIELD_WITH_SELECTOR.search(text)
    return False


def is_timestamp_prefix(index: ast.AST) -> bool:
    """Return whether `index` is a slice that keeps the minutes of a timestamp, as `[:19]` does."""
    match index:
        case ast.Slice(None, ast.Constant(int(length)), None):
            return length >= _MIN_TIMESTAMP_LENGTH
    return False


def is_written_content(call: ast.Call, argument: ast.AST, receivers: list[ast.AST | None]) -> bool:
    """Return whether `call` writes `argument` into a file. `receivers` are the values of its `self`.

    The argument of `table.write`, and the second one of `joblib.dump`, name the file instead.
    """
    name = get_callee_name(call)
    if name == "print":
        return argument in call.args
    if argument not in call.args[:1]:
        return False
    if name in ("write", "writelines"):
        return any(isinstance(item, ast.Call) and get_callee_name(item) == "open" for item in receivers)
    if name in ("dump", "safe_dump"):
        return len(call.args) > 1
    return name in ("write_bytes", "write_text", "writerow", "writerows")


def is_task(function: ast.AST) -> bool:
    decorators = getattr(function, "decorator_list", ())
    names = (ast.unparse(item.func if isinstance(item, ast.Call) else item) for item in decorators)
    return any(name.rpartition(".")[2] in ("delayed", "task") for name in names)
