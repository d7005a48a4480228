"""Treats a user's `if not os.path.exists(path): os.makedirs(path)` as `os.makedirs(path, exist_ok=True)`.

Both leave the same directory and reveal nothing else, so the test is no input. The hook of the test creates
the directory and returns True. Any other statement in the guard, or an `else`, keeps the test an input.
"""

import ast
import contextlib
import functools
import inspect
import itertools
import linecache
import os
import pathlib
from types import CodeType, FrameType
from typing import Any, NamedTuple

from recell.fingerprint.source_code import find_definition
from recell.formats.module_names import get_package
from recell.tracing.hooks.callers import find_user_frame
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.scope import is_recording, suspend_tracing

_PATH_TYPES = (str, pathlib.PosixPath)
# The guard evaluates its path twice, so that must have no side effect.
_PURE_NODES = (ast.BinOp, ast.Constant, ast.FormattedValue, ast.JoinedStr, ast.Load, ast.Name, ast.operator)
_PURE_FUNCTIONS = ("os.path.dirname", "os.path.join")


class _Guard(NamedTuple):
    path: ast.expr
    creates_parents: bool
    uses_os: bool


# By the position of their test.
_Guards = dict[tuple[int | None, ...], _Guard]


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
    """Return the guard for `path` whose test `frame` is evaluating."""
    code = frame.f_code
    if type(path) not in _PATH_TYPES or path == "" or {"makedirs", "mkdir"}.isdisjoint(code.co_names):
        return None
    if code.co_flags & inspect.CO_OPTIMIZED:
        guards = _list_function_guards(code)
    else:
        guards = _list_cell_guards(code) if frame.f_locals is frame.f_globals else {}
    guard = guards.get(next(itertools.islice(code.co_positions(), frame.f_lasti // 2, None)))
    if guard is None or _has_patched_creator():
        return None
    # Locals stay unread, since `f_locals` would keep their values alive. A bare name has the value `path`.
    local_names = {*code.co_varnames, *code.co_cellvars, *code.co_freevars}
    nodes = () if isinstance(guard.path, ast.Name) else ast.walk(guard.path)
    names = {node.id for node in nodes if isinstance(node, ast.Name)} | ({"os"} if guard.uses_os else set())
    values = {name: None if name in local_names else dict.get(frame.f_globals, name) for name in names}
    is_plain = all(
        value is os if name == "os" else type(value) in (int, float, *_PATH_TYPES)
        for name, value in values.items()
    )
    return guard if is_plain else None


def _has_patched_creator() -> bool:
    """Return whether the user replaced a function that creates directories, as `mock.patch` does."""
    modules = (getattr(item, "__module__", None) for item in (os.makedirs, os.mkdir, pathlib.Path.mkdir))
    return not all(get_package(str(name)) in ("os", "pathlib", "posix") for name in modules)


def _list_cell_guards(code: CodeType) -> _Guards:
    entry: Any = linecache.cache.get(code.co_filename, ())
    # An entry with a modification time is of a file, which may have changed since it was compiled.
    return _parse_guards("".join(entry[2])) if len(entry) == 4 and entry[1] is None else {}


@functools.lru_cache(maxsize=16)
def _parse_guards(source: str) -> _Guards:
    with contextlib.suppress(SyntaxError):
        return _list_guards(ast.parse(source))
    return {}


@functools.lru_cache(maxsize=64)
def _list_function_guards(code: CodeType) -> _Guards:
    """A function's source counts only if it compiles to exactly `code`."""
    with suspend_tracing():
        definition = find_definition(code)
    return _list_guards(definition) if definition else {}


def _list_guards(tree: ast.AST) -> _Guards:
    guards: _Guards = {}
    for node in ast.walk(tree):
        match node:
            case ast.If(ast.UnaryOp(ast.Not(), ast.Call() as test), [ast.Expr(ast.Call() as call)], []) if (
                guard := _match_calls(test, call)
            ):
                guards[test.lineno, test.end_lineno, test.col_offset, test.end_col_offset] = guard
    return guards


def _is_pure(node: ast.AST) -> bool:
    if isinstance(node, ast.Call) and ast.unparse(node.func) in _PURE_FUNCTIONS and not node.keywords:
        return all(map(_is_pure, node.args))
    return isinstance(node, _PURE_NODES) and all(map(_is_pure, ast.iter_child_nodes(node)))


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
    is_match = is_known and _is_pure(path) and ast.dump(path) == ast.dump(created_path)
    return _Guard(path, creates_parents, uses_os) if is_match else None
