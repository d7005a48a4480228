"""Treats a cell's `if not os.path.exists(path): os.makedirs(path)` as `os.makedirs(path, exist_ok=True)`.

Both leave the same directory and reveal nothing else, so the test is no input. The hook of the test creates
the directory and returns True. Any other statement in the guard, or an `else`, keeps the test an input.
"""

import ast
import contextlib
import functools
import itertools
import linecache
import os
import pathlib
from types import FrameType
from typing import Any, NamedTuple

from recell.tracing.hooks.callers import find_user_frame
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.scope import is_recording

_PATH_TYPES = (str, pathlib.PosixPath)
# The guard evaluates its path twice, so that must have no side effect.
_PURE_NODES = (ast.BinOp, ast.Constant, ast.FormattedValue, ast.JoinedStr, ast.Load, ast.Name, ast.operator)


class _Guard(NamedTuple):
    path: ast.expr
    creates_parents: bool
    uses_os: bool


def install_guard_hooks() -> None:
    for name in ("exists", "isdir"):
        wrap_function("posixpath", name, _test_path)
    for name in ("Path.exists", "Path.is_dir"):
        wrap_function("pathlib", name, _test_path)


def _test_path(original: Function, /, *arguments: Any, **keywords: Any) -> Any:
    frame = find_user_frame(()) if len(arguments) == 1 and not keywords else None
    if frame and is_recording() and (guard := _find_guard(frame, arguments[0])):
        with contextlib.suppress(OSError, ValueError):  # The guard then runs as it is written.
            if guard.creates_parents:
                os.makedirs(arguments[0], exist_ok=True)
            else:
                pathlib.Path(arguments[0]).mkdir(exist_ok=True)
            return True
    return original(*arguments, **keywords)


def _find_guard(frame: FrameType, path: object) -> _Guard | None:
    """Return the guard for `path` whose test `frame` is evaluating, if `frame` is a cell's top level."""
    if frame.f_code.co_name != "<module>":
        return None
    entry: Any = linecache.cache.get(frame.f_code.co_filename, ())
    # An entry with a modification time is of a file, which may have changed since it was compiled.
    if len(entry) != 4 or entry[1] is not None or type(path) not in _PATH_TYPES or path == "":
        return None
    position = next(itertools.islice(frame.f_code.co_positions(), frame.f_lasti // 2, None))
    guard = _list_guards("".join(entry[2])).get(position)
    if guard is None or frame.f_locals is not frame.f_globals:
        return None
    names = (node.id for node in ast.walk(guard.path) if isinstance(node, ast.Name))
    is_plain = all(type(dict.get(frame.f_globals, name)) in (int, float, *_PATH_TYPES) for name in names)
    return guard if is_plain and (not guard.uses_os or dict.get(frame.f_globals, "os") is os) else None


@functools.lru_cache(maxsize=16)
def _list_guards(source: str) -> dict[tuple[int | None, ...], _Guard]:
    """Return the guards in `source` by the position of their test."""
    guards: dict[tuple[int | None, ...], _Guard] = {}
    with contextlib.suppress(SyntaxError):
        for node in ast.walk(ast.parse(source)):
            match node:
                case ast.If(
                    ast.UnaryOp(ast.Not(), ast.Call() as test), [ast.Expr(ast.Call() as call)], []
                ) if guard := _match_calls(test, call):
                    guards[test.lineno, test.end_lineno, test.col_offset, test.end_col_offset] = guard
    return guards


def _match_calls(test: ast.Call, creation: ast.Call) -> _Guard | None:
    options = set(map(ast.unparse, creation.keywords))
    match test, creation:
        case ast.Call(function, [path], []), ast.Call(creator, [created_path]) if ast.unparse(function) in (
            "os.path.exists",
            "os.path.isdir",
        ):
            creates_parents, uses_os = ast.unparse(creator) == "os.makedirs", True
            is_known = (
                options <= {"exist_ok=True"}
                if creates_parents
                else ast.unparse(creator) == "os.mkdir" and not options
            )
        case (
            ast.Call(ast.Attribute(path, "exists" | "is_dir"), [], []),
            ast.Call(ast.Attribute(created_path, "mkdir"), []),
        ):
            creates_parents, uses_os = "parents=True" in options, False
            is_known = options <= {"exist_ok=True", "parents=True"}
        case _:
            return None
    is_pure = all(isinstance(node, _PURE_NODES) for node in ast.walk(path))
    is_match = is_known and is_pure and ast.dump(path) == ast.dump(created_path)
    return _Guard(path, creates_parents, uses_os) if is_match else None
