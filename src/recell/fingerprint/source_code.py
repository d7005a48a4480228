"""Recompilation of a code object from source in a canonical layout.

Dropping line tables is not enough to ignore layout: the compiler keeps a NOP for each line that has no
other instruction, and threads jumps only within a line.
"""

import __future__

import ast
import functools
import linecache
import types
import warnings

from recell.fingerprint.code_analysis import iterate_code


def normalize_layout(code: types.CodeType) -> types.CodeType:
    """Return what the source of `code` compiles to without comments and line breaks.

    Returns `code` itself unless the available source compiles to exactly `code`, so a file that was
    edited after its import is never trusted.
    """
    source = "".join(linecache.getlines(code.co_filename))
    flags = code.co_flags & __future__.annotations.compiler_flag | ast.PyCF_ALLOW_TOP_LEVEL_AWAIT
    try:
        statements = _parse_source(source)
        # IPython compiles each top-level statement separately, and an import compiles the whole file.
        enclosing = tuple(item for item in statements if (item.end_lineno or 0) >= code.co_firstlineno)[:1]
        return _pair_code(enclosing, flags).get(code) or _pair_code(statements, flags).get(code, code)
    except (SyntaxError, ValueError):
        return code


@functools.lru_cache(maxsize=64)
def _parse_source(source: str) -> tuple[ast.stmt, ...]:
    with warnings.catch_warnings(action="ignore"):
        return tuple(ast.parse(source).body)


@functools.lru_cache(maxsize=256)
def _pair_code(statements: tuple[ast.stmt, ...], flags: int) -> dict[types.CodeType, types.CodeType]:
    tree = ast.Module(list(statements), [])
    with warnings.catch_warnings(action="ignore"):
        original = list(iterate_code(compile(tree, "", "exec", flags, dont_inherit=True)))
        normalized = list(iterate_code(compile(ast.unparse(tree), "", "exec", flags, dont_inherit=True)))
    if [code.co_qualname for code in original] != [code.co_qualname for code in normalized]:
        return {}
    return dict(zip(original, normalized, strict=True))
