"""Finding the unaudited libraries that take another library from `sys.modules`, which nothing reports."""

import ast
import contextlib
import functools
import importlib.util
import warnings
from importlib.machinery import ModuleSpec
from pathlib import Path

from recell.fingerprint.environment import get_environment, get_packages
from recell.formats.module_names import get_package
from recell.libraries.core import is_core
from recell.libraries.packages import ENGINE_PACKAGES, is_audited

_OWN_NAMES = ("__module__", "__name__", "__package__")


@functools.cache
def has_foreign_lookup(package: str) -> bool:
    """Return whether the installed `package` or a dependency may get a library outside the core that way."""
    packages = [package]
    for name in packages:
        packages += _list_dependencies(name).difference(packages)
    return any(map(_has_own_lookup, packages))


def _find_unaudited_spec(package: str) -> ModuleSpec | None:
    try:
        return None if is_audited(package) else importlib.util.find_spec(package)
    except (ImportError, ValueError):
        return None


@functools.cache
def _list_dependencies(package: str) -> set[str]:
    """Return the packages that `package` requires, or that its top-level module always imports."""
    if (spec := _find_unaudited_spec(package)) is None:
        return set()
    names = {name for distribution in get_environment([package]) for name in get_packages(distribution)}
    with contextlib.suppress(OSError, SyntaxError, ValueError), warnings.catch_warnings(action="ignore"):
        path = Path(str(spec.origin))
        for statement in ast.parse(path.read_bytes()).body if path.suffix == ".py" else ():
            match statement:
                case ast.Import(aliases):
                    names.update(alias.name for alias in aliases)
                case ast.ImportFrom(str(name), _, 0):
                    names.add(name)
    return set(map(get_package, names))


@functools.cache
def _has_own_lookup(package: str) -> bool:
    if (spec := _find_unaudited_spec(package)) is None:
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
