"""Finds the user's functions that a call invokes, in its own syntax tree or in a local module."""

import ast
import contextlib
import functools
import inspect
import os
import sys
from typing import NamedTuple

from recell.fingerprint.environment import is_library_path
from recell.formats.untraced_files import read_directly
from recell.tracing.dates.scopes import SyntaxIndex


class Callee(NamedTuple):
    """If it `has_receiver`, the first parameter of `function` gets no argument of the call."""

    tree: SyntaxIndex
    function: ast.FunctionDef | ast.Lambda
    has_receiver: bool


def list_callees(index: SyntaxIndex, call: ast.Call) -> list[Callee]:
    """Return the functions that `call` may invoke, or none if any of them is unknown."""
    match call.func:
        case ast.Name() as name:
            callees = [_resolve_binding(index, item) for item in index.list_bindings(name)]
        case ast.Attribute(ast.Name() as owner, member):
            callees = [_resolve_member(index, item, member) for item in index.list_bindings(owner)]
        case _:
            return []
    return list(filter(None, callees)) if all(callees) else []


def _resolve_binding(index: SyntaxIndex, binding: ast.AST) -> Callee | None:
    match binding, index.parents[binding]:
        case ast.alias(name), ast.ImportFrom(str(module_name), level=0):
            return _find_module_function(module_name, name)
        case ast.Name(), ast.Assign(value=ast.Lambda() as function):
            return Callee(index, function, has_receiver=False)
    return _resolve_definition(index, binding)


def _resolve_definition(index: SyntaxIndex, definition: ast.AST | None) -> Callee | None:
    if isinstance(definition, ast.ClassDef):
        return _find_method(index, definition, "__init__")
    if isinstance(definition, ast.FunctionDef) and not definition.decorator_list:
        return Callee(index, definition, has_receiver=False)
    return None


def _resolve_member(index: SyntaxIndex, binding: ast.AST, name: str) -> Callee | None:
    match binding, index.parents[binding]:
        case ast.alias(module_name), ast.Import():
            return _find_module_function(module_name, name)
        case ast.Name(), ast.Assign(value=ast.Call(ast.Name() as constructor)):
            if len(classes := index.list_bindings(constructor)) == 1:
                return _find_method(index, classes[0], name)
    return None


def _find_method(index: SyntaxIndex, owner: ast.AST, name: str) -> Callee | None:
    method = _find_definition(owner.body, name) if isinstance(owner, ast.ClassDef) else None
    if isinstance(method, ast.FunctionDef) and not method.decorator_list:
        return Callee(index, method, has_receiver=True)
    return None


def _find_definition(body: list[ast.stmt], name: str) -> ast.stmt | None:
    return next((item for item in reversed(body) if getattr(item, "name", None) == name), None)


def _find_module_function(module_name: str, name: str) -> Callee | None:
    """The module is not imported if the cell that uses it was restored."""
    if module := sys.modules.get(module_name):
        paths = [str(inspect.getattr_static(module, "__file__", ""))]
    else:
        paths = [os.path.abspath(f"{entry or '.'}/{module_name.replace('.', '/')}.py") for entry in sys.path]
    for path in (item for item in paths if item.endswith(".py") and not is_library_path(item)):
        with contextlib.suppress(OSError, SyntaxError, ValueError):
            index = _parse_module(read_directly(path))
            return _resolve_definition(index, _find_definition(index.module.body, name))
    return None


@functools.lru_cache(maxsize=16)
def _parse_module(source: bytes) -> SyntaxIndex:
    return SyntaxIndex(ast.parse(source))
