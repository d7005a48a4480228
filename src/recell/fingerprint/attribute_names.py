"""The attributes that code can access, on whatever object."""

import dis
import functools
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from types import CodeType

from recell.fingerprint.code_analysis import analyze_code, iterate_code
from recell.formats.instructions import iterate_instructions

# With these, code can access an attribute whose name it computes.
_REFLECTIVE_NAMES = frozenset(
    {"__dict__", "__getattribute__", "attrgetter", "getattr", "getmembers", "setattr", "vars"}
)
_STORING_NAMES = frozenset({"__dict__", "__setattr__", "patch", "setattr", "vars"})
# Code that only removes items, as in `library.cache.clear()`, says nothing about those that are added later.
_MUTATING_METHODS = frozenset({"add", "append", "extend", "insert", "setdefault", "update"})
# With these, a string can name a module.
_MODULE_LOADING_NAMES = frozenset({"__import__", "import_module", "modules", "patch"})
_VARIABLE_LOAD = re.compile("LOAD_(NAME|GLOBAL|FAST|DEREF)")
# In `AttributeNames.mutated_roots`, this stands for a parameter, which may hold any container.
PARAMETER = "<parameter>"


@dataclass
class AttributeNames:
    """`accessed` includes `stored`, which are assigned or deleted on another object than `self`.

    `mutated` are the attributes and globals that hold a container in which the code stores items.
    `mutated_roots` are the variables, also local ones, at which the expression for such a container starts.
    `paths` are the longest chains like `a.b.c` that the code evaluates, and `bindings` the variables that it
    assigns one to. A path can start at the dotted name of a module. `reflected_paths` are those that are
    passed to `setattr` or `vars`, or whose `__dict__` is used.
    """

    accessed: set[str] = field(default_factory=set)
    stored: set[str] = field(default_factory=set)
    mutated: set[str] = field(default_factory=set)
    global_names: set[str] = field(default_factory=set)
    mutated_roots: set[str] = field(default_factory=set)
    paths: set[tuple[str, ...]] = field(default_factory=set)
    reflected_paths: set[tuple[str, ...]] = field(default_factory=set)
    bindings: set[tuple[str, tuple[str, ...]]] = field(default_factory=set)

    def add_names(self, other: "AttributeNames") -> None:
        self.accessed |= other.accessed
        self.stored |= other.stored
        self.mutated |= other.mutated
        self.global_names |= other.global_names
        self.mutated_roots |= other.mutated_roots
        self.paths |= other.paths
        self.reflected_paths |= other.reflected_paths
        self.bindings |= other.bindings

    def may_store_computed_names(self) -> bool:
        return not _STORING_NAMES.isdisjoint(self.accessed) or "patch" in self.global_names

    def is_reflective(self) -> bool:
        return not _REFLECTIVE_NAMES.isdisjoint(self.accessed)


@functools.lru_cache(maxsize=1024)
def find_attribute_names(code: CodeType) -> AttributeNames:
    """Analyze `code` and the code nested in it. The result is cached and must not be modified."""
    names = AttributeNames(global_names=analyze_code(code).global_names)
    for nested in iterate_code(code):
        _collect_paths(nested, names)
        previous_argument: object = None
        # By the position at which an expression starts, the last name that it has loaded.
        last_names: dict[object, str] = {}
        for instruction in iterate_instructions(nested):
            operation, argument = instruction.opname, instruction.argval
            start = instruction.positions and (instruction.positions.lineno, instruction.positions.col_offset)
            is_load = operation.startswith("LOAD_") and instruction.opcode in dis.hasname
            if operation == "STORE_SUBSCR" or (is_load and argument in _MUTATING_METHODS):
                names.mutated.update([last_names[start]] if start in last_names else ())
            elif is_load:
                last_names[start] = argument
            if operation in ("STORE_ATTR", "DELETE_ATTR"):
                # Python 3.13 loads two locals with one instruction.
                owner = previous_argument[-1] if type(previous_argument) is tuple else previous_argument
                names.stored.update([argument] * (owner != "self"))
            elif operation in ("LOAD_ATTR", "LOAD_METHOD", "IMPORT_FROM"):
                names.accessed.add(argument)
            previous_argument = argument
        if reflective_names := _REFLECTIVE_NAMES.intersection(nested.co_names):
            names.accessed |= reflective_names | {item for item in nested.co_consts if type(item) is str}
    names.accessed |= names.stored
    return names


def _collect_paths(code: CodeType, names: AttributeNames) -> None:
    """Add the `paths`, `bindings` and `mutated_roots` of `code` to `names`."""
    parameters = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    loads_modules = not _MODULE_LOADING_NAMES.isdisjoint(code.co_names)
    path: tuple[str, ...] = ()
    previous_name = ""
    module_name, is_import = "", False
    last_variables: tuple[str, ...] = ()
    # By the position at which an expression starts, the variable that it has loaded first.
    roots: dict[object, str] = {}
    for item in iterate_instructions(code):
        operation, argument = item.opname, item.argval
        start = item.positions and (item.positions.lineno, item.positions.col_offset)
        is_attribute = operation in ("LOAD_ATTR", "LOAD_METHOD")
        is_mutation = operation == "STORE_SUBSCR" or (is_attribute and argument in _MUTATING_METHODS)
        # An instruction that loads two locals has the position of the first, not of the container.
        if is_mutation and (root := roots.get(start, last_variables[0] if last_variables else "")):
            names.mutated_roots.add(PARAMETER if root in parameters and root != "self" else root)
        if operation == "EXTENDED_ARG" or (is_attribute and not is_mutation):
            path = (*path, argument) if path and is_attribute else path
            continue
        # Python 3.13 stores and loads two locals with one instruction.
        variables = argument if type(argument) is tuple else (argument,)
        if path and operation.startswith("STORE_") and operation not in ("STORE_ATTR", "STORE_SUBSCR"):
            names.bindings.add((variables[0], path))
        names.paths.update([path] if path and not is_import else ())
        if path and path[-1] in ("__dict__", "__setattr__") and len(path) > 1:
            names.paths.add(path[:-1])
            names.reflected_paths.add(path[:-1])
        elif path and previous_name in ("setattr", "vars"):
            names.reflected_paths.add(path)
        previous_name = path[-1] if path else previous_name
        path, is_import = (), operation.startswith("IMPORT_")
        if _VARIABLE_LOAD.search(operation):
            path = variables[-1:]
            names.paths.update((name,) for name in variables[:-1])
            roots.setdefault(start, variables[0])
            last_variables = variables[1:] or last_variables
        elif operation == "IMPORT_NAME":
            module_name, path = argument, (argument.partition(".")[0],)
        elif operation == "IMPORT_FROM":  # Also the last step of `import a.b as c`.
            path = (module_name,) if module_name.endswith(f".{argument}") else (module_name, argument)
        elif loads_modules and type(argument) is str and operation == "LOAD_CONST":
            names.paths |= {(argument,), (argument.rpartition(".")[0],)}


def iterate_stored_paths(code: CodeType) -> Iterator[tuple[int, list[str]]]:
    """Yield the offset of each statement of `code` like `a.b.c = value`, with the names in its target."""
    names: list[str] = []
    for item in iterate_instructions(code):
        if item.opname == "STORE_ATTR" and names:
            yield item.offset, [*names, item.argval]
        if item.opname in ("LOAD_NAME", "LOAD_GLOBAL"):
            names = [item.argval]
        elif item.opname != "EXTENDED_ARG":
            names = [*names, item.argval] if names and item.opname == "LOAD_ATTR" else []
