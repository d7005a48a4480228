"""Finds the local modules that a task must import itself, because they may read a variable that it sets."""

import contextlib
import dis
import importlib.util
import os
import re
import sys
from collections.abc import Iterator, Set
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import CodeType

from recell.fingerprint.code_analysis import Import, analyze_code, iterate_code
from recell.fingerprint.modules import is_local_module
from recell.formats.instructions import iterate_instructions
from recell.formats.module_names import get_package

_ENVIRONMENT_NAMES = frozenset({"environ", "environb", "expandvars", "getenv", "getenvb"})


def find_late_modules(
    statement: Import, variable_names: Set[str]
) -> tuple[list[str], list[str], list[CodeType]]:
    """Return the `sys.path` entries of the local modules that `statement` would be the first to import.

    Also return the names of all local modules that those import, and the code of the new ones. All three
    are empty unless a new module may read one of `variable_names`, where "" is any.
    """
    codes: dict[str, CodeType] = {}
    names, directories, reads_environment = _list_module_names(statement, ""), set[str](), False
    for name in names:
        if name in sys.modules or not (module := compile_module(name)):
            continue
        spec, loader, code = module
        codes[name] = code
        depth = name.count(".") + 1 + loader.is_package(name)
        directories.add(os.path.abspath(loader.path).rsplit(os.sep, depth)[0] or os.sep)
        reads_environment |= any(
            not variable or variable.startswith(prefix)
            for prefix in _iterate_variable_prefixes(code)
            for variable in variable_names
        )
        for item in analyze_code(code).imports:
            names += set(_list_module_names(item, spec.parent or "")).difference(names)
    if not reads_environment:
        return [], [], []
    module_names = sorted(name for name in names if name in sys.modules or name in codes)
    return sorted(directories), module_names, list(codes.values())


def list_imported_modules(statement: Import) -> list[str]:
    """Return the names that `statement` imports from local modules, directly or through their statements."""
    names = _list_module_names(statement, "")
    for spec, _, code in filter(None, map(compile_module, names)):
        for item in analyze_code(code).imports:
            names += set(_list_module_names(item, spec.parent or "")).difference(names)
    return sorted(names)


def resolve_statement(statement: Import, package: object) -> Import:
    """Return `statement` as an absolute import, if it is a valid relative one in `package`."""
    with contextlib.suppress(ImportError):
        if statement.level and isinstance(package, str):
            name = importlib.util.resolve_name("." * statement.level + statement.module_name, package)
            return Import(name, statement.imported_names, 0)
    return statement


def compile_module(name: str) -> tuple[ModuleSpec, SourceFileLoader, CodeType] | None:
    spec = _find_spec(name) if is_local_module(name) else None
    if not (spec and spec.origin and spec.origin.endswith(".py")):
        return None
    loader = SourceFileLoader(name, spec.origin)  # An import hook may have replaced that of `spec`.
    try:
        return spec, loader, compile(loader.get_data(loader.path), loader.path, "exec", dont_inherit=True)
    except (OSError, SyntaxError, ValueError):
        return None


def _iterate_variable_prefixes(code: CodeType) -> Iterator[str]:
    """Yield, for each use of the environment, the constant with which its key starts, or else ""."""
    instructions = [
        item
        for nested_code in iterate_code(code)
        for item in iterate_instructions(nested_code)
        if item.opname not in ("EXTENDED_ARG", "PUSH_NULL")
        and not (item.opcode in dis.hasname and item.argval in ("get", "pop", "setdefault"))
    ]
    for item, key, following in zip(instructions, instructions[1:], instructions[2:], strict=False):
        if item.opcode in dis.hasname and item.argval in _ENVIRONMENT_NAMES:
            is_lookup = item.argval in ("environ", "getenv") and key.opname == "LOAD_CONST"
            is_lookup &= following.opname not in ("LOAD_ATTR", "LOAD_METHOD")
            yield re.split("[%{]", key.argval)[0] if is_lookup and type(key.argval) is str else ""


def _list_module_names(statement: Import, package: str) -> list[str]:
    """Return the modules that `statement` may load in a module of `package`."""
    try:
        name = importlib.util.resolve_name("." * statement.level + statement.module_name, package)
    except ImportError:
        return []
    if not is_local_module(get_package(name)):
        return []
    parents = [name.rsplit(".", count)[0] for count in range(name.count(".") + 1)]
    return parents + [f"{name}.{item}" for item in statement.imported_names]


def _find_spec(name: str) -> ModuleSpec | None:
    """Unlike `importlib.util.find_spec`, this imports no parent package."""
    package, *children = name.split(".")
    try:
        spec = importlib.util.find_spec(package)
    except ValueError:
        return None
    if spec is None or not children:
        return spec
    paths = [os.path.join(path, *children[:-1]) for path in spec.submodule_search_locations or ()]
    try:
        return PathFinder.find_spec(name, paths)
    except KeyError:  # A namespace package, which has no code, looks up its parent in `sys.modules`.
        return None
