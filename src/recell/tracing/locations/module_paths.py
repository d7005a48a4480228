"""The paths that local modules derive from their `__file__`, and that are therefore others in a copy."""

import ast
import contextlib
import os
from collections.abc import Mapping

_PATH_NAMES = {"Path", "PurePath", "os", "pathlib", "str"}
_PATH_ATTRIBUTES = {
    *("Path", "absolute", "joinpath", "parent", "parents", "resolve"),
    *("abspath", "dirname", "join", "normpath", "pardir", "path", "realpath"),
}

derived_module_paths: set[str] = set()


def add_module_paths(source: bytes, variables: Mapping[str, object]) -> None:
    """Add those of a module's `variables` that its `source` builds only from `__file__` and literals."""
    if b"__file__" not in source:
        return
    names = {"__file__"}
    with contextlib.suppress(SyntaxError):
        for statement in ast.parse(source).body:
            match statement:
                case ast.Assign([ast.Name(name)], value) | ast.AnnAssign(
                    ast.Name(name), _, ast.expr() as value
                ):
                    (names.add if _is_derived(value, names) else names.discard)(name)
    paths = (variables.get(name) for name in names)
    derived_module_paths.update(
        os.path.normpath(item) for item in paths if isinstance(item, str | os.PathLike)
    )


def _is_derived(expression: ast.expr, derived_names: set[str]) -> bool:
    nodes = list(ast.walk(expression))
    names = {node.id for node in nodes if isinstance(node, ast.Name)} - _PATH_NAMES
    attributes = {node.attr for node in nodes if isinstance(node, ast.Attribute)}
    return bool(names) and names <= derived_names and attributes <= _PATH_ATTRIBUTES
