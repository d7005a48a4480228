"""What the source of a function, or of a cell's statement, does with the value of each name."""

import ast
import enum
import functools
import re
import types
from typing import NamedTuple

from recell.fingerprint.code_analysis import QUERY_FUNCTIONS, analyze_code, iterate_code
from recell.fingerprint.source_code import Definition, find_cell_statement, find_definition
from recell.formats.module_names import get_package

# With these, code gets at its variables without naming them.
_FRAME_NAMES = frozenset({"locals", "vars", "f_locals", "currentframe", "_getframe"})


class Access(enum.Enum):
    ITEM = enum.auto()  # `value[key]`, `value.get(key)` or `key in value`, for a literal key
    ATTRIBUTE = enum.auto()
    CALL = enum.auto()
    ARGUMENT = enum.auto()  # The key is the dotted name of a global function, and a position or keyword.


class Step(NamedTuple):
    access: Access
    key: object = None


# After its last step, a use may do anything with the value that it has reached.
Use = tuple[Step, ...]
ANY_USE: frozenset[Use] = frozenset({()})


def list_uses(code: types.CodeType, name: str) -> frozenset[Use]:
    """Return what `code` does with its global or parameter `name`."""
    return _analyze_uses(code).get(name, ANY_USE)


@functools.lru_cache(maxsize=1024)
def list_query_words(code: types.CodeType) -> frozenset[str] | None:
    """Return the words of the expressions that `code` passes to `query` or `eval`, if all are literals."""
    if not analyze_code(code).has_query():
        return frozenset()
    if (definition := find_definition(code) or find_cell_statement(code)) is None:
        return None
    calls = {node.func: node for node in ast.walk(definition) if isinstance(node, ast.Call)}
    words: set[str] = set()
    for node in ast.walk(definition):
        if isinstance(node, ast.Attribute) and node.attr in QUERY_FUNCTIONS:
            match calls.get(node):
                case ast.Call(_, [ast.Constant(str(expression))], []):
                    words.update(re.findall(r"\w+", expression))
                case ast.Call(_, [], []):
                    pass
                case _:
                    return None
    return frozenset(words)


@functools.lru_cache(maxsize=1024)
def _analyze_uses(code: types.CodeType) -> dict[str, frozenset[Use]]:
    """The uses of a variable that shadows a name count for that name too, which only adds uses."""
    references, definition = analyze_code(code), find_definition(code) or find_cell_statement(code)
    names = references.global_names | references.attribute_names
    query_words = list_query_words(code)
    if definition is None or references.reads_all_globals or query_words is None or names & _FRAME_NAMES:
        return {}
    if code.co_name != "<module>" and "get_ipython" in names:  # `!echo {name}` and magics read its locals.
        return {}
    body: list[ast.AST] = [definition]
    if code.co_name != "<module>" and isinstance(definition, Definition):
        body = [definition.body] if isinstance(definition, ast.Lambda) else [*definition.body]
    nodes = [node for statement in body for node in ast.walk(statement)]
    parents = {child: node for node in nodes for child in ast.iter_child_nodes(node)}
    bound_names = references.written_globals.union(
        *(item.co_varnames + item.co_cellvars + item.co_freevars for item in iterate_code(code)),
        (node.id for node in nodes if isinstance(node, ast.Name) and not isinstance(node.ctx, ast.Load)),
        (node.name for node in nodes if isinstance(node, ast.FunctionDef | ast.ClassDef)),
        (node.asname or get_package(node.name) for node in nodes if isinstance(node, ast.alias)),
    )
    # A library may evaluate a string, such as a formula, in this function's frame.
    strings = " ".join(item for item in references.constants if type(item) is str)
    quoted_names = query_words.union(re.findall(r"(\w+)[\[.]\S", strings))
    uses: dict[str, set[Use]] = {}
    for node in nodes:
        # A class changes the names that start with two underscores.
        if isinstance(node, ast.Name) and node.id not in quoted_names and not node.id.startswith("__"):
            uses.setdefault(node.id, set()).add(_follow_value(node, parents, bound_names))
    return {name: frozenset(items) for name, items in uses.items()}


def _follow_value(node: ast.AST, parents: dict[ast.AST, ast.AST], bound_names: set[str]) -> Use:
    """Return the steps that are applied to the value of the expression `node`."""
    if not isinstance(getattr(node, "ctx", ast.Load()), ast.Load):
        return ()
    parent = parents.get(node)
    outer = parents.get(parent) if parent else None
    match parent:
        case ast.Subscript(value, ast.Constant(key), ast.Load()) if value is node:
            return (Step(Access.ITEM, key), *_follow_value(parent, parents, bound_names))
        case ast.Compare(ast.Constant(key), [ast.In() | ast.NotIn()], [value]) if value is node:
            return (Step(Access.ITEM, key),)
        case ast.Attribute(_, "get", ast.Load()) if _is_lookup(outer, parent):
            assert isinstance(outer, ast.Call) and isinstance(outer.args[0], ast.Constant)
            return (Step(Access.ITEM, outer.args[0].value), *_follow_value(outer, parents, bound_names))
        case ast.Attribute(_, name, ast.Load()) if not name.startswith("__"):
            return (Step(Access.ATTRIBUTE, name), *_follow_value(parent, parents, bound_names))
        case ast.Call(function) if function is node:
            return (Step(Access.CALL),)
        case ast.Call(function, arguments) if not any(isinstance(item, ast.Starred) for item in arguments):
            return _pass_argument(function, arguments.index(node), bound_names)  # type: ignore[arg-type]
        case ast.keyword(str(keyword)) if isinstance(outer, ast.Call):
            return _pass_argument(outer.func, keyword, bound_names)
    return ()


def _is_lookup(call: ast.AST | None, method: ast.AST) -> bool:
    is_call = isinstance(call, ast.Call) and call.func is method
    return is_call and isinstance(next(iter(getattr(call, "args", ())), None), ast.Constant)


def _pass_argument(function: ast.expr, parameter: int | str, bound_names: set[str]) -> Use:
    names: list[str] = []
    while isinstance(function, ast.Attribute):
        names.insert(0, function.attr)
        function = function.value
    if not isinstance(function, ast.Name) or function.id in bound_names:
        return ()
    return (Step(Access.ARGUMENT, ((function.id, *names), parameter)),)
