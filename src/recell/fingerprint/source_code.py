"""Recompilation of a code object from source in a canonical layout.

Dropping line tables is not enough to ignore layout: the compiler keeps a NOP for each line that has no
other instruction, and threads jumps only within a line.

Source counts only if it compiles to exactly the code, so a file that was edited after its import is never
trusted.
"""

import __future__

import ast
import copy
import functools
import linecache
import sys
import types
import warnings
from typing import TypeAlias, TypeGuard

from recell.fingerprint.code_analysis import iterate_code

Definition: TypeAlias = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda
_Statements: TypeAlias = tuple[ast.stmt, ...]
_SCRIPT_PATH = getattr(sys.modules.get("__main__"), "__file__", None)
# The scripts of other processes, whose code this one has loaded.
loaded_script_paths: set[str] = set()


def normalize_layout(code: types.CodeType) -> types.CodeType:
    """Return what the source of `code` compiles to without comments and line breaks, or else `code`."""
    statements = _find_statements(code)
    return _pair_code(statements, _get_flags(code), _is_in_script(code))[code] if statements else code


def find_definition(code: types.CodeType) -> Definition | None:
    """Return the syntax tree of the function `code`, if its source is available and unambiguous."""
    return _find_node(_find_statements(code), code)


def find_cell_statement(code: types.CodeType) -> ast.stmt | None:
    """Return the top-level statement of a cell that compiles to `code`, if its source is available."""
    if code.co_name != "<module>":
        return None
    line = max((number or 0 for _, _, number in code.co_lines()), default=0)
    try:
        for item in _parse_source("".join(linecache.getlines(code.co_filename))):
            trees = (ast.Module([item], []), ast.Interactive([item]))  # IPython displays the last one.
            if _get_first_line(item) <= line <= (item.end_lineno or 0) and any(
                _compile_tree(tree, _get_flags(code))[0] == code for tree in trees
            ):
                return item
    except (SyntaxError, ValueError):
        pass
    return None


def remove_docstring(code: types.CodeType) -> types.CodeType | None:
    """As `normalize_layout`, for a top-level function without its docstring. Return None for other code."""
    statements = _find_statements(code)
    if (node := _find_node(statements, code)) not in statements or not _has_docstring(node):
        return None
    return _pair_code(statements, _get_flags(code), _is_in_script(code), keeps_docstrings=False).get(code)


def is_script_path(path: str) -> bool:
    return path == _SCRIPT_PATH or path in loaded_script_paths


def _is_in_script(code: types.CodeType) -> bool:
    return is_script_path(code.co_filename) and code.co_name != "<module>"


def _has_docstring(node: ast.AST | None) -> TypeGuard[ast.FunctionDef]:
    return isinstance(node, ast.FunctionDef) and ast.get_docstring(node) is not None


def _find_statements(code: types.CodeType) -> _Statements:
    """Return the top-level statements whose compilation contains `code`, or none."""
    try:
        statements = _parse_source("".join(linecache.getlines(code.co_filename)))
        # IPython compiles each top-level statement separately, and an import compiles the whole file.
        enclosing = tuple(item for item in statements if (item.end_lineno or 0) >= code.co_firstlineno)[:1]
        options = (_get_flags(code), _is_in_script(code))
        return next((item for item in (enclosing, statements) if code in _pair_code(item, *options)), ())
    except (SyntaxError, ValueError):
        return ()


def _find_node(statements: _Statements, code: types.CodeType) -> Definition | None:
    nodes = [
        node
        for statement in statements
        if (statement.end_lineno or 0) >= code.co_firstlineno >= _get_first_line(statement)
        for node in ast.walk(statement)
        if isinstance(node, Definition)
        and (getattr(node, "name", "<lambda>"), _get_first_line(node)) == (code.co_name, code.co_firstlineno)
    ]
    return nodes[0] if len(nodes) == 1 else None


def _get_first_line(node: ast.stmt | ast.expr) -> int:
    return min(item.lineno for item in (node, *getattr(node, "decorator_list", ())))


def _get_flags(code: types.CodeType) -> int:
    return code.co_flags & __future__.annotations.compiler_flag | ast.PyCF_ALLOW_TOP_LEVEL_AWAIT


@functools.lru_cache(maxsize=64)
def _parse_source(source: str) -> _Statements:
    with warnings.catch_warnings(action="ignore"):
        return tuple(ast.parse(source).body)


def _compile_tree(tree: ast.Module | ast.Interactive | str, flags: int) -> list[types.CodeType]:
    mode = "single" if isinstance(tree, ast.Interactive) else "exec"
    with warnings.catch_warnings(action="ignore"):
        return list(iterate_code(compile(tree, "", mode, flags, dont_inherit=True)))


@functools.lru_cache(maxsize=256)
def _pair_code(
    statements: _Statements, flags: int, is_script: bool, keeps_docstrings: bool = True
) -> dict[types.CodeType, types.CodeType]:
    """If `is_script`, the normalized code is that of a notebook with `statements`.

    `name.function()` has other bytecode if the same compilation imports `name`, which IPython's never does.
    """
    original = _compile_tree(ast.Module(list(statements), []), flags)
    body = list(statements if keeps_docstrings else map(_strip_docstring, statements))
    if is_script:
        body = [item for item in body if not isinstance(item, ast.Import | ast.ImportFrom)]
    normalized = _compile_tree(ast.unparse(ast.Module(body, [])), flags)
    if [code.co_qualname for code in original] != [code.co_qualname for code in normalized]:
        return {}
    return dict(zip(original, normalized, strict=True))


def _strip_docstring(statement: ast.stmt) -> ast.stmt:
    if not _has_docstring(statement):
        return statement
    function = copy.copy(statement)
    function.body = statement.body[1:] or [ast.Pass()]
    return function
