"""Static analysis of the global names that code can access."""

import dis
import functools
from dataclasses import dataclass
from types import CodeType

from recell.fingerprint.code_analysis import iterate_code
from recell.formats.instructions import iterate_instructions

_NAME_OPERATIONS = frozenset(
    f"{action}_{scope}" for action in ("LOAD", "STORE", "DELETE") for scope in ("NAME", "GLOBAL")
)
_LOCAL_THEN_GLOBAL_LOADS = ("LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS")
GLOBAL_LOADS = ("LOAD_GLOBAL", *_LOCAL_THEN_GLOBAL_LOADS)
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
    outer_stores: set[str]
    attributes: set[str]
    # Modules that the code may import. `from a import b` contributes `a` and `a.b`.
    imports: list[str]
    outer_imports: list[str]
    # What directly follows each load of a global: `.name`, `['key']`, or "" for anything else.
    selectors: dict[str, set[str]]


@functools.lru_cache(maxsize=1024)
def find_code_names(code: CodeType) -> CodeNames:
    names = CodeNames(set(), set(), set(), set(), set(), [], [], {})
    for nested in iterate_code(code):
        module = ""
        instructions = list(iterate_instructions(nested))
        for position, instruction in enumerate(instructions, 1):
            operation, name = instruction.opname, instruction.argval
            if operation in GLOBAL_LOADS:
                names.selectors.setdefault(name, set()).add(
                    _find_selector(instructions[position : position + 2])
                )
            if operation in _NAME_OPERATIONS and (nested is code or operation != "STORE_NAME"):
                names.accessed.add(name)
            if operation in _LOCAL_THEN_GLOBAL_LOADS:
                (names.outer_loads if nested is code else names.unobservable).add(name)
            elif operation == "STORE_NAME" and nested is code:
                names.outer_stores.add(name)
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


def _find_selector(instructions: list[dis.Instruction]) -> str:
    """Return how `instructions` replace the top of the stack by one part of it, or "" if they do not."""
    match [(item.opname, item.argval) for item in instructions]:
        case [("LOAD_CONST", str(key)), ("BINARY_SUBSCR", _)]:
            return f"[{key!r}]"
        case [(operation, name), _] if operation in _ATTRIBUTE_LOADS:
            return f".{name}"
    return ""
