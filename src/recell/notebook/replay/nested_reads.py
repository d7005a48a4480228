"""Predicting the reads of the functions that a cell defines, so that their replays precede the cell."""

import ast
import warnings

from recell.notebook.cell_source import CellSource, find_bound_names, has_magic
from recell.notebook.state import State
from recell.notebook.variables.bytecode import find_code_names

_DEFINITIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef)


def predict_nested_reads(source: CellSource, state: State) -> set[str]:
    """Return the globals that `source` may read before it binds them, also in its functions and classes.

    An undecorated function counts from the first statement that can reach its name.
    """
    statements = source.list_statements()
    nodes = (node for statement in statements for node in ast.walk(statement))
    if not any(isinstance(node, (*_DEFINITIONS, ast.Lambda)) for node in nodes):
        return set()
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
