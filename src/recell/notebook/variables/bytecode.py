"""Static analysis of the global names that code can access."""

import dis
import functools
from dataclasses import dataclass
from types import CodeType

from recell.fingerprint.code_analysis import iterate_code

_NAME_OPERATIONS = frozenset(
    f"{action}_{scope}" for action in ("LOAD", "STORE", "DELETE") for scope in ("NAME", "GLOBAL")
)
_LOCAL_THEN_GLOBAL_LOADS = ("LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS")
_GLOBAL_WRITES = ("STORE_GLOBAL", "DELETE_GLOBAL")
_ATTRIBUTE_LOADS = ("LOAD_ATTR", "LOAD_METHOD")


@dataclass
class CodeNames:
    """The names in a code object and in the code objects nested in it."""

    # Every global that the code may load, store or delete.
    accessed: set[str]
    # Globals that the interpreter accesses without calling the methods of a dict subclass.
    unobservable: set[str]
    # Loads of the outermost code. They too are unobservable if it runs with separate locals.
    outer_loads: set[str]
    attributes: set[str]
    # Modules that the code may import. `from a import b` contributes `a` and `a.b`.
    imports: list[str]
    outer_imports: list[str]


@functools.lru_cache(maxsize=1024)
def find_code_names(code: CodeType) -> CodeNames:
    names = CodeNames(set(), set(), set(), set(), [], [])
    for nested in iterate_code(code):
        module = ""
        for instruction in dis.get_instructions(nested):
            operation, name = instruction.opname, instruction.argval
            if operation in _NAME_OPERATIONS and (nested is code or operation != "STORE_NAME"):
                names.accessed.add(name)
            if operation in _LOCAL_THEN_GLOBAL_LOADS:
                (names.outer_loads if nested is code else names.unobservable).add(name)
            elif operation in _GLOBAL_WRITES:
                names.unobservable.add(name)
            elif operation in _ATTRIBUTE_LOADS:
                names.attributes.add(name)
            elif operation == "IMPORT_NAME":
                module = name
                names.imports.append(module)
            elif operation == "IMPORT_FROM":
                names.imports.append(f"{module}.{name}")
        if nested is code:
            names.outer_imports = list(names.imports)
    return names
