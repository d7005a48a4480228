"""Finding the unaudited libraries that take another library from `sys.modules`, which nothing reports."""

import ast
import functools
import importlib.util
import sys
import warnings
from pathlib import Path

from recell.formats.module_names import get_package
from recell.libraries.core import is_core
from recell.libraries.packages import ENGINE_PACKAGES, is_audited

_OWN_NAMES = ("__module__", "__name__", "__package__")


@functools.cache
def has_foreign_lookup(package: str) -> bool:
    """Return whether the source of the installed `package` may get a library outside the core that way."""
    if is_audited(package) or package in ENGINE_PACKAGES or package in sys.stdlib_module_names:
        return False
    try:
        spec = importlib.util.find_spec(package)
    except (ImportError, ValueError):
        return False
    if spec is None:
        return False
    paths = [
        path for directory in spec.submodule_search_locations or () for path in Path(directory).rglob("*.py")
    ]
    if not paths and str(spec.origin).endswith(".py"):
        paths.append(Path(str(spec.origin)))
    return any(_is_foreign_key(key, package) for path in paths for key in _list_lookup_keys(path))


def _list_lookup_keys(path: Path) -> list[ast.expr]:
    """Return the key of each `sys.modules[key]` and `sys.modules.get(key)` that the file at `path` reads."""
    try:
        source = path.read_bytes()
        with warnings.catch_warnings(action="ignore"):
            nodes = ast.walk(ast.parse(source if b"sys.modules" in source else b""))
    except (OSError, SyntaxError, ValueError):
        return []
    keys = []
    for node in nodes:
        match node:
            case ast.Subscript(ast.Attribute(ast.Name(), "modules"), key, ast.Load()) | ast.Call(
                ast.Attribute(ast.Attribute(ast.Name(), "modules"), "get"), [key, *_]
            ):
                keys.append(key)
    return keys


def _is_foreign_key(key: ast.expr, package: str) -> bool:
    match key:
        case ast.Constant(str(name)):
            other = get_package(name)
            return other != package and not (is_core(other) or other in ENGINE_PACKAGES)
        case ast.Name(name) | ast.Attribute(_, name):
            return name not in _OWN_NAMES
    return True
