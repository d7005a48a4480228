"""Predicting the reads of the functions that a cell defines, so that their replays precede the cell."""

import ast
import contextlib
import copy
import warnings

from recell.notebook.cell_source import CellSource, find_bound_names, has_magic
from recell.notebook.state import State
from recell.notebook.variables.bytecode import find_code_names

_DEFINITIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef)


def predict_nested_reads(source: CellSource, state: State) -> tuple[set[str], set[str]]:
    """Return the globals that `source` may read before it binds them, also in its functions and classes.

    The first set has the unconditional reads. The second has those in code that may never execute.
    """
    statements = source.list_statements()
    nodes = (node for statement in statements for node in ast.walk(statement))
    if not any(isinstance(node, (*_DEFINITIONS, ast.Lambda)) for node in nodes):
        return set(), set()
    possible_names, unconditional_names = _find_reads(statements, state), set[str]()
    with contextlib.suppress(RecursionError):
        tree = copy.deepcopy(ast.Module(statements, []))
        _remove_conditional_code(tree)
        unconditional_names = _find_reads(tree.body, state) & possible_names
    return unconditional_names, possible_names - unconditional_names


def _remove_conditional_code(tree: ast.Module) -> None:
    """Remove branches, statements after an early exit, decorators, and methods that no attribute names."""
    for node in ast.walk(tree):
        if isinstance(node, ast.If):
            node.body, node.orelse = [ast.Pass()], []
        elif isinstance(node, ast.ExceptHandler | ast.match_case):
            node.body = [ast.Pass()]
        elif isinstance(node, ast.IfExp):
            node.body = node.orelse = ast.Constant(None)
        elif isinstance(node, ast.BoolOp):
            node.values[1:] = [ast.Constant(None)]
        elif isinstance(node, _DEFINITIONS):
            node.decorator_list = []
            exits = (index for index, statement in enumerate(node.body) if _has_return(statement))
            del node.body[next(exits, len(node.body)) + 1 :]
    attributes = {node.attr for node in ast.walk(tree) if isinstance(node, ast.Attribute)} | {"__init__"}
    for node in ast.walk(tree):
        for member in node.body if isinstance(node, ast.ClassDef) else ():
            if isinstance(member, _DEFINITIONS) and member.name not in attributes:
                member.body = [ast.Pass()]
    ast.fix_missing_locations(tree)


def _has_return(node: ast.AST) -> bool:
    children = () if isinstance(node, _DEFINITIONS) else ast.iter_child_nodes(node)
    return isinstance(node, ast.Return) or any(map(_has_return, children))


def _find_reads(statements: list[ast.stmt], state: State) -> set[str]:
    """An undecorated function counts from the first of `statements` that can reach its name."""
    read_names: set[str] = set()
    # For each name that the cell has bound, the globals that its definition loads.
    bindings: dict[str, set[str]] = {}
    for statement in statements:
        try:
            with warnings.catch_warnings(action="ignore"):
                code = compile(ast.Module([statement], []), "<cell>", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT)
        except (SyntaxError, RecursionError):  # Executing the statement reports the error.
            continue
        names, bound_names = find_code_names(code), find_bound_names(statement)
        pending, deferred_names = set(names.selectors), set[str]()
        if isinstance(statement, _DEFINITIONS) and not statement.decorator_list:
            pending, deferred_names = pending & (names.outer_loads | names.unobservable), pending
        elif has_magic(pending):
            pending.update(bindings)
        # A compound statement, such as a loop, usually binds a name before it loads it.
        visited = set() if isinstance(statement, ast.Assign) else bound_names - bindings.keys()
        while pending := pending - visited:
            visited |= pending
            inherited_names = pending.difference(bindings)
            read_names |= inherited_names
            pending = set[str]().union(
                *(bindings[name] for name in pending - inherited_names),
                *(variable.global_names for variable in map(state.get_variable, inherited_names) if variable),
            )
        bindings |= dict.fromkeys(bound_names, deferred_names)
    return read_names
