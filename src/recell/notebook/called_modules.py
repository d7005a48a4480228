"""Finding the modules whose code a cell may have run in the kernel, and not only imported or submitted."""

import ast
import collections
import re
from collections.abc import Iterable, Mapping

from recell.notebook.records import Variable

_SUBMISSION = re.compile(r"(\w+)\.(?:map|submit)\(")


def find_called_modules(
    statements: list[ast.stmt], read_names: set[str], variables: Mapping[str, Variable]
) -> set[str]:
    """`variables` has the variables that the cell with `statements` read or bound."""
    text = "\n".join(
        ast.unparse(node) for statement in statements for node in _list_executed_parts(statement)
    )
    counts = collections.Counter(re.findall(r"\w+", text))
    submitted_names = {
        name
        for name, count in collections.Counter(_SUBMISSION.findall(text)).items()
        if count == counts[name] and name in variables and variables[name].type_name == "recell.Task"
    }
    names = _find_closure(counts.keys() - submitted_names, variables)
    names |= read_names - _find_closure(submitted_names, variables)
    return {module for name in names & variables.keys() for module in variables[name].modules}


def _list_executed_parts(statement: ast.stmt) -> list[ast.AST]:
    if isinstance(statement, ast.FunctionDef | ast.AsyncFunctionDef):
        return [*statement.decorator_list, statement.args]
    return [] if isinstance(statement, ast.Import | ast.ImportFrom) else [statement]


def _find_closure(names: Iterable[str], variables: Mapping[str, Variable]) -> set[str]:
    closure, pending = set[str](), set(names)
    while pending := (pending - closure) & variables.keys():
        closure |= pending
        pending = {other for name in pending for other in variables[name].global_names}
    return closure
