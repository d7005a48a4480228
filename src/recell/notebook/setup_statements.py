"""Recognizing statements that configure a library or the shell, such as `logging.basicConfig(...)`.

The state that they change cannot be read back, so it is restored by repeating the statement. They are
recognized after they ran, by their syntax and by the objects that their names resolve to.
"""

import ast
import enum
import logging
import os
import re
import sys
import types
from collections.abc import Callable, Iterator
from typing import Any

from recell.fingerprint.modules import is_local_module
from recell.formats.module_names import get_package
from recell.notebook.bytecode import iterate_attribute_paths
from recell.tracing.library_state.owners import find_singleton_name
from recell.tracing.options.stores import OPTION_STORES


class SetupScope(enum.Enum):
    """The cells that a statement can affect. The value is the name of the setting that they depend on."""

    PROCESS = "library setup"
    PLOTS = "plot setup"
    WARNINGS = "ignored warnings"


_SETUP_FUNCTION = re.compile(
    r"(set|register|unregister|enable|disable|install|configure)($|[_A-Z]).*"
    r"|set(locale|recursionlimit|defaulttimeout|firstweekday|switchinterval)|use|extension|pandas|tzset|umask"
    r"|(basic|dict|file)Config|captureWarnings|(add|remove)(Handler|Filter)|add_type|addfont|field_size_limit"
    r"|filterwarnings|simplefilter|resetwarnings|manual_seed|seed_everything|switch_backend|ion|ioff"
    r"|output_notebook|init_notebook_mode|init_printing|overload(_method|_attribute)?"
)
_CONTAINER_MUTATORS = {"add", "append", "clear", "extend", "insert", "pop", "remove", "setdefault", "update"}
_SETUP_MAGICS = {
    *("aimport", "alias", "alias_magic", "autoawait", "autocall", "automagic", "autoreload", "colors"),
    *(
        "config",
        "load_ext",
        "matplotlib",
        "pprint",
        "precision",
        "pylab",
        "reload_ext",
        "unload_ext",
        "xmode",
    ),
}
PLOT_PACKAGES = {"cartopy", "matplotlib", "matplotlib_inline", "seaborn"}
# Functions whose whole effect is saved as a setting, by package.
_CAPTURED_FUNCTIONS = {
    **dict.fromkeys(OPTION_STORES, frozenset({"set_options"})),
    "decimal": {"setcontext"},
    "matplotlib": {"set_cmap"},
    "numpy": {"set_printoptions", "set_state"},
    "pandas": {"set_option"},
    "sklearn": {"set_config"},
    "typing": {"overload"},
}
_DEFINITIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef)


class SetupClassifier:
    """`get_variable` returns the present value of a notebook variable, or None."""

    def __init__(self, get_variable: Callable[[str], Any]) -> None:
        self._get_variable = get_variable

    def classify_statement(self, statement: ast.stmt) -> tuple[SetupScope | None, bool]:
        """Return the scope of the setup in `statement`, if any, and whether it does nothing else."""
        match statement:
            case ast.Expr(
                ast.Call(args=[ast.Constant("ignore"), *_])
                | ast.Call(keywords=[ast.keyword("action", ast.Constant("ignore")), *_])
            ) if self._find_configured_package(statement) == "warnings":
                return SetupScope.WARNINGS, True
        scopes, is_repeatable = set(), True
        for simple in _iterate_simple_statements(statement):
            if package := self._find_configured_package(simple):
                scopes.add(SetupScope.PLOTS if package in PLOT_PACKAGES else SetupScope.PROCESS)
                is_repeatable &= package != "atexit"  # A run that executes no cell repeats no statement.
                # numba knows a function by its identity, which repeating the definition would not keep.
                is_repeatable &= not (package == "numba" and isinstance(simple, _DEFINITIONS))
            elif not isinstance(simple, ast.Import | ast.ImportFrom | ast.Pass) and not _is_print(simple):
                is_repeatable = False
        scope = SetupScope.PROCESS if SetupScope.PROCESS in scopes else next(iter(scopes), None)
        return scope, is_repeatable

    def list_configured_packages(self, statement: ast.stmt) -> set[str]:
        return set(filter(None, map(self._find_configured_package, _iterate_simple_statements(statement))))

    def _find_configured_package(self, statement: ast.stmt) -> str | None:
        match statement:
            case ast.ImportFrom("__future__"):
                return "IPython"
            case ast.Expr(
                ast.Call(ast.Attribute(attr="run_line_magic"), [ast.Constant(magic), ast.Constant(line)])
            ):
                is_plot_magic = magic == "matplotlib" or str(line).startswith("InlineBackend")
                return ("matplotlib" if is_plot_magic else "IPython") if magic in _SETUP_MAGICS else None
            case ast.Expr(ast.Call(ast.Name("setattr" | "delattr"), [owner, *_])):
                packages = [_classify_assignment([*_get_path(owner), ""], self._get_variable)]
            case ast.Expr(ast.Call(function)):
                packages = [_classify_call(_get_path(function), self._get_variable, set())]
            case ast.Assign([ast.Name()], ast.Call(ast.Attribute() as function)):
                packages = [_classify_call(_get_path(function), self._get_variable, None)]
            case ast.Assign(targets) | ast.Delete(targets):
                packages = [_classify_assignment(_get_path(target), self._get_variable) for target in targets]
            case ast.AugAssign(target) | ast.AnnAssign(target):
                packages = [_classify_assignment(_get_path(target), self._get_variable)]
            case _ if isinstance(statement, _DEFINITIONS):
                functions = [getattr(decorator, "func", decorator) for decorator in statement.decorator_list]
                packages = [_classify_call(_get_path(item), self._get_variable, set()) for item in functions]
            case _:
                return None
        return next(filter(None, packages), None)


def _classify_call(
    path: list[str], get_global: Callable[[str], Any], visited: set[object] | None
) -> str | None:
    """Return the package that a call to `path` configures. User functions count unless `visited` is None."""
    objects = _resolve_path(path, get_global)
    if not objects or len(objects) < len(path):
        return None
    function, owner = objects[-1], objects[-2] if len(objects) > 1 else None
    if isinstance(function, types.FunctionType) and _is_user_code(function):
        return None if visited is None else _classify_function_body(function, visited)
    package = _find_package(objects)
    name = path[-1] if owner is not None else getattr(function, "__name__", "")
    if package is None or is_local_module(package) or name in _CAPTURED_FUNCTIONS.get(package, ()):
        return None
    if str(getattr(function, "__module__", "")).startswith("matplotlib.style"):
        return None
    is_mutator = name in _CONTAINER_MUTATORS and not isinstance(owner, types.ModuleType | type | None)
    return package if is_mutator or _SETUP_FUNCTION.fullmatch(name) else None


def _classify_function_body(function: types.FunctionType, visited: set[object]) -> str | None:
    if function in visited:
        return None
    visited.add(function)

    def get_global(name: str) -> Any:
        return dict.get(function.__globals__, name)

    packages = (
        _classify_assignment(path, get_global) if is_assigned else _classify_call(path, get_global, visited)
        for path, is_assigned in iterate_attribute_paths(function.__code__)
    )
    return next(filter(None, packages), None)


def _classify_assignment(path: list[str], get_global: Callable[[str], Any]) -> str | None:
    """Return the package that an assignment to `path` configures."""
    objects = _resolve_path(path, get_global)
    package = _find_package(objects) if len(path) > 1 else None
    if package is not None and is_local_module(package) and not any(map(callable, objects)):
        return None  # The data of a local module is saved as external variables.
    return package


def _find_package(objects: list[Any]) -> str | None:
    """Return the package that owns the first of `objects`, unless they lead to state that is saved."""
    if not objects or any(map(_is_captured_object, objects)):
        return None
    root = objects[0]
    if isinstance(root, types.ModuleType):
        module_name = root.__name__
    elif isinstance(root, type | types.FunctionType | types.BuiltinFunctionType | logging.Logger):
        module_name = root.__module__ or "__main__"
    elif find_singleton_name(root):
        module_name = type(root).__module__
    else:
        return None
    return None if module_name == "__main__" else get_package(module_name)


def _is_captured_object(value: object) -> bool:
    return value is os.environ or value is sys.path or type(value).__name__ in ("RcParams", "DictWrapper")


def _is_user_code(function: types.FunctionType) -> bool:
    return function.__module__ == "__main__" or is_local_module(function.__module__ or "")


def _get_path(node: ast.AST) -> list[str]:
    """Return the names in `a.b.c`, with "" for a subscript, or [] if `node` is another expression."""
    match node:
        case ast.Name(name):
            return [name]
        case ast.Attribute(owner, name) if path := _get_path(owner):
            return [*path, name]
        case ast.Subscript(owner) if path := _get_path(owner):
            return [*path, ""]
        case ast.Call(ast.Attribute(owner, "getLogger")) if path := _get_path(owner):
            return [*path, "root"]
    return []


def _resolve_path(path: list[str], get_global: Callable[[str], Any]) -> list[Any]:
    """Return the objects along `path`, as far as they exist. Runs no property of a notebook value."""
    objects: list[Any] = []
    for name in path:
        if not objects:
            value = get_global(name)
        elif _find_package(objects[:1]):
            value = getattr(objects[-1], name, None)
        else:
            break
        if value is None:
            break
        objects.append(value)
    return objects


def _iterate_simple_statements(node: ast.AST) -> Iterator[ast.stmt]:
    blocks = (ast.stmt, ast.ExceptHandler, ast.match_case)
    children = [child for child in ast.iter_child_nodes(node) if isinstance(child, blocks)]
    if isinstance(node, ast.stmt) and (not children or isinstance(node, _DEFINITIONS)):
        yield node
    else:
        for child in children:
            yield from _iterate_simple_statements(child)


def _is_print(statement: ast.stmt) -> bool:
    return isinstance(statement, ast.Expr) and _get_path(getattr(statement.value, "func", statement)) == [
        "print"
    ]
