"""Finds, in a package's source, the module-level and class-level data that its functions mutate."""

import ast
import contextlib
import importlib.util
import inspect
import re
from collections.abc import Iterator
from pathlib import Path
from types import FunctionType, ModuleType
from typing import NamedTuple

from recell.tracing.library_state.exemptions import is_exempt_module

MUTATING_METHOD = re.compile(
    r"_?(add|append|appendleft|clear|discard|extend|insert|move_to_end|pop|popitem|popleft|push|put|remove"
    r"|reset|set|setdefault|update|(un|de)?register|enable|disable)(_.*)?"
)
EXCLUDED_MODULE = re.compile(
    r"(^|\.)(tests?|_?testing|test_\w+|conftest|__main__|sphinxext|examples|benchmarks?|scripts|setup\w*"
    r"|antigravity|this|idlelib|lib2to3|tkinter|turtle\w*|distutils)(\.|$)"
)
INITIALIZERS = ("__init__", "__post_init__", "__setstate__")
FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda)


class Site(NamedTuple):
    """The code `source` in `module_name` rebinds or mutates the attribute `name` of a module or class."""

    owner: object
    name: str
    is_rebound: bool
    module_name: str
    source: str


def iterate_mutation_sites(package: str) -> Iterator[Site]:
    """Imports the modules of `package` that have a candidate, to resolve its names."""
    for module_name, file_path in iterate_source_files(package):
        mutations = list(iterate_mutations(ast.parse(file_path.read_bytes())))
        if mutations and (module := try_import(module_name)):
            for path, node in mutations:
                if site := resolve_site(module, path, node):
                    yield site


def iterate_instance_sites(cls: type) -> Iterator[Site]:
    """Yield the attributes that the methods of `cls` itself change in an initialized instance."""
    for method_name, attribute in vars(cls).items():
        for function in (attribute.fget, attribute.fset) if type(attribute) is property else [attribute]:
            if type(function) is FunctionType and method_name not in INITIALIZERS:
                with contextlib.suppress(OSError, SyntaxError, TypeError):  # Its source is generated.
                    tree = ast.parse(f"if 1:\n{inspect.getsource(function)}")
                    for path, node in iterate_mutations(tree):
                        if path[0] == "self" and path[1]:
                            name = mangle_name(cls.__name__, path[1])
                            yield Site(cls, name, True, cls.__module__, ast.unparse(node))


def try_import(module_name: str) -> ModuleType | None:
    """Return None for a module of another platform, or one whose optional dependency is missing."""
    try:
        return importlib.import_module(module_name)
    except (Exception, SystemExit):
        return None


def resolve_site(module: ModuleType, path: list[str], node: ast.AST) -> Site | None:
    if len(path) > 1 and path[0] not in vars(module):  # A builtin, or a module that the function imports.
        return None
    owner = module
    for index, name in enumerate(path, 1):
        if not name:  # The call is to a function of a module or class, as in `np.append`.
            return None
        value = inspect.getattr_static(owner, name, None)
        if index == len(path) or not issubclass(type(value), ModuleType | type):
            is_instance_data = (
                isinstance(owner, type) and index < len(path) and hasattr(type(value), "__get__")
            )
            return (
                None
                if is_instance_data
                else Site(owner, name, index == len(path), module.__name__, ast.unparse(node))
            )
        owner = value
    return None


def iterate_source_files(package: str) -> Iterator[tuple[str, Path]]:
    if (spec := importlib.util.find_spec(package)) is None:
        return
    origin = getattr(spec.loader_state, "filename", None) or spec.origin or ""
    files = [] if spec.submodule_search_locations or origin[-3:] != ".py" else [(package, Path(origin))]
    for directory in spec.submodule_search_locations or ():
        for path in sorted(Path(directory).rglob("*.py")):
            parts = (package, *path.relative_to(directory).with_suffix("").parts)
            files.append((".".join(parts).removesuffix(".__init__"), path))
    yield from (item for item in files if not (EXCLUDED_MODULE.search(item[0]) or is_exempt_module(item[0])))


def iterate_mutations(
    scope: ast.AST, owner: ast.ClassDef | None = None
) -> Iterator[tuple[list[str], ast.AST]]:
    """Yield the target and the statement or call of each mutation by the functions in `scope`."""
    for child in ast.iter_child_nodes(scope):
        if getattr(child, "name", "") == "__init_subclass__":  # `cls` is the new class.
            yield from iterate_function_mutations(child, None)
        elif isinstance(child, FUNCTIONS):
            yield from iterate_function_mutations(child, owner)
        elif not isinstance(child, ast.expr):
            yield from iterate_mutations(child, child if isinstance(child, ast.ClassDef) else owner)


def iterate_function_mutations(
    function: ast.AST, owner: ast.ClassDef | None
) -> Iterator[tuple[list[str], ast.AST]]:
    global_names, local_names, aliases, mutations = set(), set(), {}, []
    for node in ast.walk(function):
        match node:
            case ast.Name(name, ast.Store()) | ast.arg(name) | ast.FunctionDef(name) | ast.ClassDef(name):
                local_names.update([name] * (node is not function))
            case ast.ExceptHandler(name=name):
                local_names.add(name)
            case ast.Global(names):
                global_names.update(names)
            case ast.alias(name, alias) if (alias or name) in global_names:
                mutations.append((ast.Name(alias or name), node))
            case ast.Assign(targets) | ast.Delete(targets):
                mutations += [
                    (item, node) for target in targets for item in getattr(target, "elts", [target])
                ]
                if isinstance(node, ast.Assign) and isinstance(targets[0], ast.Name):
                    aliases[targets[0].id] = get_path(node.value)
            case ast.AugAssign(target) | ast.AnnAssign(target):
                mutations.append((target, node))
            case ast.Call(ast.Attribute(target, name)) if MUTATING_METHOD.fullmatch(name):
                mutations.append((ast.Subscript(target, target), node))
            case ast.Call(ast.Name("next" | "setattr" | "delattr"), [target, *_]):
                mutations.append((ast.Subscript(target, target), node))
    local_names -= global_names
    for target, node in mutations:
        path = get_path(target)
        if len(path) > 1 and path[0] in local_names and aliases.get(path[0]):
            path = aliases[path[0]] + path[1:]
        match path:
            case ["cls", name, *_] if owner and name:
                yield [owner.name, mangle_name(owner.name, name), *path[2:]], node
            case ["self", name, _, *_] if owner and is_shared_attribute(owner, name):
                yield [owner.name, mangle_name(owner and owner.name, name), *path[2:]], node
            case ["self", _, *_] if owner is None:
                yield path, node
            case [root, *_] if root not in local_names:
                yield [mangle_name(owner and owner.name, name) for name in path], node


def mangle_name(class_name: str | None, name: str) -> str:
    is_private = class_name and name.startswith("__") and not name.endswith("__")
    return f"_{class_name.lstrip('_')}{name}" if is_private else name


def is_shared_attribute(owner: ast.ClassDef, name: str) -> bool:
    """Return whether the body of `owner` creates the attribute `name`, and no method rebinds it."""
    assignments = (item for item in owner.body if isinstance(item, ast.Assign | ast.AnnAssign) and item.value)
    return any(get_path(node) == [name] for item in assignments for node in ast.walk(item)) and not any(
        isinstance(node, ast.Attribute) and node.attr == name and isinstance(node.ctx, ast.Store)
        for node in ast.walk(owner)
    )


def get_path(node: ast.AST | None) -> list[str]:
    """Return the names in `a.b.c`, with "" for a subscript, or [] for another expression."""
    match node:
        case ast.Name(name):
            return [name]
        case ast.Attribute(ast.Name("self"), "__class__") | ast.Call(ast.Name("type"), [ast.Name("self")]):
            return ["cls"]
        case ast.Attribute(parent, name) if path := get_path(parent):
            return [*path, name]
        case ast.Subscript(parent) if path := get_path(parent):
            return [*path, ""]
    return []
